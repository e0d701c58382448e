package winnow.tools.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.lab.cluster.Sql.addStamp;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.number;
import static winnow.lab.cluster.Sql.rows;
import static winnow.tools.backup.S3Server.awaitCheckpoint;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import winnow.base.bucket.ObjectStore;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Command;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.Storage;
import winnow.cluster.ledger.StorageCommand;
import winnow.door.backup.BackupCut;
import winnow.door.bucket.CheckpointChain;
import winnow.lab.cluster.Folders;
import winnow.lab.cluster.Pause;
import winnow.lab.cluster.ProcessCluster;
import winnow.node.EmbeddedNode;

/** A cluster backs itself up to a real server, and comes back from that alone. */
@Timeout(240)
class BucketBackupTest {
  private static final String TABLE =
      "CREATE TABLE t (id int PRIMARY KEY, note text, amount numeric(30,2))";
  private static final String DIGEST =
      "SELECT count(*), sum(_seq), sum(_seq) FILTER (WHERE _excluded), sum(amount * (_seq + 1)),"
          + " sum(length(note) * (_seq + 1)) FROM raw.t";
  private static final String[] SETTINGS = {
    "storage.checkpointMillis=200",
    "extent.rows=500",
    "store.volumeSegments=4",
    "expiry.graceMillis=0"
  };

  @TempDir Path dir;
  private S3Server server;

  @BeforeEach
  void startServer() throws IOException {
    server = S3Server.start(dir);
  }

  @AfterEach
  void stopServer() {
    server.close();
  }

  @Test
  void aClusterThatLostItsLeaderAndItsStoreForAWhileComesBackWithTheSameAnswers() throws Exception {
    List<String> digest;
    long middle;
    List<String> atMiddle;
    try (ProcessCluster cluster = ProcessCluster.start(dir.resolve("old"), 3, SETTINGS)) {
      int leader;
      try (Connection db = cluster.connect(0)) {
        execute(db, TABLE + "; CREATE ROLE clerk; CREATE VIEW v AS SELECT id FROM t");
        feed(cluster, 0, 20, 0, 1, 2);
        execute(db, server.setting("p", ""));
        feed(cluster, 20, 40, 0, 1, 2);
        awaitCheckpoint(db);
        middle = number(db, "SELECT watermark()");
        atMiddle = rows(db, DIGEST);

        server.signal("STOP");
        long began = System.nanoTime();
        execute(db, "ALTER TABLE t ADD COLUMN later text");
        feed(cluster, 40, 50, 0, 1, 2);
        assertThat(number(db, "SELECT count(*) FROM raw.t")).isEqualTo(50 * 130);
        assertThat(System.nanoTime() - began)
            .as("less than the store's timeout")
            .isLessThan(10_000_000_000L);
        await(
            () ->
                rows(db, "SELECT problem FROM sys.storage").getFirst().contains("does not answer"));
        server.signal("CONT");
        leader = rows(db, "SELECT leader::text FROM sys.nodes ORDER BY sql").indexOf("true");
      }
      cluster.kill(leader);
      feed(cluster, 50, 60, (leader + 1) % 3, (leader + 2) % 3);
      try (Connection db = cluster.connect((leader + 1) % 3)) {
        awaitCheckpoint(db);
        digest = rows(db, DIGEST);
        assertThat(rows(db, "SELECT problem FROM sys.storage")).containsExactly("");
      }
    }
    try (EmbeddedNode fresh = EmbeddedNode.start(dir.resolve("new"));
        Connection db = fresh.connect(0)) {
      assertThat(restore(fresh)).contains("is as it was");
      assertThat(rows(db, DIGEST)).isEqualTo(digest);
      assertThat(rows(db, "SELECT name FROM sys.roles")).contains("clerk");
      long winners = number(db, "SELECT count(*) FROM v");
      execute(db, "INSERT INTO t (id) SELECT generate_series(0, 6029)");
      assertThat(number(db, "SELECT count(*) FROM t")).isEqualTo(winners).isEqualTo(6030);
      assertThat(Commands.run(fresh.endpoints(), "verify")).endsWith("exit 0");
      execute(db, "SET winnow.as_of = " + middle);
      assertThat(rows(db, DIGEST)).isEqualTo(atMiddle);
      assertThat(rows(db, "SELECT * FROM sys.storage")).isEmpty();
    }
  }

