package winnow.tools.backup;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Presence;
import winnow.base.row.Table;
import winnow.base.row.WinnowException;
import winnow.base.wire.Envelope;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.catalog.Catalog;
import winnow.cluster.ledger.catalog.ClosedPeriod;
import winnow.cluster.ledger.catalog.UnsavedKeys;
import winnow.door.backup.BackupCut;
import winnow.door.backup.PartChunk;
import winnow.door.backup.SavedStamps;
import winnow.tools.client.DraftFile;
import winnow.tools.client.Problems;

/**
 * What a backup's folder holds. The file {@code contents} is this record in an {@link Envelope}.
 * Each part is a file of {@link PartChunk}s, and stands alone, so any number may be written or read
 * at once and in any order. Parts are only ever added.
 *
 * @param cluster the id of the cluster whose sequence numbers these are
 * @param cut of the last run that finished
 * @param dropped tables of earlier cuts, since a drop may be why the backup is needed
 * @param parts also those above the cut's watermark, which an interrupted run has left
 * @param times in order, up to the cut's
 */
public record BackupManifest(
    long cluster,
    @Nullable BackupCut cut,
    List<BackupManifest.Dropped> dropped,
    List<BackupManifest.Part> parts,
    List<BackupManifest.Times> times) {
  private static final String FILE = "contents";
  private static final String EARLIER_CUT = "cut-";
  private static final Envelope<BackupManifest> FORMAT =
      new Envelope<>("backup", 3, BackupManifest.class);

  /** A table as it was at the last watermark at which it was saved. */
  public record Dropped(Table table, long watermark, @Nullable ClosedPeriod closed) {}

  /**
   * All of a table's rows numbered in {@code [from, to)}, with its first {@code columns}.
   *
   * @param keysOnly whether they had expired, so that all columns but the key are NULL
   */
  public record Part(
      long table,
      long from,
      long to,
      int columns,
      long rows,
      long winners,
      String sha256,
      boolean keysOnly) {
    String file() {
      return file(table, from, to);
    }

    static String file(long table, long from, long to) {
      return table + "-" + from + "-" + to + ".part";
    }
  }

  /** A file of {@link SavedStamps}, with the pages {@code [from, to)} of the timeline. */
  public record Times(long from, long to, String sha256) {
    String file() {
      return "times-" + from + "-" + to;
    }
  }

  public static @Nullable BackupManifest read(Path folder) throws IOException {
    Path file = folder.resolve(FILE);
    return Presence.exists(file) ? FORMAT.open(Files.readAllBytes(file)) : null;
  }

  void write(Path folder) throws IOException {
    try (DraftFile draft = new DraftFile(folder.resolve(FILE))) {
      Files.write(draft.path(), FORMAT.seal(this));
      draft.publish();
    }
  }

  /** Keeps the cut beyond the next run, for a restore of it that has yet to end. */
  void keepCut(Path folder) throws IOException {
    if (cut != null) {
      try (DraftFile draft = new DraftFile(folder.resolve(EARLIER_CUT + cut.name()))) {
        Files.write(draft.path(), BackupCut.FORMAT.seal(cut));
        draft.publish();
      }
    }
  }

  /** The tables of an earlier run as it saved them, or null unless its cut was kept. */
  @Nullable BackupManifest asOf(Path folder, String cutName) throws IOException {
    Path file = folder.resolve(EARLIER_CUT + cutName);
    if (!Presence.exists(file)) {
      return null;
    }
    BackupCut earlier = BackupCut.FORMAT.open(Files.readAllBytes(file));
    List<Times> itsTimes = times.stream().filter(some -> some.to <= earlier.stampPages()).toList();
    return new BackupManifest(cluster, earlier, List.of(), parts, itsTimes);
  }

  static void checkEarlierCuts(Path folder) throws IOException {
    try (var files = Files.newDirectoryStream(folder, EARLIER_CUT + "*[0-9a-f]")) {
      for (Path file : files) {
        try {
          BackupCut.FORMAT.open(Files.readAllBytes(file));
        } catch (WinnowException damaged) {
          throw Problems.of(
              file + " is damaged", "Delete it, unless a restore of that run has yet to end.");
        }
      }
    }
  }

  long watermark() {
    return cut == null ? 0 : cut.watermark();
  }

  UnsavedKeys unsavedOf(Table table) {
    return UnsavedKeys.of(cut == null ? Map.of() : cut.properties(), table.id());
  }

  BackupManifest withParts(List<Part> others) {
    return new BackupManifest(cluster, cut, dropped, others, times);
  }

  /** This backup once every row below a later cut's watermark is in its parts. */
  BackupManifest finished(BackupCut later, List<Times> allTimes) {
    List<Dropped> gone = new ArrayList<>(dropped);
    Catalog earlier = cut == null ? LedgerState.EMPTY.catalog() : cut.catalog();
    for (Table table : earlier.tables().values()) {
      if (later.tables().stream().noneMatch(living -> living.id() == table.id())) {
        gone.add(new Dropped(table, watermark(), earlier.closedOf(table.id())));
      }
    }
    return new BackupManifest(cluster, later, gone, parts, allTimes);
  }

  /** A table's parts below a watermark, in order. */
  List<Part> partsOf(Table table, long watermark) {
    return parts.stream()
        .filter(part -> part.table == table.id() && part.to <= watermark)
        .sorted(Comparator.comparingLong(Part::from))
        .toList();
  }

  void checkTimes(Path folder) {
    times.forEach(some -> check(folder.resolve(some.file()), some.sha256, "a part of the times"));
  }

  /** Reads a file, and fails unless it is as it was written. */
  static void check(Path file, String sha256, String content) {
    try {
      if (!Presence.exists(file)
          || !MoreFiles.asByteSource(file).hash(Hashing.sha256()).toString().equals(sha256)) {
        throw Problems.of(file + ", " + content + ", is missing or damaged");
      }
    } catch (IOException unreadable) {
      throw new UncheckedIOException(unreadable);
    }
  }
}
