package winnow.tools.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.rows;
import static winnow.tools.backup.Commands.NOWHERE;
import static winnow.tools.backup.Commands.run;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.door.backup.BackupCut;
import winnow.lab.cluster.ProcessCluster;
import winnow.tools.client.Progress;

/** What a backup keeps of the runs before it. */
class BackupFolderTest {
  @TempDir Path dir;

  @Test
  void aFolderWithADamagedPartIsRefused() throws Exception {
    Path backup = dir.resolve("backup");
    try (ProcessCluster cluster = ProcessCluster.start(dir.resolve("cluster"), 1)) {
      sql(cluster, "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1), (2)");
      run(cluster, "backup", backup);
      Path part = backup.resolve(BackupManifest.read(backup).parts().getFirst().file());
      byte[] whole = Files.readAllBytes(part);
      byte[] flipped = whole.clone();
      flipped[whole.length / 2] ^= 1;
      for (byte[] bad : List.of(new byte[0], Arrays.copyOf(whole, whole.length - 4), flipped)) {
        Files.write(part, bad);
        assertThat(run(cluster, "backup", backup)).contains("damaged").endsWith("exit 1");
      }
      Files.write(part, whole);
      assertThat(run(cluster, "backup", backup)).endsWith("exit 0");

      Files.delete(backup.resolve("contents"));
      assertThat(run(cluster, "backup", backup)).contains("is missing").endsWith("exit 1");
    }
  }

  @Test
  void anInterruptedRunDoesNotHideThatTheContentsAreLost() throws Exception {
    Path backup = dir.resolve("backup");
    Path contents = backup.resolve("contents");
    try (ProcessCluster cluster = ProcessCluster.start(dir.resolve("cluster"), 1)) {
      sql(cluster, "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1), (2)");
      AtomicBoolean listedFirst = new AtomicBoolean();
      Meddling look = new Meddling("backup_counts", () -> listedFirst.set(Files.exists(contents)));
      try (BackupCrew crew = Commands.crew(cluster, look)) {
        new Backup(crew, backup, new Progress(NOWHERE), NOWHERE).run();
      }
      sql(cluster, "DROP TABLE t; CREATE TABLE u (id int PRIMARY KEY); INSERT INTO u VALUES (1)");
      interrupt(cluster, backup);
      assertThat(backup.resolve("begun")).exists();

      Files.delete(contents);
      assertThat(run(cluster, "backup", backup)).contains("is missing").endsWith("exit 1");
      assertThat(listedFirst).as("a first run that is killed leaves the file").isTrue();

      Files.createSymbolicLink(contents, contents.getFileName());
      for (String command : List.of("backup", "restore")) {
        assertThat(run(cluster, command, backup)).contains("symbolic link").endsWith("exit 1");
      }
    }
  }

  @Test
  void aFolderThatWasBegunBeforeARestoreGoesOn() throws Exception {
    try (ProcessCluster old = ProcessCluster.start(dir.resolve("old"), 1);
        ProcessCluster fresh = ProcessCluster.start(dir.resolve("fresh"), 1)) {
      sql(old, "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1), (2)");
      run(old, "backup", dir.resolve("saved"));
      assertThat(run(fresh, "backup", dir.resolve("scheduled"))).endsWith("exit 0");
      assertThat(run(fresh, "restore", dir.resolve("saved"))).endsWith("exit 0");
      assertThat(run(fresh, "backup", dir.resolve("scheduled")))
          .contains("2 rows added")
          .endsWith("exit 0");
    }
  }

  @Test
  void twoHistoriesAreNeverJoined() throws Exception {
    Path finished = dir.resolve("finished");
    Path interrupted = dir.resolve("interrupted");
    Path resumed = dir.resolve("resumed");
    Path copy = dir.resolve("copy");
    try (ProcessCluster cluster = ProcessCluster.start(dir.resolve("cluster"), 1)) {
      sql(cluster, "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)");
      run(cluster, "backup", interrupted);
      cluster.kill(0);
      command("cp", "-a", cluster.folder(0).toString(), copy.toString());
      cluster.start(0);
      sql(cluster, "INSERT INTO t VALUES (2), (3)");
      run(cluster, "backup", finished);
      interrupt(cluster, interrupted);
      interrupt(cluster, resumed);
      assertThat(run(cluster, "backup", resumed)).startsWith("0 rows added");

      cluster.kill(0);
      Files.move(cluster.folder(0), dir.resolve("lost"));
      Files.move(copy, cluster.folder(0));
      cluster.start(0);
      sql(cluster, "INSERT INTO t SELECT g FROM generate_series(9, 2, -1) g ORDER BY g DESC");

      assertThat(run(cluster, "backup", finished)).contains("went back").endsWith("exit 1");
      assertThat(run(cluster, "restore", finished, "--check")).contains("3 winners");
      assertThat(run(cluster, "backup", interrupted)).endsWith("exit 0");
      assertThat(run(cluster, "restore", interrupted, "--table=t", "--as=u")).endsWith("exit 0");
      try (Connection db = cluster.connect(0)) {
        assertThat(rows(db, "SELECT id FROM raw.u ORDER BY _seq"))
            .isEqualTo(rows(db, "SELECT id FROM raw.t ORDER BY _seq"));
      }
    }
  }

  /** Leaves the folder as a run does that is killed when it has saved its last part. */
  private static void interrupt(ProcessCluster cluster, Path folder)
      throws SQLException, IOException {
    BackupManifest before = BackupManifest.read(folder);
    Path begun = folder.resolve("begun");
    Path kept = folder.resolveSibling("kept");
    Meddling keep =
        new Meddling(
            "backup_counts",
            () -> {
              if (Files.exists(begun)) {
                Files.copy(begun, kept);
              }
            });
    try (BackupCrew crew = Commands.crew(cluster, keep)) {
      new Backup(crew, folder, new Progress(NOWHERE), NOWHERE).run();
    }
    BackupManifest after = BackupManifest.read(folder);
    BackupCut cut = before == null ? null : before.cut();
    new BackupManifest(after.cluster(), cut, List.of(), after.parts(), List.of()).write(folder);
    if (Files.exists(kept)) {
      Files.move(kept, begun);
    }
  }

  private static void sql(ProcessCluster cluster, String statements) throws SQLException {
    try (Connection db = cluster.connect(0)) {
      execute(db, statements);
    }
  }

  private static void command(String... words) throws IOException {
    ProcessCluster.run(List.of(words), Map.of());
  }
}
