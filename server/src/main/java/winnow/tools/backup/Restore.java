package winnow.tools.backup;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import winnow.base.bucket.ObjectStore;
import winnow.door.backup.BackupCut;
import winnow.tools.client.Problems;
import winnow.tools.client.Progress;

/** Chooses and checks what to restore from a backup's folder or a bucket, and the way to do it. */
public final class Restore {
  private final BackupSource source;
  private final PrintWriter out;
  private final @Nullable BackupManifest manifest;
  private final List<BackupTable> all;
  private final List<BackupTable> chosen;
  private final boolean whole;
  private final long watermark;

  /** Takes the named tables, dropped ones too; with no names, all that the last backup found. */
  public Restore(Path folder, List<String> names, PrintWriter out) throws IOException {
    this(FolderSource.of(folder), names, out);
  }

  /**
   * The same from a bucket.
   *
   * @param checkpoint its number, or 0 for the newest
   */
  public static Restore fromBucket(
      ObjectStore store, String url, long checkpoint, List<String> names, PrintWriter out) {
    BucketSource source = new BucketSource(store, url, checkpoint, names);
    out.println("Taking checkpoint " + source.number() + " of " + url + ".");
    out.flush();
    return new Restore(source, names, out);
  }

  private Restore(BackupSource source, List<String> names, PrintWriter out) {
    this.source = source;
    this.out = out;
    manifest = source.manifest();
    BackupTable.Version1 old = source.old();
    watermark =
        manifest != null && manifest.cut() != null
            ? manifest.watermark()
            : Objects.requireNonNull(old).watermark();
    all = BackupTable.all(manifest, old);
    whole = names.isEmpty();
    chosen =
        whole
            ? all.stream().filter(saved -> !saved.dropped()).toList()
            : names.stream().map(this::named).distinct().toList();
  }

  /**
   * Checks the named tables, or all in the backup, and lists them as {@code --table} takes them.
   */
  public void check() throws IOException {
    List<String> others = whole ? source.checkOthers() : List.of();
    List<BackupTable> tables = whole ? all : chosen;
    check(tables);
    tables.forEach(saved -> out.println("  " + saved.describe()));
    others.forEach(line -> out.println("  " + line));
    out.flush();
  }

  private void check(List<BackupTable> tables) {
    source.check(tables);
    if (whole && manifest != null) {
      source.checkTimes(manifest);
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
        new RestoreOfTables(crew, source, progress, out).run(chosen, newName, watermark);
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
      new RestoreOfCluster(crew, source, last, cut, progress, out).run(chosen);
      return;
    }

    out.printf(
        "This cluster began with an earlier run of the backup, and goes on to its watermark %s.%n",
        earlier.watermark());
    List<BackupTable> tables = BackupTable.all(earlier, null);
    source.check(tables);
    new RestoreOfCluster(
            crew, source, earlier, Objects.requireNonNull(earlier.cut()), progress, out)
        .run(tables);
  }

  /** The run whose cut a procedure names, if that is one of those before its last. */
  private @Nullable BackupManifest earlierRun(
      BackupCrew crew, String procedure, BackupManifest last, BackupCut lastCut)
      throws SQLException, IOException {
    String call = BackupCalls.of(procedure);
    String name = crew.ask(open -> BackupCalls.answer(open, call, row -> row.getString(1)));
    return name.isEmpty() || name.equals(lastCut.name()) ? null : source.earlier(last, name);
  }
}
