package winnow.tools.load;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import winnow.base.row.SqlState;
import winnow.base.row.Table;
import winnow.base.row.WinnowException;
import winnow.base.value.Identifiers;
import winnow.base.value.Times;
import winnow.cluster.ledger.catalog.ClosedPeriod;
import winnow.door.session.setting.Variable;
import winnow.tools.client.Client;
import winnow.tools.client.Problems;
import winnow.tools.client.Progress;
import winnow.tools.client.Schema;
import winnow.tools.files.FileOptions;
import winnow.tools.files.FileRows;
import winnow.tools.files.Folders;
import winnow.tools.files.Headers;
import winnow.tools.files.Input;
import winnow.tools.files.PieceSource;
import winnow.tools.files.Records;
import winnow.tools.files.TableProposal;
import winnow.tools.files.TextFile;

/** Loads files into a table: checks them all, and then sends them one after another. */
public final class Loader {
  public static final String NONE_STORED = "No rows were stored.";
  private static final int STATEMENT_BYTES = 8 << 20;

  private static final int COMPARING_MILLIS = 20_000;

  private record Counts(long winners, long excluded, long watermark) {}

  private interface Step {
    void take(Input input) throws IOException, SQLException;
  }

  private final Client client;
  private final FileOptions reading;
  private final Progress progress;
  private final PrintWriter out;
  private long sent;
  private long inDoubt;

  public Loader(Client client, FileOptions reading, Progress progress, PrintWriter out) {
    this.client = client;
    this.reading = reading;
    this.progress = progress;
    this.out = out;
  }

  /** Takes files and folders. Given a key, a missing table is made to fit the first file. */
  public void load(String name, List<Path> paths) throws SQLException, IOException {
    reading.requireValid();
    try (PieceSpool spool = reading.dryRun ? null : PieceSpool.open()) {
      load(name, paths, spool);
    }
  }

  private void load(String name, List<Path> paths, @Nullable PieceSpool spool)
      throws SQLException, IOException {
    String bare = name.replaceFirst("^public\\.", "");
    Table known = find(bare);
    List<Input> inputs = Folders.inputs(paths, reading);
    TableProposal plan =
        known != null ? new TableProposal(known, Set.of()) : propose(bare, inputs.getFirst());
    Table planned = plan.table();
    requireKey(planned, reading.key);
    LoadCheck check =
        new LoadCheck(planned, reading, known != null ? null : plan.guessed(), progress);
    check.refuse(closedPeriod(planned));
    String roleZone = reading.statedZone == null ? roleZone() : "UTC";
    if (!Objects.requireNonNull(Times.zone(roleZone)).normalized().equals(ZoneOffset.UTC)) {
      check.requireOffsets(roleZone);
    }
    forEach(inputs, input -> check.read(input, spool));
    forEach(inputs, Input::requireUnchanged);
    Summary summary = check.finish();
    if (reading.dryRun) {
      if (known == null) {
        out.println("This table would be made:\n" + Schema.definition(planned) + ";");
      }
      summary.print(out);
    } else {
      Table table = known != null ? known : create(planned);
      Counts before = counts(table);
      forEach(inputs, input -> send(input, table, check, spool == null ? null : spool.find(input)));
      report(table, before);
    }
    if (!reading.where.isEmpty()) {
      out.printf("%,d left out by --where%n", check.leftOut());
    }
    out.flush();
  }

  private void forEach(List<Input> inputs, Step step) throws SQLException {
    for (Input input : inputs) {
      try {
        step.take(input);
      } catch (WinnowException | IOException | UncheckedIOException failure) {
        throw located(input.name(), failure);
      } finally {
        progress.clear();
      }
    }
  }

  /**
   * The driver sets a zone of its own at login, and so hides the role's. 0.7.0 does not tell it.
   */
  private String roleZone() throws SQLException, IOException {
    String sql = "SELECT coalesce(current_setting('" + Variable.ROLE_ZONE + "', true), 'UTC')";
    return client.query(sql, row -> row.getString(1)).getFirst();
  }

