package winnow.door.lake;

import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.jspecify.annotations.Nullable;
import winnow.base.bucket.BucketKeys;
import winnow.base.bucket.BucketProbe;
import winnow.base.bucket.ObjectStore;
import winnow.base.bucket.S3Bucket;
import winnow.base.row.Table;
import winnow.cluster.ledger.CatalogCommand;
import winnow.cluster.ledger.Restoration;
import winnow.cluster.ledger.Storage;
import winnow.cluster.ledger.StoredSink;
import winnow.door.bucket.SecretKeeper;
import winnow.door.sink.SinkNode;
import winnow.door.sink.SinkOutlet;
import winnow.door.sink.SinkRows;
import winnow.query.exec.memory.Reservation;

/**
 * Appends a sink's rows to an Iceberg table, as one snapshot for each commit. The position is a
 * property in the same file of metadata. A writer takes over by writing the next such file, whose
 * number any earlier writer would need for its own commit.
 */
public final class LakeOutlet implements SinkOutlet {
  private static final String POSITION = "winnow.position";
  private static final String WRITER = "winnow.writer";
  private static final String WATERMARK = "winnow.watermark";

  /** The sequence number of the last snapshot that a sink has appended. */
  private static final String APPENDED = "winnow.appended";

  private static final int FORMAT_VERSION = 2;

  /** Manifests are read and merged in memory. */
  private static final String MANIFEST_BYTES = "1048576";

  private static final long SNAPSHOT_ROWS = 1 << 24;
  private static final int HEAP_PER_GROUP = 256;

  private final SinkNode node;
  private final long table;
  private final StoredSink.Lake target;
  private final ObjectStore bucket;
  private final BucketFiles files;
  private final LakeVersions versions;
  private @Nullable TableMetadata published;
  private @Nullable Staged staged;

  private record Staged(LakeSchema schema, List<DataFile> files) {}

  public LakeOutlet(SinkNode node, long table, StoredSink.Lake target, ObjectStore bucket) {
    this.node = node;
    this.table = table;
    this.target = target;
    this.bucket = bucket;
    files = new BucketFiles(bucket, target.address().url());
    versions = new LakeVersions(bucket, files.url());
  }

  public static SinkOutlet open(
      SinkNode node, SecretKeeper secrets, StoredSink.Settings settings, StoredSink.Lake target) {
    Storage.Keys kept = settings.passwords().get(StoredSink.Lake.KEYS);
    BucketKeys keys =
        kept == null ? BucketKeys.in(System.getenv()) : BucketKeys.split(secrets.unseal(kept));
    return new LakeOutlet(node, settings.table(), target, new S3Bucket(target.address(), keys));
  }

  @Override
  public Pace pace() {
    long rows =
        Math.min(
            SNAPSHOT_ROWS, DataFileWriter.mostRows(groupBytes(), today().columnsInUse().length));
    return new Pace(target.everyMillis(), rows, rows, false);
  }

  @Override
  public @Nullable Mark takeOver() throws IOException {
    TableMetadata found = versions.newest().orElseGet(this::newTable);
    if (!found.properties().containsKey(WRITER) || !found.location().equals(files.url())) {
      throw new Impasse(files.url() + " holds a table that no sink has made there");
    }
    if (hasBeenRolledBack(found)) {
      throw new Impasse(
          "its target has been rolled back, and lacks rows below its position. Make the last"
              + " snapshot that the sink wrote current again, or use a new URL");
    }
    Map<String, String> claim = Map.of(WRITER, UUID.randomUUID().toString());
    published =
        versions.publish(found, base -> TableMetadata.buildFrom(base).setProperties(claim).build());
    return stored();
  }

  /** Another engine may add snapshots after the last append, and then let that one expire. */
  private static boolean hasBeenRolledBack(TableMetadata table) {
    long appended = table.propertyAsLong(APPENDED, 0);
    Snapshot oldest = table.currentSnapshot();
    while (oldest != null && oldest.sequenceNumber() > appended && oldest.parentId() != null) {
      oldest = table.snapshot(oldest.parentId());
      if (oldest == null) {
        return table.snapshots().stream().anyMatch(one -> one.sequenceNumber() == appended);
      }
    }
    return appended > 0 && (oldest == null || oldest.sequenceNumber() != appended);
  }

  private TableMetadata newTable() {
    BucketProbe.run(bucket);
    Schema schema = todaysSchema();
    return TableMetadata.buildFromEmpty(FORMAT_VERSION)
        .assignUUID()
        .setLocation(files.url())
        .setCurrentSchema(schema, schema.highestFieldId())
        .setDefaultPartitionSpec(PartitionSpec.unpartitioned())
        .setDefaultSortOrder(SortOrder.unsorted())
        .setProperties(
            Map.of(WRITER, "", TableProperties.MANIFEST_TARGET_SIZE_BYTES, MANIFEST_BYTES))
        .discardChanges()
        .build();
  }

