package winnow.tools.files;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import winnow.door.session.backup.BackupCut;

/** Chooses and checks what to restore from a backup's folder, and the way to do it. */
public final class Restore {
  private final Path folder;
  private final PrintWriter out;
  private final @Nullable BackupManifest manifest;
  private final List<BackupTable> all;
  private final List<BackupTable> chosen;
  private final boolean whole;
  private final long watermark;

  /** Takes the named tables, dropped ones too; with no names, all that the last backup found. */
  public Restore(Path folder, List<String> names, PrintWriter out) throws IOException {
    this.folder = folder;
    this.out = out;
    manifest = BackupManifest.read(folder);
    BackupTable.Version1 old = BackupTable.readOld(folder);
    if (manifest != null && manifest.cut() != null) {
      watermark = manifest.watermark();
    } else if (old != null) {
      watermark = old.watermark();
    } else {
      throw manifest == null
          ? Problems.of(folder + " holds no backup")
          : Problems.of("the backup in " + folder + " is unfinished", "Run winnow backup again.");
    }
    all = BackupTable.all(manifest, old);
    whole = names.isEmpty();
    chosen =
        whole
            ? all.stream().filter(saved -> !saved.dropped()).toList()
            : names.stream().map(this::named).distinct().toList();
  }

  /**
   * Checks the named tables, or all in the folder, and lists them as {@code --table} takes them.
   */
  public void check() throws IOException {
    if (whole) {
      BackupManifest.checkEarlierCuts(folder);
    }
    List<BackupTable> tables = whole ? all : chosen;
    check(tables);
    tables.forEach(saved -> out.println("  " + saved.describe()));
    out.flush();
  }

  private void check(List<BackupTable> tables) {
    tables.parallelStream().forEach(saved -> saved.check(folder));
    if (whole && manifest != null) {
      manifest.checkTimes(folder);
    }
    out.println("The backup at watermark " + watermark + " is whole.");
    out.flush();
  }

  /** Of several tables that have had a name, it stands for the one that has it, or the newest. */
  private BackupTable named(String name) {
    List<BackupTable> namesakes =
        all.reversed().stream().filter(saved -> saved.table().name().equals(name)).toList();
    if (namesakes.isEmpty()) {
      return all.stream()
          .filter(saved -> saved.label().equals(name))
          .findFirst()
          .orElseThrow(() -> Problems.of("the backup has no table " + name, "--check lists them."));
    }
    BackupTable taken =
        namesakes.stream()
            .filter(saved -> !saved.dropped())
            .findFirst()
            .orElse(namesakes.getFirst());
    if (namesakes.size() > 1) {
      out.println(name + " stands for " + taken.label() + ". --table can name any of these:");
      namesakes.forEach(saved -> out.println("  " + saved.describe()));
    }
    return taken;
  }

  /**
   * Restores what was chosen.
   *
   * @param newName for the one table that was named, or null
   */
  public void into(BackupCrew crew, @Nullable String newName, Progress progress)
      throws SQLException, IOException {
    if (newName != null && (whole || chosen.size() > 1)) {
      throw Problems.of("--as needs --table with one table");
    }
    check(chosen);
    BackupCut cut = manifest == null ? null : manifest.cut();
    try {
      if (whole && manifest != null && cut != null) {
        restoreCluster(crew, manifest, cut, progress);
      } else {
        new RestoreOfTables(crew, folder, progress, out).run(chosen, newName, watermark);
      }
    } finally {
      progress.clear();
      out.flush();
    }
  }

  /** A restore that an earlier run's cut has begun can only end as that one. */
  private void restoreCluster(
      BackupCrew crew, BackupManifest last, BackupCut cut, Progress progress)
      throws SQLException, IOException {
    BackupManifest finished = earlierRun(crew, "restore_finished", last, cut);
    if (finished != null) {
      throw Problems.of(
          "this cluster has finished the restore of an earlier run of the backup, at watermark "
              + finished.watermark(),
          "It cannot take what later runs have added. For that, restore into a new cluster.");
    }
    BackupManifest earlier = earlierRun(crew, "restore_running", last, cut);
    if (earlier == null) {
      new RestoreOfCluster(crew, folder, last, cut, progress, out).run(chosen);
      return;
    }

    out.printf(
        "This cluster began with an earlier run of the backup, and goes on to its watermark %s.%n",
        earlier.watermark());
    List<BackupTable> tables = BackupTable.all(earlier, null);
    tables.parallelStream().forEach(saved -> saved.check(folder));
    new RestoreOfCluster(
            crew, folder, earlier, Objects.requireNonNull(earlier.cut()), progress, out)
        .run(tables);
  }

  /** The run whose cut a procedure names, if that is one of the folder's before its last. */
  private @Nullable BackupManifest earlierRun(
      BackupCrew crew, String procedure, BackupManifest last, BackupCut lastCut)
      throws SQLException, IOException {
    String call = BackupCalls.of(procedure);
    String name =
        crew.ask(open -> BackupCalls.ifKnown(open, call, row -> row.getString(1))).orElse("");
    return name.isEmpty() || name.equals(lastCut.name()) ? null : last.asOf(folder, name);
  }
}
