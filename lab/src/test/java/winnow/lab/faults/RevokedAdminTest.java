package winnow.lab.faults;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.number;
import static winnow.lab.cluster.Sql.rows;
import static winnow.lab.faults.HalfCut.awaitRows;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import winnow.lab.cluster.ProcessCluster;

@Timeout(180)
class RevokedAdminTest {
  private static final String NAMED_METERS =
      "SELECT tags FROM sys.meters WHERE tags ~ '(table|role)=[a-z]'";

  @Test
  void aNodeThatMissedARevokeGivesNoPowerOverOthers(@TempDir Path folder) throws Exception {
    try (Rig rig = new Rig(folder, 3, ProcessCluster.freePort(3), "400m", List.of())) {
      rig.awaitRepair();
      try (Connection victim = rig.cluster().connect(2)) {
        execute(victim, "CREATE ROLE ann IN ROLE admin; CREATE TABLE t (k int PRIMARY KEY)");
        long pid = number(victim, "SELECT pg_backend_pid()");
        String seen = "SELECT query FROM pg_stat_activity WHERE pid = " + pid;
        String url = "jdbc:postgresql://" + rig.endpoints().hosts().get(2) + "/winnow?user=ann";
        try (Connection ann = DriverManager.getConnection(url);
            Connection own = DriverManager.getConnection(url)) {
          assertThat(rows(ann, seen)).containsExactly("SELECT pg_backend_pid()");
          execute(victim, "INSERT INTO t VALUES (1)");
          assertThat(rows(ann, NAMED_METERS)).isNotEmpty();
          String http = rows(ann, "SELECT http FROM sys.nodes WHERE self").getFirst();
          assertThat(metrics(http)).contains("table=\"t\"");
          List.of(0, 1).forEach(node -> rig.network.cut(2, node));
          awaitRows(rig, 0, "REVOKE admin FROM ann", "SELECT 1");

          assertThat(terminate(ann, pid)).isEqualTo("57P03");
          assertThat(rows(ann, seen)).containsExactly("<insufficient privilege>");
          assertThat(terminate(ann, number(own, "SELECT pg_backend_pid()"))).isEqualTo("t");
          assertThat(number(victim, "SELECT 1")).isOne();
          for (String listing :
              List.of("tables", "table_sizes", "extents", "subscriptions", "materialized_views")) {
            assertThatThrownBy(() -> rows(ann, "TABLE sys." + listing))
                .hasFieldOrPropertyWithValue("SQLState", "57P03");
          }
          assertThat(rows(ann, NAMED_METERS)).isEmpty();
          assertThat(metrics(http)).contains("winnow_watermark").doesNotContain("table=\"t\"");
          assertThat(rows(ann, "SELECT id FROM sys.nodes")).hasSize(3);
          assertThat(rows(ann, "SELECT held_back_by FROM sys.coverage").getFirst())
              .contains("no majority");
        }
      }
    }
  }

  private static String metrics(String address) throws IOException {
    try (InputStream in = URI.create("http://" + address + "/metrics").toURL().openStream()) {
      return new String(in.readAllBytes(), UTF_8);
    }
  }

  private static String terminate(Connection db, long pid) {
    try {
      return rows(db, "SELECT pg_terminate_backend(" + pid + ")").getFirst();
    } catch (SQLException refusal) {
      return refusal.getSQLState();
    }
  }
}
