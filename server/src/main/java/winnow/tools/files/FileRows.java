package winnow.tools.files;

import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Field;
import winnow.base.row.Table;
import winnow.base.value.ByteSink;
import winnow.tools.client.ReadAhead;
import winnow.tools.files.Records.Encoded;
import winnow.tools.files.Records.Line;
import winnow.tools.files.Records.Rows;

/** One pass over a file's rows, restated for a table. */
public final class FileRows implements PieceSource {
  private static final int FIRST_ROWS = 10_000;
  private static final int ROWS_AT_ONCE = 4096;
  private static final int MAX_CHARS_AT_ONCE = 16 << 20;

  public interface Source<T extends Rows> {
    @Nullable T next() throws IOException;
  }

  private final Records records;
  private final List<Line> first;
  private final RowEncoder encoder;

  private FileRows(Records records, List<Line> first, RowEncoder encoder) {
    this.records = records;
    this.first = first;
    this.encoder = encoder;
  }

  /** Null if there are no rows. The arguments are those of a {@link RowEncoder}. */
  public static @Nullable FileRows of(
      Records records, Table table, FileOptions reading, Numbers numbers, Set<String> guessed)
      throws IOException {
    List<Line> first = first(records::next);
    return first.isEmpty()
        ? null
        : new FileRows(
            records, first, new RowEncoder(table, records, first, reading, numbers, guessed));
  }

  /** The rows from which types and the decimal mark are told. */
  public static List<Line> first(Source<Line> lines) throws IOException {
    return take(lines, FIRST_ROWS);
  }

  private static <T extends Rows> List<T> take(Source<T> source, int most) throws IOException {
    List<T> taken = new ArrayList<>();
    long rows = 0;
    long chars = 0;
    for (T next = source.next();
        next != null;
        next = rows < most && chars < MAX_CHARS_AT_ONCE ? source.next() : null) {
      taken.add(next);
      switch (next) {
        case Line line -> {
          rows++;
          for (String cell : line.cells()) {
            chars += cell == null ? 1 : cell.length();
          }
        }
        case Encoded encoded -> {
          rows += encoded.rows();
          chars += encoded.text().length;
        }
      }
    }
    return taken;
  }

  public Numbers numbers() {
    return encoder.numbers();
  }

  @Override
  public double progress() {
    return records.progress();
  }

  @Override
  public List<Field> fields() {
    return encoder.fields();
  }

  @Override
  public void forEachPiece(int bytes, Consumer<Piece> receiver) throws IOException, SQLException {
    ByteSink text = new ByteSink(1 << 16);
    LongStream.Builder lines = LongStream.builder();
    try (ReadAhead<List<Rows>> more =
        new ReadAhead<>(() -> take(() -> records.next(encoder), ROWS_AT_ONCE))) {
      for (List<? extends Rows> some = first; !some.isEmpty(); some = more.next()) {
        for (Rows rows : some) {
          write(rows, text, lines);
          if (text.size() >= bytes) {
            receiver.accept(new Piece(text, lines.build().toArray()));
            text = new ByteSink(bytes + bytes / 4);
            lines = LongStream.builder();
          }
        }
      }
    }
    if (text.size() > 0) {
      receiver.accept(new Piece(text, lines.build().toArray()));
    }
  }

  private void write(Rows rows, ByteSink text, LongStream.Builder lines) {
    switch (rows) {
      case Line line -> {
        encoder.write(line, text);
        lines.add(line.line());
      }
      case Encoded encoded -> {
        text.put(encoded.text());
        LongStream.range(encoded.firstLine(), encoded.firstLine() + encoded.rows()).forEach(lines);
      }
    }
  }
}