  @Test
  void segmentsAreUploadedByteForByteAndAnOpenExtentKeepsFewTails() throws Exception {
    try (EmbeddedNode node = EmbeddedNode.start(dir, SETTINGS);
        Connection db = node.connect(0);
        ObjectStore store = server.open("p")) {
      execute(db, TABLE);
      insert(db, 0, 500);
      await(() -> number(db, "SELECT count(*) FROM sys.extents WHERE state = 'frozen'") == 1);
      execute(db, server.setting("p", ""));
      long last = 0;
      for (int id = 500; id < 520; id++) {
        insert(db, id, 1);
        last = awaitCheckpoint(db);
      }
      Path segment = Folders.files(dir.resolve("node-0/segments")).getFirst();
      assertThat(WinnowException.await(store.read("segments/" + segment.getFileName())))
          .contains(Files.readAllBytes(segment));
      assertThat(WinnowException.await(new CheckpointChain(store).read(last)).orElseThrow().tails())
          .hasSize(4);
      assertThat(server.restore("p", "--check")).contains("520 winners");
    }
  }

  @Test
  void rowsWaitForACheckpointToExpireAndCanThenBeRestoredAsATable() throws Exception {
    try (EmbeddedNode node = EmbeddedNode.start(dir, SETTINGS);
        Connection db = node.connect(0)) {
      execute(db, TABLE + " WITH (expire_after_backup = on)");
      execute(db, server.setting("p", ""));
      awaitCheckpoint(db);
      server.close();
      insert(db, 0, 500);
      insert(db, 400, 300);
      String whole = "SELECT count(*), sum(amount), sum(length(note)) FROM ";
      List<String> before = rows(db, whole + "t");
      String expire = "ALTER TABLE t EXPIRE BEFORE " + number(db, "SELECT watermark()");
      assertThatThrownBy(() -> execute(db, expire)).hasMessageContaining("expire_after_backup");

      server.restart();
      awaitCheckpoint(db);
      // The last 300 rows are in the bucket as a tail, and their segment is a stub before it can
      // go.
      server.close();
      execute(db, expire);
      await(() -> stubs() >= 2);
      server.restart();
      execute(db, "ALTER TABLE t RENAME TO former");
      awaitCheckpoint(db);
      execute(db, "DROP TABLE former");
      awaitCheckpoint(db);

      assertThat(server.restore("p", "--check")).contains("700 winners, dropped since");
      restore(node, "--table=former", "--as=saved");
      assertThat(rows(db, whole + "saved")).isEqualTo(before);
      assertThat(number(db, "SELECT count(*) FROM excluded.saved")).isEqualTo(100);
      awaitCheckpoint(db);
      assertThat(server.restore("p", "--check", "--table=saved")).contains("700 winners");
    }
  }

  @Test
  void expiryGoesOnWaitingForAFolderUntilTheBucketTakesOver() throws Exception {
    try (EmbeddedNode node = EmbeddedNode.start(dir, SETTINGS);
        Connection db = node.connect(0)) {
      execute(db, TABLE + " WITH (expire_after_backup = on)");
      assertThat(Commands.run(node.endpoints(), "backup", dir.resolve("folder")))
          .endsWith("exit 0");
      insert(db, 0, 10);
      String expire = "ALTER TABLE t EXPIRE BEFORE " + number(db, "SELECT watermark()");
      execute(db, server.setting("p", ""));
      awaitCheckpoint(db);
      assertThat(rows(db, "SELECT lets_rows_expire::text FROM sys.storage"))
          .containsExactly("false");
      assertThatThrownBy(() -> execute(db, expire)).hasMessageContaining("expire_after_backup");

      execute(db, server.setting("p", ", take_over"));
      awaitCheckpoint(db);
      execute(db, expire);
      assertThat(Commands.run(node.endpoints(), "backup", dir.resolve("folder")))
          .contains("waits for the bucket");
    }
  }

