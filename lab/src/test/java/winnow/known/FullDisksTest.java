package winnow.known;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.File;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;
import winnow.lab.cluster.Sql;
import winnow.node.EmbeddedNode;

/** A cluster whose only disk has less than its reserve left. */
@Timeout(60)
class FullDisksTest {
  private static final int NOISE_BYTES = 256 << 10;

  @TempDir Path dir;
  private volatile long freeBytes = 1L << 40;

  @Test
  void rowsCanBeExpiredToMakeRoom() throws Exception {
    try (EmbeddedNode node = start();
        Connection db = node.connect(0)) {
      storeOneRowAndFill(db);

      Sql.execute(db, "ALTER TABLE t EXPIRE BEFORE 1");

      await(db, "SELECT count(*) FROM t", 0);

      Sql.execute(db, "DROP TABLE t");
    }
  }

  @Test
  void expiredRowsOfALogLeaveAFullDisk() throws Exception {
    try (EmbeddedNode node = start();
        Connection db = node.connect(0)) {
      storeOneRowAndFill(db);
      // Still far below the reserve, but enough for the ledger and a segment.
      freeBytes = 100 << 20;

      Sql.execute(db, "ALTER TABLE t EXPIRE BEFORE 1");

      String frozen = "SELECT count(*) FROM sys.extents WHERE state = 'frozen'";
      await(db, frozen, 1);
    }
  }

  @Test
  void aSmallDiskThatOneFeedFilledTakesRowsAgainAfterAnExpiry() throws Exception {
    Map<String, String> settings =
        Map.of("expiry.graceMillis", "100", "ingest.timeoutMillis", "2000");
    String writable = "SELECT count(*) FROM sys.nodes WHERE writable";
    try (EmbeddedNode node =
            EmbeddedNode.startWithFreeBytes(
                dir, () -> (80 << 20) - bytesIn(dir.toFile()), settings);
        Connection db = node.connect(0)) {
      Sql.execute(db, "CREATE TABLE t (id int PRIMARY KEY, body bytea)");
      int stored = 0;
      for (int id = 0; Sql.number(db, writable) == 1; id++) {
        stored += offerNoise(db, id) ? 1 : 0;
      }
      assertThat(stored * NOISE_BYTES).as("more than the reserve").isGreaterThan(16 << 20);

      Sql.execute(db, "ALTER TABLE t EXPIRE BEFORE " + Sql.number(db, "SELECT watermark()"));

      await(db, writable, 1);
      assertThat(offerNoise(db, -1)).isTrue();
    }
  }

  @Test
  @Timeout(180)
  void aLogThatIsLargerThanTheRoomLeftCanBeExpired() throws Exception {
    Map<String, String> settings = Map.of("expiry.graceMillis", "100", "extent.bytes", "100000000");
    String writable = "SELECT count(*) FROM sys.nodes WHERE writable";
    try (EmbeddedNode node =
            EmbeddedNode.startWithFreeBytes(
                dir, () -> (80 << 20) - bytesIn(dir.toFile()), settings);
        Connection db = node.connect(0)) {
      Sql.execute(db, "CREATE TABLE t (id int PRIMARY KEY, body bytea)");
      for (int id = 0; Sql.number(db, writable) == 1; id++) {
        offerNoise(db, id);
      }
      long keys = Sql.number(db, "SELECT count(*) FROM t");

      Sql.execute(db, "ALTER TABLE t EXPIRE BEFORE " + Sql.number(db, "SELECT watermark()"));

      await(db, writable, 1);
      assertThat(offerNoise(db, 0)).isTrue();
      assertThat(Sql.number(db, "SELECT count(*) FROM t")).isZero();
      assertThat(Sql.number(db, "SELECT count(*) FROM keys.t WHERE NOT _excluded")).isEqualTo(keys);
    }
  }

  @Test
  void anAlarmSaysThatNoRowsAreTaken() throws Exception {
    try (EmbeddedNode node = start();
        Connection db = node.connect(0)) {
      fill(db);
      long alarmed = Sql.number(db, "SELECT count(*) FROM sys.coverage WHERE alarms <> ''");

      assertThat(alarmed).as("an alarm for full disks").isOne();

      freeBytes = 1L << 40;
      String calm = "SELECT count(*) FROM sys.coverage WHERE alarms = ''";
      await(db, calm, 1);
    }
  }

