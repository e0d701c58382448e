package winnow.tools.files;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import winnow.base.row.SqlState;
import winnow.base.row.Table;
import winnow.base.row.WinnowException;
import winnow.tools.files.Records.Encoded;
import winnow.tools.files.Records.Line;
import winnow.tools.files.Records.Rows;

/** Loads files into a table, one after another. */
public final class Loader {
  private static final int FIRST_ROWS = 10_000;
  private static final int ROWS_AT_ONCE = 4096;
  private static final int MAX_CHARS_AT_ONCE = 16 << 20;

  private record Counts(long winners, long excluded) {}

  private interface Source<T extends Rows> {
    @Nullable T next() throws IOException;
  }

  private final Client client;
  private final Reading reading;
  private final Progress progress;
  private final PrintWriter out;
  private @Nullable Counts before;
  private long sent;
  private long inDoubt;

  /** Whether the table's types were guessed by this load. */
  private boolean made;

  public Loader(Client client, Reading reading, Progress progress, PrintWriter out) {
    this.client = client;
    this.reading = reading;
    this.progress = progress;
    this.out = out;
  }

  /** Given a key, a missing table is made to fit the first file. */
  public void load(String name, List<Path> files) throws SQLException, IOException {
    for (Path file : files) {
      if (!Files.isReadable(file) || Files.isDirectory(file)) {
        throw Problems.of(file + " is not a file that can be read");
      }
    }
    String bare = name.replaceFirst("^public\\.", "");
    Table table = find(bare);
    for (Path file : files) {
      try {
        table = load(file, bare, table);
      } catch (WinnowException | IOException | UncheckedIOException failure) {
        throw located(file, failure);
      } finally {
        progress.clear();
      }
    }
    report(Objects.requireNonNull(table));
  }

  private @Nullable Table find(String name) throws SQLException, IOException {
    List<Table> tables = Schema.tables(client);
    for (String spelling : List.of(name, name.toLowerCase(Locale.ROOT))) {
      for (Table table : tables) {
        if (table.name().equals(spelling)) {
          return table;
        }
      }
    }
    return null;
  }

  private Table load(Path file, String name, @Nullable Table known)
      throws SQLException, IOException {
    try (Records records = TextFile.records(file, reading, known)) {
      List<Line> first = take(records::next, FIRST_ROWS);
      Table table =
          known != null ? known : create(TableProposal.of(name, records, first, reading.key));
      made |= known == null && records.type(0) == null;
      requireKey(table, reading.key);
      before = before == null ? counts(table) : before;
      if (!first.isEmpty()) {
        send(file, table, records, first);
      }
      return table;
    }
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

  private static void requireKey(Table table, List<String> key) {
    if (!key.isEmpty()
        && !key.stream().map(name -> Headers.column(table, name)).toList().equals(table.key())) {
      throw Problems.of("table " + table.name() + " exists, with another key than --key gives");
    }
  }

  private Table create(Table proposed) throws SQLException, IOException {
    String definition = Schema.definition(proposed);
    if (proposed.key().isEmpty()) {
      throw new WinnowException(
          SqlState.UNDEFINED_TABLE,
          "table "
              + proposed.name()
              + " does not exist. This one would fit the file:\n\n"
              + definition
              + ";\n",
          "Run that with a key, or load again with --key COLUMN,... to have it made.");
    }
    Schema.create(client, proposed);
    out.println(definition + ";");
    return Objects.requireNonNull(find(proposed.name()));
  }

  private void send(Path file, Table table, Records records, List<Line> first)
      throws IOException, SQLException {
    RowEncoder encoder = new RowEncoder(table, records, first, reading, made);
    Sender sender = new Sender(client, Schema.target(table, encoder.fields()), encoder);
    try (ReadAhead<List<Rows>> more =
        new ReadAhead<>(() -> take(() -> records.next(encoder), ROWS_AT_ONCE))) {
      for (List<? extends Rows> lines = first; !lines.isEmpty(); lines = more.next()) {
        lines.forEach(sender::add);
        progress.show(file.toString(), records.progress(), sent + sender.stored());
      }
      sender.flush();
    } finally {
      try {
        sender.close();
      } finally {
        sent += sender.stored();
        inDoubt = sender.inDoubt();
      }
    }
  }

  private WinnowException located(Path file, Exception failure) {
    Throwable cause = failure instanceof UncheckedIOException ? failure.getCause() : failure;
    WinnowException problem =
        switch (cause) {
          case WinnowException coded -> coded;
          case CharacterCodingException _ ->
              Problems.of("it is not " + reading.encoding + " text", TextFile.SAY_ENCODING);
          case null, default -> Problems.of("it is cut short or damaged: " + failure.getMessage());
        };
    String outcome = outcome();
    String hint = problem.hint() == null ? outcome : problem.hint() + "\n" + outcome;
    return Problems.at(
        file.toString(), new WinnowException(problem.state(), problem.getMessage(), hint));
  }

  private String outcome() {
    if (sent + inDoubt == 0) {
      return "No rows were stored.";
    }
    String stored =
        sent == 0
            ? "The first %,d rows may have been stored.".formatted(inDoubt)
            : inDoubt == 0
                ? "The first %,d rows were stored.".formatted(sent)
                : "The first %,d rows were stored, and the next %,d may have been."
                    .formatted(sent, inDoubt);
    return stored + " Loading again is safe: no row counts twice.";
  }

  /** Reading the watermark waits for the rows that this connection has sent. */
  private Counts counts(Table table) throws SQLException, IOException {
    String sql =
        "SELECT winners, excluded, watermark() FROM sys.tables WHERE name = "
            + Client.literal(table.name())
            + (" AND name IN (SELECT table_name FROM sys.columns WHERE table_id = " + table.id())
            + ")";
    List<Counts> counts = client.query(sql, row -> new Counts(row.getLong(1), row.getLong(2)));
    if (counts.isEmpty()) {
      throw Problems.of(
          "table " + table.name() + " was dropped or replaced meanwhile",
          "The table that has the name now may lack some of the rows. Load the files again.");
    }
    return counts.getFirst();
  }

  private void report(Table table) throws SQLException, IOException {
    Counts start = Objects.requireNonNull(before);
    Counts end = counts(table);
    long winners = end.winners() - start.winners();
    long excluded = end.excluded() - start.excluded();
    out.printf("%,d rows sent: %,d new, %,d duplicate%n", sent, winners, excluded);
    if (winners + excluded != sent) {
      out.println(
          "The last two counts include rows from other feeds, or sent again after a failure.");
    }
    out.flush();
  }
}