  @Test
  void rowsThatExpiredBeforeTheyWereSavedLeaveTheirKeys() throws Exception {
    try (EmbeddedNode node = EmbeddedNode.start(dir, SETTINGS);
        Connection db = node.connect(0)) {
      execute(db, TABLE);
      insert(db, 0, 500);
      insert(db, 400, 300);
      long floor = number(db, "SELECT watermark()");
      insert(db, 600, 300);
      execute(db, "ALTER TABLE t EXPIRE BEFORE " + floor);
      await(() -> stubs() >= 1);
      execute(db, server.setting("p", ""));
      awaitCheckpoint(db);
    }
    assertThat(server.objects("p/stubs/")).hasSize(1);
    try (EmbeddedNode fresh = EmbeddedNode.start(dir.resolve("new"));
        Connection db = fresh.connect(0)) {
      restore(fresh);
      restore(fresh, "--table=t", "--as=again");
      for (String table : List.of("t", "again")) {
        execute(db, "INSERT INTO " + table + " (id) SELECT generate_series(0, 899)");
        assertThat(rows(db, "SELECT count(*), min(id), count(note) FROM " + table))
            .containsExactly("200|700|200");
      }
    }
  }

  @Test
  void wideRowsAndLargeTransactionsComeBack() throws Exception {
    String digest = "SELECT count(*), sum(_seq), sum(length(note)), max(md5(note)) FROM raw.";
    List<String> expected = new ArrayList<>();
    try (EmbeddedNode node = EmbeddedNode.start(dir, "storage.checkpointMillis=100");
        Connection db = node.connect(0)) {
      execute(db, TABLE);
      execute(db, server.setting("p", ""));
      for (int id = 100_000; id < 100_003; id++) {
        execute(db, "INSERT INTO t VALUES (%d, repeat(md5('%<d'), 200000))".formatted(id));
        awaitCheckpoint(db);
      }
      insert(db, 100_000, 300_000);
      execute(db, "CREATE TABLE made (PRIMARY KEY (id)) AS SELECT * FROM t");
      awaitCheckpoint(db);
      for (String query : List.of(digest + "t", digest + "made")) {
        expected.addAll(rows(db, query));
      }
    }
    try (EmbeddedNode fresh = EmbeddedNode.start(dir.resolve("new"));
        Connection db = fresh.connect(0)) {
      restore(fresh);
      List<String> found = new ArrayList<>();
      for (String query : List.of(digest + "t", digest + "made")) {
        found.addAll(rows(db, query));
      }
      assertThat(found).isEqualTo(expected);
    }
  }

  @Test
  void timesThatHaveLeftTheLedgersStateComeBack() throws Exception {
    String arrivals = "SELECT id, arrival_time(_seq) FROM t ORDER BY 1";
    List<String> expected;
    try (EmbeddedNode node = EmbeddedNode.start(dir, "storage.checkpointMillis=200");
        Connection db = node.connect(0)) {
      execute(db, TABLE);
      execute(db, server.setting("p", ""));
      for (int id = 0; id < 1000; id += 2) {
        insert(db, id, 2);
      }
      while (node.ledger().state().timeline().pages() == 0) {
        addStamp(db);
      }
      awaitCheckpoint(db);
      server.request("/" + server.objects("p/times/").getFirst(), "-XDELETE");
      awaitCheckpoint(db);
      expected = rows(db, arrivals);
    }
    try (EmbeddedNode fresh = EmbeddedNode.start(dir.resolve("new"));
        Connection db = fresh.connect(0)) {
      restore(fresh);
      assertThat(rows(db, arrivals)).isEqualTo(expected);
    }
  }

