package winnow.lab.oracle;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import winnow.lab.cluster.Endpoints;
import winnow.lab.cluster.Sql;

/** Runs the comparison with PostgreSQL for many seeds. */
@Command(
    name = "oracle",
    description = {
      "Compares the answers of a running cluster with those of a temporary PostgreSQL.",
      "It drops and makes tables such as t and ledger, so it refuses a cluster that is in other use."
    })
public final class OracleCommand implements Callable<Integer> {
  @Option(names = "--url", required = true, description = "The cluster.")
  private String url = "";

  @Option(names = "--seed", description = "The first seed.")
  private long seed = 1;

  @Option(names = "--seeds", description = "How many seeds, each with its own rows.")
  private int seeds = 10;

  @Option(names = "--queries", description = "Generated queries for each seed.")
  private int queries = 1000;

  @Option(
      names = "--file",
      description = "Your own queries, one a line, in place of the written ones.")
  private @Nullable Path file;

  @Option(
      names = "--growing",
      description =
          "Tests totals, pruning, the cache and as_of instead, on one table of this many rows.")
  private int growingRows;

  @Option(
      names = "--groupings",
      description = "Tests large groupings instead, on one table of this many rows.")
  int groupedRows;

  @Option(
      names = "--windows",
      description =
          "Tests windows, best rows and quotients instead, on one table of this many rows.")
  private int windowRows;

  @Option(
      names = "--amendments",
      description = "Tests versions and their latest rows instead, on one table of this many rows.")
  private int amendedRows;

  @Option(
      names = "--crossings",
      description =
          "Tests each operator with each type and use of a column instead, on tables of this many rows.")
  private int crossedRows;

  @Override
  public Integer call() throws IOException, SQLException {
    try (Postgres reference = Postgres.start("fsync=off");
        Connection postgres = reference.endpoints().connect(0);
        Connection winnow = Endpoints.parse(url).connect(0)) {
      requireOwnCluster(winnow);
      Oracle oracle = new Oracle(winnow, postgres, System.out::println);
      for (long each = seed; each < seed + seeds; each++) {
        if (windowRows > 0) {
          oracle.compareWritten(WindowQueries.prepare(winnow, postgres, each, windowRows, queries));
        } else if (amendedRows > 0) {
          AmendedEvents.compare(oracle, winnow, postgres, each, amendedRows);
        } else {
          compare(oracle, each);
        }
        System.out.println("after seed " + each + ": " + oracle.counts());
      }
      return oracle.counts().containsKey(Oracle.Verdict.DIFFERENT) ? 1 : 0;
    }
  }

  private void compare(Oracle oracle, long each) throws IOException, SQLException {
    if (crossedRows > 0) {
      oracle.compareCrossings(each, crossedRows, queries);
      return;
    }
    if (groupedRows > 0) {
      oracle.compareGroupings(each, groupedRows);
      return;
    }
    if (growingRows > 0) {
      oracle.compareGrowing(each, growingRows, queries);
      return;
    }
    oracle.load(each);
    if (file == null) {
      oracle.compareWritten();
    } else {
      oracle.compareWritten(Oracle.linesOf(Files.readString(file)));
    }
    oracle.compareGenerated(each, queries);
  }

  private static void requireOwnCluster(Connection winnow) throws SQLException {
    // This brings the node's list of tables up to date.
    Sql.number(winnow, "SELECT watermark()");
    List<String> tables = Sql.rows(winnow, "SELECT name FROM sys.tables");
    if (!tables.isEmpty() && !tables.contains("oracle_mark")) {
      throw new IllegalArgumentException("this cluster has tables that the oracle did not make");
    }
    Sql.execute(winnow, "CREATE TABLE IF NOT EXISTS oracle_mark (id int PRIMARY KEY)");
  }
}
