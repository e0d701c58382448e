package winnow.tools.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import winnow.base.bucket.ObjectStore;
import winnow.base.row.SqlState;
import winnow.base.row.Table;
import winnow.base.row.WinnowException;
import winnow.door.backup.BackupCut;
import winnow.door.backup.PartPacker;
import winnow.door.bucket.CheckpointChain;
import winnow.door.bucket.HashedObjects;
import winnow.door.bucket.SavedItem;
import winnow.door.bucket.StoredCheckpoint;
import winnow.tools.backup.BackupManifest.Part;
import winnow.tools.backup.BackupPlan.Span;
import winnow.tools.client.Problems;

/**
 * Shows a bucket's checkpoint as the folder that a backup would have made at its watermark. A part
 * is made from the objects while it is sent, so nothing is kept on this machine's disk.
 */
final class BucketSource implements BackupSource {
  /** A day's, at the usual interval. */
  private static final int MOST_CHECKPOINTS_BACK = 1440;

  private final ObjectStore store;
  private final String url;
  private final List<String> names;
  private final PieceFiles files;
  private final Map<Long, BucketTable> tables = new ConcurrentHashMap<>();
  private final Map<Long, BucketTable> unneeded = new TreeMap<>();
  private final Map<String, Supplier<InputStream>> parts = new ConcurrentHashMap<>();
  private final long number;
  private final BackupManifest manifest;

  /**
   * Reads where every row is.
   *
   * @param store which tries again by itself
   * @param wanted a checkpoint's number, or 0 for the newest
   * @param names of the tables whose rows matter, or none for all that were not dropped
   */
  BucketSource(ObjectStore store, String url, long wanted, List<String> names) {
    this.store = store;
    this.url = url;
    this.names = names;
    files = new PieceFiles(store);
    CheckpointChain chain = new CheckpointChain(store);
    number = wanted > 0 ? wanted : WinnowException.await(chain.newest());
    if (number == 0) {
      throw Problems.of(url + " holds no checkpoint");
    }
    manifest =
        manifestOf(
            WinnowException.await(chain.read(number))
                .orElseThrow(
                    () ->
                        Problems.of(
                            "checkpoint " + number + " of " + url + " is missing or damaged",
                            "--checkpoint can name an earlier one.")));
  }

  long number() {
    return number;
  }

  private BackupManifest manifestOf(StoredCheckpoint checkpoint) {
    BackupCut cut = checkpoint.cut();
    List<SavedItem> items = checkpoint.page().readAll(store);
    List<BackupManifest.Dropped> dropped =
        only(SavedItem.Gone.class, items).stream()
            .map(gone -> new BackupManifest.Dropped(gone.table(), gone.watermark(), gone.closed()))
            .toList();
    Set<Long> living = checkpoint.listed().keySet();
    List<Part> listed = new ArrayList<>();
    for (BucketTable rows : BucketTable.allIn(files, checkpoint, items)) {
      Table table = rows.table();
      if (names.isEmpty() && !living.contains(table.id())) {
        unneeded.put(table.id(), rows);
      } else if (names.isEmpty()
          || names.stream().anyMatch(name -> BackupTable.mayMean(name, table))) {
        tables.put(table.id(), rows);
        rows.spans().forEach(span -> listed.add(partOf(rows, span)));
      }
    }
    List<BackupManifest.Times> times =
        only(SavedItem.StampPages.class, items).stream()
            .map(pages -> new BackupManifest.Times(pages.from(), pages.to(), pages.sha256()))
            .toList();
    return new BackupManifest(
        cut.cluster(), cut, names.isEmpty() ? List.of() : dropped, listed, times);
  }

  private static <T> List<T> only(Class<T> kind, List<SavedItem> items) {
    return items.stream().filter(kind::isInstance).map(kind::cast).toList();
  }

  /** In place of a file's hash it has a mark that stays the same in later checkpoints. */
  private Part partOf(BucketTable rows, Span span) {
    Table table = span.table();
    String mark = url + " " + table.id() + " " + span.from() + " " + span.to() + " " + span.rows();
    Part part =
        new Part(
            table.id(),
            span.from(),
            span.to(),
            table.fields().size(),
            span.rows(),
            span.winners(),
            Hashing.sha256().hashString(mark, UTF_8).toString(),
            rows.isKeysOnly(span.from()));
    parts.put(
        part.file(),
        () ->
            new PartPacker(rows.read(span.from(), span.to()), table.fields(), span.rows())
                .asPart());
    return part;
  }

  @Override
  public BackupManifest manifest() {
    return manifest;
  }

  @Override
  public BackupTable.@Nullable Version1 old() {
    return null;
  }

  @Override
  public @Nullable BackupManifest earlier(BackupManifest last, String cutName) {
    CheckpointChain chain = new CheckpointChain(store);
    for (long older = number - 1; older > 0 && older >= number - MOST_CHECKPOINTS_BACK; older--) {
      StoredCheckpoint found = WinnowException.await(chain.read(older)).orElse(null);
      if (found != null && found.cut().name().equals(cutName)) {
        return manifestOf(found);
      }
    }
    return null;
  }

  @Override
  public InputStream open(String file) {
    return Objects.requireNonNull(parts.get(file)).get();
  }

  @Override
  public byte[] read(BackupManifest.Times times) {
    return WinnowException.await(HashedObjects.TIMES.read(store, times.sha256()));
  }

  @Override
  public void check(List<BackupTable> checked) {
    checked.forEach(saved -> Objects.requireNonNull(tables.get(saved.table().id())).check());
  }

  /** Nothing else rests on a dropped table's objects, so an admin may have deleted them. */
  @Override
  public List<String> checkOthers() {
    List<String> lines = new ArrayList<>();
    for (BucketTable gone : unneeded.values()) {
      try {
        gone.check();
        lines.add(gone.describeAsDropped());
      } catch (WinnowException failure) {
        if (!failure.state().equals(SqlState.BAD_FILE)) {
          throw failure;
        }
        lines.add(
            "%s: dropped since, and cannot be restored: %s"
                .formatted(BackupTable.labelOf(gone.table()), failure.getMessage()));
      }
    }
    return lines;
  }

  @Override
  public void checkTimes(BackupManifest checked) {
    checked.times().forEach(this::read);
  }
}