  @Test
  void aCopyOfTheClusterLosesTheChainAndSaysSo() throws Exception {
    try (EmbeddedNode node = EmbeddedNode.start(dir, SETTINGS);
        Connection db = node.connect(0)) {
      execute(db, TABLE + " WITH (expire_after_backup = on)");
      insert(db, 0, 10);
      execute(db, server.setting("p", ""));
      awaitCheckpoint(db);
    }
    Files.createDirectory(dir.resolve("clone"));
    Folders.copy(dir.resolve("node-0"), dir.resolve("clone/node-0"));
    try (EmbeddedNode node = EmbeddedNode.start(dir, SETTINGS);
        Connection db = node.connect(0)) {
      insert(db, 10, 5);
      awaitCheckpoint(db);
    }
    // As on another machine, where it cannot see the folder that it came from.
    Files.move(dir.resolve("node-0"), dir.resolve("elsewhere"));
    try (EmbeddedNode clone = EmbeddedNode.start(dir.resolve("clone"), SETTINGS);
        Connection its = clone.connect(0)) {
      insert(its, 100, 50);
      String alarms = "SELECT alarms FROM sys.coverage";
      await(() -> rows(its, alarms).getFirst().contains("a copy of this cluster"));
      String expire = "ALTER TABLE t EXPIRE BEFORE " + number(its, "SELECT watermark()");
      assertThatThrownBy(() -> execute(its, expire)).hasMessageContaining("expire_after_backup");
      assertThatThrownBy(() -> execute(its, server.setting("p", "")))
          .hasMessageContaining("a copy of this cluster");
      assertThat(server.restore("p", "--check")).contains("15 winners");

      execute(its, server.setting("q", ""));
      awaitCheckpoint(its);
      assertThat(rows(its, alarms)).containsExactly("");
      assertThat(server.restore("q", "--check")).contains("60 winners");
    }
  }

  @Test
  void whatTheStoreLosesIsPutBackWhileTheHoldersHaveIt() throws Exception {
    try (EmbeddedNode node = EmbeddedNode.start(dir, SETTINGS);
        Connection db = node.connect(0)) {
      execute(db, TABLE);
      for (int segment = 0; segment < 10; segment++) {
        insert(db, 500 * segment, 500);
      }
      await(() -> number(db, "SELECT count(*) FROM sys.extents WHERE state = 'frozen'") == 10);
      insert(db, 5000, 7);
      execute(db, server.setting("p", ""));
      awaitCheckpoint(db);
      List<String> segments = server.objects("p/segments/");
      server.request("/" + segments.getFirst(), "-XDELETE");
      server.request("/" + server.objects("p/tails/").getFirst(), "-XDELETE");
      server.request("/" + segments.get(5), "-T", damagedCopyOf(segments.get(5)).toString());
      awaitCheckpoint(db);
      awaitCheckpoint(db);
      awaitCheckpoint(db);
      assertThat(server.restore("p", "--check")).contains("5,007 winners");
    }
  }

  @Test
  void aWholeRestoreNeedsNoObjectOfADroppedTable() throws Exception {
    try (EmbeddedNode node = EmbeddedNode.start(dir, SETTINGS);
        Connection db = node.connect(0)) {
      execute(db, TABLE);
      insert(db, 0, 500);
      await(() -> number(db, "SELECT count(*) FROM sys.extents WHERE state = 'frozen'") == 1);
      execute(db, server.setting("p", ""));
      awaitCheckpoint(db);
      String object = server.objects("p/segments/").getFirst();
      execute(db, "DROP TABLE t; " + TABLE);
      insert(db, 0, 10);
      awaitCheckpoint(db);
      server.request("/" + object, "-XDELETE");
      awaitCheckpoint(db);
    }
    assertThat(server.restore("p", "--check")).contains("10 winners", "cannot be restored");
    try (EmbeddedNode fresh = EmbeddedNode.start(dir.resolve("new"));
        Connection db = fresh.connect(0)) {
      restore(fresh);
      assertThat(number(db, "SELECT count(*) FROM t")).isEqualTo(10);
    }
  }