  @Test
  void aBackupNeedsNoRoomToSpill() throws Exception {
    try (EmbeddedNode node =
            EmbeddedNode.startWithFreeBytes(
                dir, () -> freeBytes, Map.of("exec.spillBytes", "4000000"));
        Connection db = node.connect(0)) {
      Sql.execute(db, "CREATE TABLE t (id int PRIMARY KEY, note text)");
      Sql.execute(
          db, "INSERT INTO t SELECT g, repeat(md5(g::text), 32) FROM generate_series(1, 40000) g");
      await(db, "SELECT count(*) FROM t", 40_000);
      long table = node.ledger().state().catalog().tables().get("t").id();
      String call =
          "CALL sys.backup_part('%d', '2', '0', '%d', '40000')"
              .formatted(table, Sql.number(db, "SELECT watermark()"));
      byte[] withRoom = copyOut(db, call);
      fill(db);

      assertThat(copyOut(db, call)).isEqualTo(withRoom);
    }
  }

  @Test
  void aNearlyFullNodeSpoolsRowsThatFindNoMemory() throws Exception {
    try (EmbeddedNode node = startWithLittleMemory();
        Connection db = node.connect(0)) {
      Sql.execute(db, "CREATE TABLE t (id int PRIMARY KEY, body bytea)");
      freeBytes = 45 << 20;
      Sql.execute(db, "BEGIN");

      assertThat(IntStream.range(0, 20)).allMatch(id -> offerNoise(db, id));

      // There is no other node to hold them.
      freeBytes = 1L << 40;
      Sql.execute(db, "COMMIT");
      await(db, "SELECT count(*) FROM t", 20);
    }
  }

  @Test
  void aLongMessageThatFindsNoDiskWaitsForMemory() throws Exception {
    try (EmbeddedNode node = startWithLittleMemory();
        Connection db = node.connect(0)) {
      Sql.execute(db, "CREATE TABLE t (id int PRIMARY KEY, body bytea)");
      Sql.execute(db, "BEGIN");
      assertThat(IntStream.range(0, 20)).allMatch(id -> offerNoise(db, id));
      freeBytes = 0;

      assertThat(Sql.number(db, "SELECT 7 -- " + "x".repeat(3 * NOISE_BYTES))).isEqualTo(7);
    }
  }

  private EmbeddedNode startWithLittleMemory() throws Exception {
    return EmbeddedNode.startWithFreeBytes(
        dir, () -> freeBytes, Map.of("client.memory", "4000000"));
  }

  /** Whether a row that cannot be packed was acknowledged. */
  private static boolean offerNoise(Connection db, int id) {
    byte[] noise = new byte[NOISE_BYTES];
    new SplittableRandom(id).nextBytes(noise);
    try (PreparedStatement insert = db.prepareStatement("INSERT INTO t VALUES (?, ?)")) {
      insert.setInt(1, id);
      insert.setBytes(2, noise);
      insert.execute();
      return true;
    } catch (SQLException _) {
      return false;
    }
  }

  private static long bytesIn(File file) {
    File[] inside = file.listFiles();
    return inside == null
        ? file.length()
        : Arrays.stream(inside).mapToLong(FullDisksTest::bytesIn).sum();
  }

  private static byte[] copyOut(Connection db, String call) throws Exception {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    db.unwrap(PGConnection.class).getCopyAPI().copyOut(call, bytes);
    return bytes.toByteArray();
  }

  private EmbeddedNode start() throws Exception {
    return EmbeddedNode.startWithFreeBytes(
        dir, () -> freeBytes, Map.of("expiry.graceMillis", "100"));
  }

  private void storeOneRowAndFill(Connection db) throws Exception {
    Sql.execute(db, "CREATE TABLE t (id int PRIMARY KEY)");
    Sql.execute(db, "INSERT INTO t VALUES (1)");
    await(db, "SELECT count(*) FROM t", 1);
    fill(db);
  }

  private void fill(Connection db) throws Exception {
    freeBytes = 1 << 20;
    await(db, "SELECT count(*) FROM sys.nodes WHERE writable", 0);
  }

  private static void await(Connection db, String query, long answer) throws Exception {
    while (Sql.number(db, query) != answer) {
      Thread.sleep(50);
    }
  }
}