  private ClosedPeriod closedPeriod(Table table) throws SQLException, IOException {
    String sql =
        "SELECT closed_column, closed_before FROM sys.tables WHERE closed_column <> '' AND name = "
            + Client.literal(table.name());
    List<ClosedPeriod> found =
        client.query(
            sql,
            row -> {
              int column = table.indexOf(row.getString(1));
              long bound =
                  ClosedPeriod.read(table.types().get(column), row.getString(2), ZoneOffset.UTC);
              return new ClosedPeriod(
                  column, List.of(new ClosedPeriod.Closing(bound, Long.MAX_VALUE)));
            });
    return found.isEmpty() ? ClosedPeriod.NONE : found.getFirst();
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

  private static void requireKey(Table table, List<String> key) {
    if (!key.isEmpty()
        && !key.stream().map(name -> Headers.column(table, name)).toList().equals(table.key())) {
      throw Problems.of("table " + table.name() + " exists, with another key than --key gives");
    }
  }

  private TableProposal propose(String name, Input input) {
    try (Records records = input.open(reading, null)) {
      TableProposal proposal =
          TableProposal.of(name, records, FileRows.first(records::next), reading);
      Table proposed = proposal.table();
      if (proposed.key().isEmpty()) {
        throw new WinnowException(
            SqlState.UNDEFINED_TABLE,
            "table %s does not exist. This one would fit the file:\n\n%s;\n"
                .formatted(name, Schema.definition(proposed)),
            "Run that with a key, or load again with --key COLUMN,... to have it made.");
      }
      return proposal;
    } catch (WinnowException | IOException | UncheckedIOException failure) {
      throw located(input.name(), failure);
    }
  }

  private Table create(Table proposed) throws SQLException, IOException {
    Schema.create(client, proposed);
    out.println(Schema.definition(proposed) + ";");
    return Objects.requireNonNull(find(proposed.name()));
  }

  private void send(Input input, Table table, LoadCheck check, PieceSpool.@Nullable KeptFile kept)
      throws IOException, SQLException {
    input.requireUnchanged();
    if (kept != null) {
      sendPieces(input, table, kept);
      return;
    }
    try (Records records = input.open(reading, table)) {
      FileRows rows = check.rows(input, records);
      if (rows != null) {
        sendPieces(input, table, rows);
      }
    }
  }

  private void sendPieces(Input input, Table table, PieceSource rows)
      throws IOException, SQLException {
    Sender sender = new Sender(client, Schema.target(table, rows.fields()));
    try {
      rows.forEachPiece(
          STATEMENT_BYTES,
          piece -> {
            input.requireUnchanged();
            sender.add(piece);
            progress.show(input.name().toString(), rows.progress(), sent + sender.stored());
          });
      input.requireUnchanged();
    } finally {
      finish(sender);
    }
  }

  private void finish(Sender sender) throws IOException, SQLException {
    try {
      sender.close();
    } finally {
      sent += sender.stored();
      inDoubt = sender.inDoubt();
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
      return NONE_STORED;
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
    List<Counts> counts =
        client.query(sql, row -> new Counts(row.getLong(1), row.getLong(2), row.getLong(3)));
    if (counts.isEmpty()) {
      throw Problems.of(
          "table " + table.name() + " was dropped or replaced meanwhile",
          "The table that has the name now may lack some of the rows. Load the files again.");
    }
    return counts.getFirst();
  }

  private void report(Table table, Counts start) throws SQLException, IOException {
    Counts end = counts(table);
    long winners = end.winners() - start.winners();
    long excluded = end.excluded() - start.excluded();
    out.printf("%,d rows sent: %,d new, %,d duplicate%n", sent, winners, excluded);
    if (winners + excluded != sent) {
      out.println(
          "The last two counts include rows from other feeds, or sent again after a failure.");
    }
    if (excluded > 0) {
      out.flush();
      reportDiffering(table, start.watermark(), end.watermark());
    }
  }

  /** The rows are stored whatever becomes of this. */
  private void reportDiffering(Table table, long from, long to) throws IOException {
    String rows =
        "FROM excluded.%s WHERE _differs AND _seq >= %d AND _seq < %d"
            .formatted(Identifiers.quoteIfNeeded(table.name()), from, to);
    try {
      long differing =
          client.once(
              open -> {
                Client.execute(open, "SET statement_timeout = " + COMPARING_MILLIS);
                return Client.query(open, "SELECT count(*) " + rows, row -> row.getLong(1))
                    .getFirst();
              });
      if (differing > 0) {
        out.printf(
            "%,d of the duplicates had other values than their winners: SELECT * %s%n",
            differing, rows);
      }
    } catch (SQLException failure) {
      // A role that only feeds never learns what the table holds.
      if (!SqlState.INSUFFICIENT_PRIVILEGE.code().equals(failure.getSQLState())) {
        out.printf("The duplicates were not compared with their winners. Run SELECT * %s%n", rows);
      }
    }
  }
}
