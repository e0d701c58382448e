package winnow.lab.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.number;
import static winnow.lab.cluster.Sql.rows;
import static winnow.lab.sql.Refusal.refused;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import winnow.node.EmbeddedNode;

/** Day 1 is closed, and its keys are spent. Day 2 is open, and one of its rows has not expired. */
class ForgottenKeysTest extends OnSpendingNode {
  private Connection past;

  @BeforeAll
  @Timeout(120)
  void forget() throws SQLException {
    past = node.connect(0);

    execute(
        db,
        "CREATE TABLE t (id text, day int, v int, PRIMARY KEY (id, day, v)) WITH (version_column = v)");
    for (String day : new String[] {"2", "CASE WHEN g <= 10 THEN 2 ELSE 0 END", "1"}) {
      execute(db, "INSERT INTO t SELECT g, " + day + ", 1 FROM generate_series(1, 100) g");
      await("SELECT count(*) = 0 FROM sys.extents WHERE state <> 'frozen' AND raw_rows > 0");
    }
    execute(db, "ALTER TABLE t CLOSE day BEFORE 2");
    long floor = number(db, "SELECT watermark()");
    execute(db, "INSERT INTO t VALUES ('kept', 2, 1), ('kept', 2, 2), ('kept', 2, 2)");
    execute(past, "SET winnow.as_of = " + number(db, "SELECT watermark()"));
    execute(db, "ALTER TABLE t EXPIRE BEFORE " + floor);
    awaitFreedStubs("t");
  }

  private void awaitFreedStubs(String table) throws SQLException {
    await(
        """
        SELECT forgotten_rows > 0 AND extents = (SELECT count(*) FROM sys.extents WHERE table_name = '%1$s')
        FROM sys.tables WHERE name = '%1$s'"""
            .formatted(table));
  }

  @AfterAll
  void disconnect() throws SQLException {
    past.close();
  }

  @Test
  void theLosersOfAnOpenPeriodStay() throws SQLException {
    assertThat(number(db, "SELECT count(*) FROM keys.t WHERE day = 2 AND _excluded")).isEqualTo(11);
  }

  @Test
  void aWatermarkThatHasHadMoreKeysIsRefused() throws SQLException {
    refused("72000", past, "SELECT count(*) FROM keys.t");

    assertThat(number(past, "SELECT count(*) FROM keys.t WHERE day >= 2")).isEqualTo(113);
    assertThat(number(past, "SELECT count(*) FROM keys.t WHERE _seq >= 300")).isEqualTo(3);
  }

  @Test
  void thePresentWatermarkCanBeChosenOnAnIdleCluster() throws SQLException {
    execute(db, "CREATE TABLE idle (day int PRIMARY KEY); INSERT INTO idle VALUES (1)");
    expireAll("idle");
    execute(db, "ALTER TABLE idle CLOSE day BEFORE 2");
    await("SELECT forgotten_rows > 0 FROM sys.tables WHERE name = 'idle'");
    try (Connection export = node.connect(0)) {
      execute(export, "SET winnow.as_of = " + number(db, "SELECT watermark()"));

      assertThat(rows(export, "TABLE keys.idle")).isEmpty();
    }
  }

  @Test
  void aLiveReadIsAnsweredIfKeysGoUnderIt() throws SQLException {
    execute(db, "CREATE TABLE live (day int PRIMARY KEY); INSERT INTO live VALUES (1)");
    expireAll("live");
    execute(db, "ALTER TABLE live CLOSE day BEFORE 2");
    String lateScan =
        "SELECT count(*) FROM (SELECT g FROM generate_series(1, 2000000) g WHERE md5(g::text) = '' UNION ALL SELECT day FROM keys.live) u";
    long keys = 1;
    while (keys == 1) {
      keys = number(db, lateScan);
    }
    assertThat(keys).isZero();
  }

  @Test
  void onlyABlockThatBeganBeforeTheKeysWentIsRefused() throws SQLException {
    execute(db, "CREATE TABLE u (day int PRIMARY KEY); INSERT INTO u VALUES (1)");
    expireAll("u");
    try (Connection block = node.connect(0)) {
      execute(block, "SET winnow.fresh = on; BEGIN");
      assertThat(number(block, "SELECT count(*) FROM keys.u")).isEqualTo(1);
      execute(db, "ALTER TABLE u CLOSE day BEFORE 2");
      awaitFreedStubs("u");

      refused("72000", block, "SELECT count(*) FROM keys.u");
      execute(block, "ROLLBACK; BEGIN; SELECT watermark()");
      assertThat(number(block, "SELECT count(*) FROM keys.u")).isZero();
    }
  }

  @Test
  void oneWatermarkHasOneAnswerWhileManyStubsGo(@TempDir Path folder) throws Exception {
    try (EmbeddedNode many =
            EmbeddedNode.start(
                folder, "extent.rows=10", "store.volumeSegments=2", "expiry.graceMillis=1000");
        Connection live = many.connect(0)) {
      execute(live, "CREATE TABLE t (id int PRIMARY KEY)");
      for (int from = 0; from < 200; from += 10) {
        execute(live, "INSERT INTO t SELECT g + " + from + " FROM generate_series(0, 9) g");
      }
      execute(live, "ALTER TABLE t EXPIRE BEFORE " + number(live, "SELECT watermark()"));
      execute(live, "ALTER TABLE t CLOSE id BEFORE 200");

      Map<String, String> counts = new HashMap<>();
      while (number(live, "SELECT count(*) FROM sys.extents WHERE raw_rows > 0") > 0) {
        String[] answer =
            rows(live, "SELECT watermark() || ' ' || count(*) FROM keys.t")
                .getFirst()
                .split(" ", 2);
        assertThat(answer[1])
            .as("the keys at watermark " + answer[0])
            .isEqualTo(counts.computeIfAbsent(answer[0], _ -> answer[1]));
      }
      assertThat(rows(live, "TABLE keys.t")).isEmpty();
    }
  }

  @Test
  void onlyTheLookUpOfASpentKeyIsRefusedInThePast() throws SQLException {
    assertThat(rows(past, "SELECT v FROM t WHERE id = 'kept' AND day = 2 AND v = 1"))
        .containsExactly("1");
    assertThat(rows(past, "SELECT v FROM latest.t WHERE id = 'kept' AND day = 2"))
        .containsExactly("2");
    assertThat(rows(past, "SELECT v FROM latest.t WHERE id = 'none' AND day = 2")).isEmpty();
    assertThat(rows(past, "SELECT _winner_seq FROM excluded.t WHERE _seq >= 300"))
        .containsExactly("301");
    refused("72000", past, "SELECT v FROM t WHERE id = '7' AND day = 1 AND v = 1");
    refused("72000", past, "SELECT v FROM latest.t WHERE id = 'none' AND day = 1");
  }
}