  @Test
  void afterAMoveRowsWaitForTheNewPrefix() throws Exception {
    try (EmbeddedNode node = EmbeddedNode.start(dir, SETTINGS);
        Connection db = node.connect(0)) {
      execute(db, TABLE + " WITH (expire_after_backup = on)");
      insert(db, 0, 10);
      String expire = "ALTER TABLE t EXPIRE BEFORE " + number(db, "SELECT watermark()");
      execute(db, server.setting("p", ""));
      awaitCheckpoint(db);
      // A move to a store that then gives no checkpoint.
      Storage old = Storage.in(node.ledger().state());
      server.close();
      Storage moved =
          new Storage(old.id() + 1, old.address(), old.keys(), Storage.Saved.none(0), null);
      await(() -> Storage.in(node.ledger().state()).trouble() != null);
      node.ledger().propose(new StorageCommand.SetStorage(old.id(), moved, false)).get();
      assertThatThrownBy(() -> execute(db, expire)).hasMessageContaining("expire_after_backup");
      server.restart();
      awaitCheckpoint(db);
      execute(db, expire);
    }
  }

  @Test
  void aLossThatCannotBeMendedStopsExpiryUntilANewPrefixHasTheRows() throws Exception {
    try (EmbeddedNode node = EmbeddedNode.start(dir, SETTINGS);
        Connection db = node.connect(0)) {
      execute(db, TABLE + " WITH (expire_after_backup = on)");
      for (int segment = 0; segment < 5; segment++) {
        insert(db, 500 * segment, 500);
      }
      await(() -> number(db, "SELECT count(*) FROM sys.extents WHERE state = 'frozen'") == 5);
      String expire = "ALTER TABLE t EXPIRE BEFORE " + number(db, "SELECT watermark()");
      execute(db, server.setting("p", ""));
      awaitCheckpoint(db);
      server.request("/" + server.objects("p/pages/").getFirst(), "-XDELETE");

      await(
          () ->
              rows(db, "SELECT alarms FROM sys.coverage")
                  .getFirst()
                  .contains("cannot put it back"));
      assertThat(rows(db, "SELECT lets_rows_expire::text FROM sys.storage"))
          .containsExactly("false");
      assertThatThrownBy(() -> execute(db, expire)).hasMessageContaining("expire_after_backup");
      execute(db, server.setting("q", ""));
      awaitCheckpoint(db);
      execute(db, expire);
      assertThat(server.restore("q", "--check")).contains("2,500 winners");
    }
  }

  @Test
  void aDownloadThatBreaksOffMakesNoDamagedObjectSound() throws Exception {
    try (BrokenDownloads way = new BrokenDownloads(server);
        EmbeddedNode node = EmbeddedNode.start(dir, SETTINGS);
        Connection db = node.connect(0)) {
      execute(db, TABLE + " WITH (expire_after_backup = on)");
      insert(db, 0, 500);
      await(() -> number(db, "SELECT count(*) FROM sys.extents WHERE state = 'frozen'") == 1);
      execute(db, server.setting("p", "").replace(server.endpoint(), way.endpoint()));
      awaitCheckpoint(db);
      String segment = server.objects("p/segments/").getFirst();
      execute(db, "ALTER TABLE t EXPIRE BEFORE " + number(db, "SELECT watermark()"));
      await(() -> stubs() == 1);
      Path damaged = damagedCopyOf(segment);
      server.request("/" + segment, "-T", damaged.toString());
      await(() -> Storage.in(node.ledger().state()).hasLoss());
      long last = Storage.in(node.ledger().state()).last().number();

      String lastByte = "bytes=" + (Files.size(damaged) - 1);
      AtomicInteger tries = new AtomicInteger();
      way.breaks =
          call -> {
            boolean reads = call.startsWith("GET") && call.contains(segment);
            tries.addAndGet(reads && call.contains(lastByte) ? 1 : 0);
            return reads && !call.contains(lastByte);
          };
      await(() -> tries.get() >= 3 || !Storage.in(node.ledger().state()).hasLoss());

      assertThat(way.broken).hasPositiveValue();
      assertThat(Storage.in(node.ledger().state()).hasLoss()).isTrue();
      assertThat(Storage.in(node.ledger().state()).last().number()).isEqualTo(last);

      execute(db, server.setting("p", "").replace(server.endpoint(), way.endpoint()));
      assertThat(Storage.in(node.ledger().state()).hasLoss()).as("with new keys").isTrue();

      for (String away : List.of(server.setting("q", ""), "ALTER CLUSTER RESET STORAGE")) {
        execute(db, away);
        execute(db, server.setting("p", "").replace(server.endpoint(), way.endpoint()));
        assertThat(Storage.in(node.ledger().state()).hasLoss()).as(away).isTrue();
      }
    }
  }

