package winnow.lab.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import winnow.node.EmbeddedNode;

class MetricsTest {
  @Test
  @Timeout(120)
  void aScrapeShowsQueriesHeapDiskAndEachRolesResends(@TempDir Path dir) throws Exception {
    try (ProcessCluster cluster = ProcessCluster.start(dir, 1);
        Connection connection = cluster.connect(0)) {
      Sql.execute(connection, "CREATE TABLE t (k int PRIMARY KEY)");
      Sql.execute(connection, "INSERT INTO t SELECT generate_series(1, 100)");
      Sql.execute(connection, "INSERT INTO t SELECT generate_series(71, 110)");
      assertThat(Sql.rows(connection, "SELECT count(*) FROM t")).containsExactly("110");
      String http = Sql.rows(connection, "SELECT http FROM sys.nodes").getFirst();
      String resends = "winnow_feed_resends_total{role=\"winnow\",table=\"t\"} 30.0";
      while (!scrape(http).contains(resends)) {
        Thread.sleep(20);
      }

      String metrics = scrape(http);
      assertThat(metrics)
          .contains("winnow_feed_rows_total{role=\"winnow\",table=\"t\"} 140.0")
          .contains("winnow_query_seconds_bucket{le=\"+Inf\"} 1\n");
      assertThat(metrics.lines().filter(line -> line.startsWith("# TYPE ")))
          .isNotEmpty()
          .map(line -> line.split(" ")[2])
          .filteredOn(name -> !Pattern.compile("# HELP " + name + " \\S").matcher(metrics).find())
          .as("metrics that lack a line in meters.properties")
          .isEmpty();
      Pattern.compile(
              "winnow_(?!resends_differing|kafka|client_errors|certificate|start_waited)\\w+")
          .matcher(Files.readString(Path.of("../docs/alerts.yml")))
          .results()
          .forEach(name -> assertThat(metrics).as("an alert's metric").contains(name.group()));
    }
  }

  @Test
  @Timeout(120)
  void aChangeOfNamesIsNoFeed(@TempDir Path dir) throws Exception {
    try (EmbeddedNode node = EmbeddedNode.start(dir);
        Connection connection = node.connect(0)) {
      Sql.execute(connection, "CREATE TABLE draft (k int PRIMARY KEY)");
      Sql.execute(connection, "ALTER TABLE draft RENAME TO t");
      Sql.execute(connection, "INSERT INTO t VALUES (1)");
      Sql.execute(connection, "ALTER TABLE t ADD COLUMN v int");
      Sql.execute(connection, "INSERT INTO t VALUES (2)");

      String http = Sql.rows(connection, "SELECT http FROM sys.nodes").getFirst();
      assertThat(scrape(http).lines().filter(line -> line.startsWith("winnow_feed_rows_total")))
          .containsExactly("winnow_feed_rows_total{role=\"winnow\",table=\"t\"} 2.0");
    }
  }

  private static String scrape(String address) throws IOException {
    try (InputStream in = URI.create("http://" + address + "/metrics").toURL().openStream()) {
      return new String(in.readAllBytes(), StandardCharsets.UTF_8);
    }
  }
}