  private Schema todaysSchema() {
    return LakeSchema.of(today()).iceberg();
  }

  private Table today() {
    return CatalogCommand.find(node.ledger().state(), table);
  }

  private TableMetadata current() {
    return Objects.requireNonNull(published);
  }

  private @Nullable Mark stored() {
    String text = current().properties().get(POSITION);
    return text == null ? null : Mark.parse(text);
  }

  @Override
  public String targetId() throws IOException {
    if (!versions.stands()) {
      throw new IOException("the metadata of " + files.url() + " has been deleted");
    }
    return current().uuid();
  }

  @Override
  public Room reserveFor(Table shape) {
    Reservation memory = node.reserve();
    try {
      memory.require(
          DataFileWriter.heldBytes(groupBytes(), shape.columnsInUse().length), "a sink's files");
    } catch (RuntimeException refusal) {
      memory.close();
      throw refusal;
    }
    return memory::close;
  }

  private long groupBytes() {
    return Math.clamp(node.host().memoryBytes() / HEAP_PER_GROUP, 1 << 19, 16 << 20);
  }

  @Override
  public void stage(SinkRows rows) throws IOException {
    LakeSchema schema = LakeSchema.of(rows.table());
    staged =
        new Staged(schema, new DataFileWriter(files, schema, groupBytes()).write(rows.batches()));
  }

  @Override
  public void commit(Mark mark) throws IOException {
    if (mark.equals(stored())) {
      versions.writeHint();
      return;
    }
    Schema schema = staged == null ? todaysSchema() : staged.schema.iceberg();
    requireContinuable(mark, schema);
    published = versions.publish(current(), base -> committed(base, schema, mark));
    staged = null;
  }

  private TableMetadata committed(TableMetadata base, Schema schema, Mark mark) {
    TableMetadata next =
        TableMetadata.buildFrom(base)
            .setCurrentSchema(schema, Math.max(base.lastColumnId(), schema.highestFieldId()))
            .setProperties(Map.of(POSITION, mark.text()))
            .build();
    return staged == null ? next : trimmed(appended(next, staged.files, mark.seq()));
  }

  /**
   * Whatever start a new sink was given, the table must hold no row twice, or in a wrong column.
   */
  private void requireContinuable(Mark mark, Schema schema) {
    Mark old = stored();
    if (old == null || current().currentSnapshot() == null) {
      return;
    }
    if (Restoration.gapAround(node.ledger().state().catalog(), old.seq()) != null) {
      throw new Impasse(
          "its target may have rows that the restored backup lacks, and would get their resends"
              + " too. Give it a new URL");
    }
    if (mark.seq() < old.seq()) {
      throw new Impasse(
          "its target has the rows below %d already. Give it %sa new URL"
              .formatted(old.seq(), old.isOfTableOf(mark) ? "a later start, or " : ""));
    }
    if (!old.isOfTableOf(mark) && !hasColumnsOf(schema)) {
      throw new Impasse(
          "its target has the columns of another table, or has had more. Give it a new URL");
    }
  }

  /** Old files keep a dropped column's values, so no column that is yet to come may get its id. */
  private boolean hasColumnsOf(Schema schema) {
    return current().schema().sameSchema(schema)
        && current().lastColumnId() <= today().fields().size();
  }

  /** Writes the manifests of a new snapshot. */
  private TableMetadata appended(TableMetadata base, List<DataFile> added, long watermark) {
    var draft =
        new StaticTableOperations(base, files, null) {
          private TableMetadata latest = base;

          @Override
          public TableMetadata current() {
            return latest;
          }

          @Override
          public TableMetadata refresh() {
            return latest;
          }

          @Override
          public void commit(TableMetadata replaced, TableMetadata next) {
            latest = next;
          }

          @Override
          public String metadataFileLocation(String name) {
            return files.url() + "/metadata/" + name;
          }
        };
    AppendFiles append = new BaseTable(draft, files.url(), _ -> {}).newAppend();
    added.forEach(append::appendFile);
    append.set(WATERMARK, Long.toString(watermark)).commit();
    String number = Long.toString(draft.current().currentSnapshot().sequenceNumber());
    return TableMetadata.buildFrom(draft.current()).setProperties(Map.of(APPENDED, number)).build();
  }

  /**
   * Without the oldest snapshots, unless someone has named them. Later ones have all their rows.
   */
  private TableMetadata trimmed(TableMetadata all) {
    List<Long> old =
        all.snapshots().stream()
            .sorted(Comparator.comparingLong(Snapshot::sequenceNumber).reversed())
            .skip(target.keptSnapshots())
            .map(Snapshot::snapshotId)
            .filter(id -> all.refs().values().stream().noneMatch(ref -> ref.snapshotId() == id))
            .toList();
    return TableMetadata.buildFrom(all).removeSnapshots(old).build();
  }

  @Override
  public void close() {
    bucket.close();
  }
}