  @Test
  void noCheckpointRestsOnALostTailWhoseExtentHasBecomeAStub() throws Exception {
    try (EmbeddedNode node = EmbeddedNode.start(dir, SETTINGS);
        Connection db = node.connect(0)) {
      execute(db, TABLE);
      insert(db, 0, 100);
      execute(db, server.setting("p", ""));
      awaitCheckpoint(db);
      execute(db, "ALTER CLUSTER RESET STORAGE");
      insert(db, 100, 400);
      await(() -> number(db, "SELECT count(*) FROM sys.extents WHERE state = 'frozen'") == 1);
      execute(db, "ALTER TABLE t EXPIRE BEFORE " + number(db, "SELECT watermark()"));
      await(() -> stubs() == 1);
      server.request("/" + server.objects("p/tails/").getFirst(), "-XDELETE");

      execute(db, server.setting("p", ""));

      await(() -> Storage.in(node.ledger().state()).hasLoss());
      assertThat(Storage.in(node.ledger().state()).last().watermark()).isEqualTo(100);
    }
  }

  @Test
  void aCheckpointLetsNoRowExpireOnceAnotherStorageHasBeenSet() throws Exception {
    AtomicBoolean hasNoted = new AtomicBoolean();
    BiFunction<Ledger, Command, CompletableFuture<Long>> overtaken =
        (real, command) -> {
          if (hasNoted.get() || !command.toString().contains("NoteBackup")) {
            return real.propose(command);
          }
          // Nothing can be saved there, since the keys are not those of any store.
          Storage old = Storage.in(real.state());
          var keys = new Storage.Keys("none", "");
          var moved = new Storage(old.id() + 1, old.address(), keys, Storage.Saved.none(0), null);
          return real.propose(new StorageCommand.SetStorage(old.id(), moved, false))
              .thenCompose(_ -> real.propose(command))
              .whenComplete((_, _) -> hasNoted.set(true));
        };
    try (EmbeddedNode node = EmbeddedNode.startWithProposals(dir, overtaken);
        Connection db = node.connect(0)) {
      execute(db, TABLE + " WITH (expire_after_backup = on)");
      insert(db, 0, 10);
      String expire = "ALTER TABLE t EXPIRE BEFORE " + number(db, "SELECT watermark()");

      execute(db, server.setting("p", ""));
      await(hasNoted::get);

      assertThatThrownBy(() -> execute(db, expire)).hasMessageContaining("expire_after_backup");
    }
  }

