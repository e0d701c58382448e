package winnow.lab.promises;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import winnow.lab.cluster.Client;
import winnow.lab.cluster.Endpoints;
import winnow.lab.cluster.ProcessCluster;
import winnow.lab.promises.Findings.Promise;
import winnow.lab.promises.History.Attempt;
import winnow.lab.promises.Query.View;

/**
 * Runs {@code load}, {@code export} and {@code backup} while faults strike, and restores at last.
 */
final class FileCommands {
  /** In place of a SQLSTATE, for a command whose very first connection failed. */
  static final String NO_NODE_ANSWERED = "unanswered";

  private static final Pattern NO_CONNECTION =
      Pattern.compile("Connection to \\S+ refused|The connection attempt failed");
  private static final int MAX_LOADED_ROWS = 20_000;
  private static final int EXPORTED_ROWS = 50_000;

  /** A command that fails sooner than this did not go on with other nodes as it should. */
  private static final long PERSISTENCE_NANOS = 60_000_000_000L;

  private final History history;
  private final Endpoints endpoints;
  private final String table;
  private final Path dir;
  private long watermark;
  private int runs;

  FileCommands(History history, Endpoints endpoints, String table, Path dir) {
    this.history = history;
    this.endpoints = endpoints;
    this.table = table;
    this.dir = dir;
  }

  /** Loads a file, exports the rows around it, and extends the backup. */
  void takeTurn(Writer writer, RandomGenerator random) throws IOException {
    List<String> hosts = new ArrayList<>(endpoints.hosts());
    Collections.shuffle(hosts, random);
    Write write = writer.draw(random, Write.Form.LOAD, 1 + random.nextInt(MAX_LOADED_ROWS));
    Path in = dir.resolve(random.nextBoolean() ? "load.csv" : "load.jsonl.gz");
    if (in.toString().endsWith(".csv")) {
      Files.writeString(in, Write.COLUMNS.replace(" ", "") + "\n" + Formats.csv(write));
    } else {
      Files.write(in, Formats.gzippedJsonLines(write));
    }
    long sent = System.nanoTime();
    String error = "";
    try {
      run(hosts, "load", table, in.toString());
    } catch (SQLException failure) {
      error = Clients.error(failure);
    }
    history.attempts.add(new Attempt(write.id(), History.ANY_NODE, sent, System.nanoTime(), error));
    try {
      Collections.shuffle(hosts, random);
      View view = View.values()[random.nextInt(View.values().length)];
      // Only the raw view is sure to have rows, without which an answer tells no watermark.
      export(hosts, view, error.isEmpty() && view == View.RAW ? write.id() : -1);
      run(hosts, "backup", backup());
    } catch (SQLException _) {
      // A failed export is recorded. The next backup goes on from where this one last saved.
    }
  }

  /** An export has the rows that were {@code loaded} before it, unless it warns. */
  private void export(List<String> hosts, View view, int loaded) throws SQLException {
    long from = Math.max(0, watermark - EXPORTED_ROWS);
    Query query = new Query.Scan(view, from, Long.MAX_VALUE);
    Path out = dir.resolve("export.csv");
    Reader.Fetch fetch =
        () -> {
          String said = run(hosts, "export", query.sql(table), out.toString());
          if (loaded >= 0 && said.contains("The watermark is held back")) {
            throw new SQLException(said, "57P03");
          }
          try {
            List<String> rows = Reader.fromCsv(Files.readString(out));
            Files.delete(out);
            rows.removeFirst();
            return rows;
          } catch (IOException failure) {
            throw new SQLException("the export left no file", "none", failure);
          }
        };
    watermark = Reader.record(history, History.ANY_NODE, query, fetch, watermark, -1, loaded);
  }

  /** Completes the backup, once the faults and the clients have ended. */
  void finish(Findings findings) {
    try {
      run(endpoints.hosts(), "backup", backup());
    } catch (SQLException failure) {
      findings.broke(Promise.BACKUPS_RESTORE, Clients.error(failure));
    }
    try {
      run(endpoints.hosts(), "verify", table);
    } catch (SQLException failure) {
      findings.broke(Promise.VERIFY_AGREES, Clients.error(failure));
    }
  }

  /** Restores into a new node, where the same rows must win and lose with the same numbers. */
  void checkRestore(Truth truth, int port, Findings findings) {
    try (ProcessCluster fresh = new ProcessCluster(dir.resolve("restored"), 1, port, Map.of())) {
      fresh.up("1g", List.of());
      fresh.winnow("restore", backup(), "--url=" + fresh.endpoints().url());
      try (Client client = new Client(fresh.endpoints(), 0, Clients.TIMEOUT_SECONDS)) {
        Stored restored = new Stored(history.writes, findings);
        restored.load(
            client, table, client.number("SELECT coalesce(max(_seq) + 1, 0) FROM raw." + table));
        compare(truth, restored.truth(), findings);
      }
    } catch (IOException | SQLException failure) {
      findings.broke(Promise.BACKUPS_RESTORE, failure.toString());
    }
  }

  /** The backup was finished later, so it may also hold writes that were in doubt. */
  static void compare(Truth truth, Truth restored, Findings findings) {
    IntStream.range(0, truth.size())
        .filter(
            row ->
                row >= restored.size()
                    || restored.seq(row) != truth.seq(row)
                    || restored.write(row).id() != truth.write(row).id()
                    || restored.line(row) != truth.line(row))
        .findFirst()
        .ifPresent(
            row ->
                findings.broke(
                    Promise.BACKUPS_RESTORE, truth.text(row) + " is not restored in its place"));
  }

  private String backup() {
    return dir.resolve("backup").toString();
  }

  private String run(List<String> hosts, String... words) throws SQLException {
    Path tally = dir.resolve("connections-" + runs++);
    String url =
        new Endpoints(hosts, endpoints.user(), "", endpoints.database(), "").url()
            + "?socketTimeout="
            + Clients.TIMEOUT_SECONDS
            + "&"
            + Witness.options(tally)
            + (endpoints.options().isEmpty() ? "" : "&" + endpoints.options());
    List<String> command = ProcessCluster.command(words);
    command.add("--url=" + url);
    long began = System.nanoTime();
    String said;
    try {
      said = ProcessCluster.run(command, Map.of("PGPASSWORD", endpoints.password()));
    } catch (IOException failure) {
      said = String.valueOf(failure.getMessage());
      boolean persisted = System.nanoTime() - began >= PERSISTENCE_NANOS;
      boolean neverIn = Witness.takeCount(tally) == 1 && NO_CONNECTION.matcher(said).find();
      throw new SQLException(said, persisted ? "08006" : neverIn ? NO_NODE_ANSWERED : "none");
    }
    if (Witness.takeCount(tally) == 0) {
      throw new IllegalStateException("the witness missed the connections of " + words[0]);
    }
    return said;
  }
}
