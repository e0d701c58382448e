package winnow.lab.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import winnow.lab.cluster.ProcessCluster;
import winnow.lab.cluster.Sql;

@EnabledOnOs(OS.LINUX)
@Timeout(180)
@Tag("alone")
class HungDiskTest {
  private static final String GROUPS = "SELECT count(*) FROM (SELECT v FROM t GROUP BY v) g";
  private static final String HUNG = "The disk has not answered";
  private static final String UNWRITABLE = "SELECT \"sql\" FROM sys.nodes WHERE NOT writable";

  @Test
  void aShuffleGoesOnWithoutANodeWhoseDiskHangsAndThatNodeStillTakesRows(@TempDir Path dir)
      throws Exception {
    List<String> settings = List.of("exchange.minRows=1000", "exec.memoryBytes=24000000");
    try (Rig rig = new Rig(dir, 3, ProcessCluster.freePort(3), "512m", settings);
        Connection connection = rig.cluster.connect(0)) {
      Sql.execute(connection, "CREATE TABLE t (id int PRIMARY KEY, v text)");
      for (int node = 0; node < 3; node++) {
        try (Connection writer = rig.cluster.connect(node)) {
          Sql.execute(
              writer,
              """
              INSERT INTO t SELECT g, md5('a' || g) || md5('b' || g) || md5('c' || g) || md5('d' || g)
              FROM generate_series(%d, 300000, 3) g"""
                  .formatted(node + 1));
        }
      }
      Sql.execute(connection, "SET winnow.fresh = on");
      Sql.execute(connection, "SET statement_timeout = '90s'");

      rig.shim.set(2, Shim.Switch.SPILLS_HANG, 1);
      try {
        assertThat(Sql.number(connection, GROUPS)).isEqualTo(300_000);
        assertThat(Files.readString(rig.cluster.dir().resolve("node-2.log"))).contains(HUNG);
        assertThat(Sql.rows(connection, UNWRITABLE)).isEmpty();
      } finally {
        rig.shim.set(2, Shim.Switch.SPILLS_HANG, 0);
      }
    }
  }

  @Test
  void aQueryWhoseOwnNodesDiskHangsEndsAtItsTimeout(@TempDir Path dir) throws Exception {
    List<String> settings = List.of("exec.memoryBytes=24000000");
    try (Rig rig = new Rig(dir, 1, ProcessCluster.freePort(1), "512m", settings);
        Connection connection = rig.cluster.connect(0)) {
      Sql.execute(
          connection,
          "CREATE VIEW t AS SELECT repeat(md5('a' || g), 8) v FROM generate_series(1, 200000) g");
      assertThat(Sql.number(connection, GROUPS)).isEqualTo(200_000);
      Sql.execute(connection, "SET statement_timeout = '5s'");
      rig.shim.set(0, Shim.Switch.SPILLS_HANG, 1);
      FutureTask<Long> query = new FutureTask<>(() -> Sql.number(connection, GROUPS));
      Thread client = Thread.ofPlatform().start(query);
      boolean ended = client.join(Duration.ofSeconds(12));
      rig.shim.set(0, Shim.Switch.SPILLS_HANG, 0);

      assertThatThrownBy(query::get).hasMessageContaining("timeout");
      assertThat(ended).as("the query has ended").isTrue();
    }
  }

  @Test
  void aLargeInsertWhoseOwnNodesDiskHangsEndsAtItsTimeout(@TempDir Path dir) throws Exception {
    String insert =
        """
        INSERT INTO t SELECT g, md5('a' || g) || md5('b' || g) || md5('c' || g) || md5('d' || g)
        FROM generate_series(1, 50000) g""";
    List<String> settings = List.of("client.memory=1000000");
    try (Rig rig = new Rig(dir, 1, ProcessCluster.freePort(1), "512m", settings);
        Connection connection = rig.cluster.connect(0)) {
      Sql.execute(connection, "CREATE TABLE t (id int PRIMARY KEY, v text)");
      Sql.execute(connection, "BEGIN; INSERT INTO t VALUES (0, ''); SAVEPOINT s");
      Sql.execute(connection, "SET statement_timeout = '3s'");
      rig.shim.set(0, Shim.Switch.SPILLS_HANG, 1);
      FutureTask<Boolean> statement =
          new FutureTask<>(
              () -> {
                Sql.execute(connection, insert);
                return true;
              });
      boolean ended = Thread.ofPlatform().start(statement).join(Duration.ofSeconds(12));
      rig.shim.set(0, Shim.Switch.SPILLS_HANG, 0);

      assertThatThrownBy(statement::get).hasMessageContaining("timeout");
      assertThat(ended).as("the statement has ended").isTrue();
      Sql.execute(connection, "ROLLBACK TO s; RESET statement_timeout");
      Sql.execute(connection, insert.replace("'a'", "'e'"));
      Sql.execute(connection, "COMMIT");
      assertThat(
              Sql.number(connection, "SELECT count(*) FROM t WHERE left(v, 32) = md5('e' || id)"))
          .isEqualTo(50_000);
    }
  }

  @Test
  void aHungDiskIsLoggedWhileItStillHangs(@TempDir Path dir) throws Exception {
    try (Rig rig = new Rig(dir, 1, ProcessCluster.freePort(1), "256m", List.of())) {
      Path log = rig.cluster.dir().resolve("node-0.log");
      rig.shim.set(0, Shim.Switch.FREE_SPACE_HANGS, 1);
      try {
        for (int second = 0; !Files.readString(log).contains(HUNG); second++) {
          assertThat(second).as("seconds without a word").isLessThan(60);
          Thread.sleep(1000);
        }
      } finally {
        rig.shim.set(0, Shim.Switch.FREE_SPACE_HANGS, 0);
      }
    }
  }
}
