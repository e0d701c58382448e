package winnow.tools.files;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Sets;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import winnow.base.value.ByteSink;
import winnow.door.doubt.TotalWords;
import winnow.tools.client.ReadAhead;
import winnow.tools.files.Records.Line;
import winnow.tools.trailer.Doubt;
import winnow.tools.trailer.Trailers;

/**
 * How delimited text says that a line which looks like a trailer is a row: all its values are in
 * quotes, although other rows' are not. An export writes such rows so, and a load believes it.
 */
public final class QuotedRows {
  private static final int PIECE_BYTES = 1 << 18;

  private static final int MAX_THREADS = 6;

  private record Surveying(int rows, Future<Trailers.Survey> survey) {}

  private QuotedRows() {}

  /** Throws for the first of these lines that is not marked as a row. */
  public static void require(List<Doubt> doubts, Records records) throws IOException {
    Set<Long> numbers = lines(doubts);
    Map<Long, Line> doubted = new HashMap<>();
    Set<Long> withSeveralRows = new HashSet<>();
    BitSet bare = new BitSet();
    long rows = 0;
    for (Records.WholeRow row = records.nextWhole(); row != null; row = records.nextWhole()) {
      Line line = row.line();
      rows++;
      if (numbers.contains(line.line()) && doubted.put(line.line(), line) != null) {
        withSeveralRows.add(line.line());
      }
      for (int cell = 0; cell < line.cells().length; cell++) {
        if (line.cells()[cell] != null && line.given()[cell] == null) {
          bare.set(cell);
        }
      }
    }
    doubted.keySet().removeAll(withSeveralRows);
    if (rows == 1) {
      // A lone row has no others to differ from.
      bare.set(0, records.names().size());
    }
    for (Doubt doubt : doubts) {
      Line line = doubted.get(doubt.line());
      Doubt written =
          line == null ? doubt : new Doubt(doubt.line(), doubt.reason(), Headers.names(line));
      // Other formats have quotes or types around every text.
      boolean hasMarks = records.isDelimited() || !doubt.reason().equals(TotalWords.REASON);
      if (line == null
          || !hasMarks
          || doubts.size() >= Trailers.MAX_DOUBTS
          || !written.isMarkedAsRow(quoted(line), bare)) {
        throw written.refusal(
            Footer.SAY
                + " Remove such a line elsewhere. If it is a row, say --skip-footer 0 for the last line, or --all-rows.");
      }
    }
  }

  private static BitSet quoted(Line line) {
    BitSet quoted = new BitSet();
    IntStream.range(0, line.cells().length)
        .filter(cell -> line.given()[cell] != null)
        .forEach(quoted::set);
    return quoted;
  }

  private static Set<Long> lines(List<Doubt> doubts) {
    return doubts.stream().map(Doubt::line).collect(toSet());
  }

  /** The rows of an export that need quotes, or a load could doubt them. The header is row 0. */
  public static Set<Long> find(InputStream export, char delimiter, int keyColumn)
      throws IOException, SQLException {
    List<Doubt> doubts = doubts(new ExportBlocks(export, delimiter, PIECE_BYTES), keyColumn);
    // Between tabs, quotes around a lone value could be text, unless the header has them too.
    return delimiter == '\t' && doubts.stream().anyMatch(doubt -> doubt.filled() < 2)
        ? Sets.union(lines(doubts), Set.of(0L))
        : lines(doubts);
  }

  /** Surveys the blocks on all cores, and weighs the rows only of those that bring news. */
  static List<Doubt> doubts(ExportBlocks blocks, int keyColumn) throws IOException, SQLException {
    ExportBlocks.Lines block = blocks.next();
    if (block == null) {
      return List.of();
    }
    int[] places = IntStream.range(0, block.width()).toArray();
    Trailers trailers = new Trailers(places.length, keyColumn);
    int threads = Math.min(MAX_THREADS, Runtime.getRuntime().availableProcessors());
    Queue<Surveying> begun = new ArrayDeque<>();
    try (ExecutorService pool = Executors.newFixedThreadPool(threads)) {
      while (block != null || !begun.isEmpty()) {
        for (; block != null && begun.size() <= 2 * threads; block = blocks.next()) {
          ExportBlocks.Lines lines = block;
          begun.add(
              new Surveying(lines.count(), pool.submit(() -> survey(trailers, lines, places))));
        }
        Trailers.Survey oldest = ReadAhead.await(begun.remove().survey);
        trailers.add(oldest, begun.stream().mapToInt(Surveying::rows).sum());
      }
    }
    return trailers.endFile(false);
  }

  private static Trailers.Survey survey(Trailers trailers, ExportBlocks.Lines lines, int[] places)
      throws IOException {
    Piece piece = lines.toPiece(places.length);
    return trailers.survey(piece.text(), piece.lines(), places, (_, _) -> {});
  }

  /** Copies an export, with quotes around each value of the rows that {@link #find} gave. */
  public static void mark(InputStream export, char delimiter, Set<Long> rows, OutputStream out)
      throws IOException {
    long row = 0;
    boolean chosen = rows.contains(row);
    boolean inQuotes = false;
    boolean inAddedQuotes = false;
    for (byte[] some = export.readNBytes(PIECE_BYTES);
        some.length > 0;
        some = export.readNBytes(PIECE_BYTES)) {
      ByteSink marked = new ByteSink(PIECE_BYTES);
      for (byte c : some) {
        inQuotes ^= c == '"';
        boolean bare = !inQuotes && c != '"' && c != delimiter && c != '\n';
        if (bare != inAddedQuotes && chosen) {
          marked.put('"');
          inAddedQuotes = bare;
        }
        marked.put(c);
        if (c == '\n' && !inQuotes) {
          chosen = rows.contains(++row);
        }
      }
      out.write(marked.array(), 0, marked.size());
    }
  }
}
