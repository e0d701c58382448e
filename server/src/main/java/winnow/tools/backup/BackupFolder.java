package winnow.tools.backup;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Presence;
import winnow.base.row.Table;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.catalog.Catalog;
import winnow.door.backup.BackupCut;
import winnow.tools.backup.BackupManifest.Part;
import winnow.tools.client.DraftFile;
import winnow.tools.client.Problems;

/**
 * Decides what a run may keep of the runs before it: only what is undamaged, and of the history
 * that the cluster has now. Until a run ends, the file {@code begun} holds its cut, which says
 * whose history its parts are.
 */
final class BackupFolder {
  private static final String BEGUN = "begun";

  private final Path folder;
  private final ClusterHistory history;

  BackupFolder(Path folder, ClusterHistory history) {
    this.folder = folder;
    this.history = history;
  }

  /** Returns what the run adds to. */
  BackupManifest begin(BackupCut cut) throws SQLException, IOException {
    BackupTable.Version1 old = BackupTable.readOld(folder);
    BackupManifest earlier = BackupManifest.read(folder);
    boolean first = earlier == null;
    if (earlier == null) {
      if (hasParts()) {
        throw Problems.of(
            folder + " has parts of a backup, but its file \"contents\" is missing",
            "Put that file back, or use a new folder.");
      }
      long cluster = old == null ? cut.cluster() : old.cluster();
      earlier = new BackupManifest(cluster, null, List.of(), List.of(), List.of());
    }
    if (earlier.cluster() != cut.cluster()) {
      throw Problems.of(folder + " holds a backup of another cluster", "Use a new folder.");
    }
    if (earlier.cut() != null) {
      requireHistory(earlier.cut(), cut);
    }
    BackupCut begun = begun();
    long resumable = begun != null && history.leads(begun, cut) ? begun.watermark() : 0;
    long end = Math.max(earlier.watermark(), resumable);
    earlier = without(earlier.parts().stream().filter(part -> part.to() > end).toList(), earlier);
    requireUndamaged(earlier.finished(cut, earlier.times()), old);
    try (var drafts =
        Files.newDirectoryStream(folder, "{contents,begun,cut-*,times-*,*-*-*.part}*.tmp")) {
      for (Path ofKilledRun : drafts) {
        Files.delete(ofKilledRun);
      }
    }
    try (DraftFile draft = new DraftFile(folder.resolve(BEGUN))) {
      Files.write(draft.path(), BackupCut.FORMAT.seal(cut));
      draft.publish();
    }
    if (first) {
      // Before any part, so that parts without it always mean that it was lost.
      earlier.write(folder);
    }
    return earlier;
  }

  private boolean hasParts() throws IOException {
    try (var parts = Files.newDirectoryStream(folder, "*-*-*.part")) {
      return parts.iterator().hasNext();
    }
  }

  void requireHistory(BackupCut saved, BackupCut now) throws SQLException, IOException {
    if (!history.leads(saved, now)) {
      throw Problems.of(
          "%s has a history up to watermark %s that this cluster does not have"
              .formatted(folder, saved.watermark()),
          "The cluster went back to an earlier state, or has lost the times of that run. Keep this"
              + " folder, which may have rows that the cluster lost, and use a new one.");
    }
  }

  void finish(BackupManifest whole) throws IOException {
    BackupManifest replaced = BackupManifest.read(folder);
    if (replaced != null) {
      replaced.keepCut(folder);
    }
    whole.write(folder);
    Files.delete(folder.resolve(BEGUN));
  }

  private @Nullable BackupCut begun() throws IOException {
    Path file = folder.resolve(BEGUN);
    try {
      return Presence.exists(file) ? BackupCut.FORMAT.open(Files.readAllBytes(file)) : null;
    } catch (WinnowException damaged) {
      return null;
    }
  }

  /**
   * Drops the expired rows that an unfinished run saved beyond a gap whose keys are spent. Without
   * those keys, a restore of their table would let losers win. Returns whether there were any.
   */
  boolean dropStrandedParts(BackupManifest all, Catalog now) throws IOException {
    List<Part> stranded = new ArrayList<>();
    for (Table table : now.tables().values()) {
      long spent = now.objects().lifetimeOf(table.id()).spent().seq();
      if (spent <= all.watermark()) {
        continue;
      }
      long unbroken = all.watermark();
      for (Part part : all.partsOf(table, Long.MAX_VALUE)) {
        if (part.from() <= unbroken) {
          unbroken = Math.max(unbroken, part.to());
        } else if (part.from() < spent && !part.keysOnly()) {
          stranded.add(part);
        }
      }
    }
    without(stranded, all);
    return !stranded.isEmpty();
  }

  private BackupManifest without(List<Part> unwanted, BackupManifest all) throws IOException {
    if (unwanted.isEmpty()) {
      return all;
    }
    Set<Part> gone = Set.copyOf(unwanted);
    BackupManifest rest =
        all.withParts(all.parts().stream().filter(part -> !gone.contains(part)).toList());
    rest.write(folder);
    for (Part part : unwanted) {
      Files.deleteIfExists(folder.resolve(part.file()));
    }
    return rest;
  }

  /** Reads all that a restore would. */
  private void requireUndamaged(BackupManifest manifest, BackupTable.@Nullable Version1 old) {
    try {
      BackupTable.all(manifest, old).parallelStream().forEach(saved -> saved.check(folder));
      manifest.checkTimes(folder);
    } catch (WinnowException damaged) {
      throw Problems.of(damaged.getMessage(), "Start a backup in a new folder.");
    }
  }
}