  @Test
  void aMissingOrDamagedObjectIsNamedBeforeAnythingIsRestored() throws Exception {
    long last;
    try (EmbeddedNode node = EmbeddedNode.start(dir, SETTINGS);
        Connection db = node.connect(0)) {
      execute(db, TABLE);
      insert(db, 0, 500);
      await(() -> number(db, "SELECT count(*) FROM sys.extents WHERE state = 'frozen'") == 1);
      execute(db, server.setting("p", ""));
      awaitCheckpoint(db);
      execute(db, "ALTER CLUSTER RESET STORAGE");
      Pause.millis(500);
    }
    String segment = server.objects("p/segments/").getFirst();
    Path damaged = damagedCopyOf(segment);
    Path copy = dir.resolve("copy");
    try (EmbeddedNode fresh = EmbeddedNode.start(dir.resolve("new"));
        Connection db = fresh.connect(0)) {
      String refusal = segment.substring(2) + " is missing or damaged";
      server.request("/" + segment, "-T", damaged.toString());
      assertThatThrownBy(() -> restore(fresh)).hasMessageContaining(refusal);
      server.request("/" + segment, "-XDELETE");
      assertThatThrownBy(() -> restore(fresh)).hasMessageContaining(refusal);
      server.request("/" + segment, "-T", copy.toString());

      List<String> checkpoints = server.objects("p/checkpoints/");
      last = checkpoints.size();
      server.request("/" + checkpoints.getFirst(), "-T", damaged.toString());
      assertThatThrownBy(() -> restore(fresh))
          .hasMessageContaining("checkpoint " + last + " of s3://records/p is missing or damaged");
      assertThatThrownBy(() -> server.restore("empty", "--check"))
          .hasMessageContaining("holds no checkpoint");
      restore(fresh, "--checkpoint=" + (last - 1));
      assertThat(number(db, "SELECT count(*) FROM t")).isEqualTo(500);
    }
  }

  @Test
  void anInterruptedRestoreEndsAtTheCheckpointThatItBeganWith() throws Exception {
    try (EmbeddedNode node = EmbeddedNode.start(dir, SETTINGS);
        Connection db = node.connect(0);
        EmbeddedNode fresh = EmbeddedNode.start(dir.resolve("new"));
        Connection its = fresh.connect(0);
        ObjectStore store = server.open("p")) {
      execute(db, TABLE);
      insert(db, 0, 700);
      execute(db, server.setting("p", ""));
      long first = awaitCheckpoint(db);
      byte[] cut =
          BackupCut.FORMAT.seal(
              WinnowException.await(new CheckpointChain(store).read(first)).orElseThrow().cut());
      BackupCalls.send(
          its, BackupCalls.of("restore_begin", cut.length), new ByteArrayInputStream(cut));
      insert(db, 700, 100);
      awaitCheckpoint(db);

      assertThat(restore(fresh)).contains("began with an earlier run");
      assertThat(number(its, "SELECT count(*) FROM t")).isEqualTo(700);
    }
  }

  /** It leaves a sound one in the file {@code copy}. */
  private Path damagedCopyOf(String object) throws IOException {
    server.request("/" + object, "-o", dir.resolve("copy").toString());
    byte[] bytes = Files.readAllBytes(dir.resolve("copy"));
    bytes[10] ^= 1;
    return Files.write(dir.resolve("damaged"), bytes);
  }

  private int stubs() throws IOException {
    int stubs = 0;
    for (Path file : Folders.files(dir.resolve("node-0/segments"))) {
      stubs += Files.readString(file, StandardCharsets.ISO_8859_1).endsWith("WINNOWST") ? 1 : 0;
    }
    return stubs;
  }

  private String restore(EmbeddedNode into, String... arguments) throws IOException {
    String[] all = Arrays.copyOf(arguments, arguments.length + 1);
    all[arguments.length] = "--url=" + into.endpoints().url();
    return server.restore("p", all);
  }

  /** Statements of 130 rows through these nodes in turn, of which 30 are resends. */
  private static void feed(ProcessCluster cluster, int from, int to, int... nodes)
      throws SQLException {
    for (int statement = from; statement < to; statement++) {
      try (Connection db = cluster.connect(nodes[statement % nodes.length])) {
        insert(db, 100 * statement, 130);
      }
    }
  }

  private static void insert(Connection db, int firstId, int rows) throws SQLException {
    execute(
        db,
        "INSERT INTO t (id, note, amount) SELECT g, repeat(md5(g::text), 1 + g %% 3), g * 1e20 + %d FROM generate_series(%<d, %d) g"
            .formatted(firstId, firstId + rows - 1));
  }

  private static void await(Callable<Boolean> condition) throws Exception {
    for (int tries = 0; !condition.call(); tries++) {
      assertThat(tries).isLessThan(600);
      Pause.millis(100);
    }
  }
}
