package winnow.verdict.index;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Disk;
import winnow.base.wire.Envelope;
import winnow.cluster.ledger.Bookmark;

/**
 * A checkpoint, stored in an envelope whose version stands for all of the index's files. It names
 * only bytes that were synced before it was written.
 *
 * @param salt of both logs' first pages
 * @param judged every winner numbered below it is in the key log, and no other
 * @param endPage the key log's length
 * @param indexedPage the runs have every key of the blocks before it
 * @param keysByTable how many keys the log holds, by table id
 * @param source an entry by which the ledger had numbered all rows below {@code judged}
 * @param supersessionPages the length of the {@link SupersessionLog}
 * @param stem of the files' names, unless the cluster's level was too low to record it
 * @param laterKeySalts the key log's other {@link PageSalts}
 * @param laterSupersessionSalts those of the supersession log
 */
record Manifest(
    long hashSeed,
    int fingerprintBits,
    long salt,
    long judged,
    int endPage,
    int indexedPage,
    List<Run.Shape> runs,
    Map<Long, Long> keysByTable,
    Rising.Stored rising,
    Bookmark source,
    int supersessionPages,
    @Nullable String stem,
    Map<Integer, Long> laterKeySalts,
    Map<Integer, Long> laterSupersessionSalts) {
  private static final Envelope<Manifest> FORMAT = new Envelope<>("key-index", 5, Manifest.class);

  static Manifest read(Disk disk, String name) {
    return FORMAT.open(disk.readAll(name));
  }

  /** For an index that goes on from here with another salt. */
  PageSalts keySalts(long next) {
    return new PageSalts(salt, laterKeySalts).from(endPage, next);
  }

  /** As {@link #keySalts}. */
  PageSalts supersessionSalts(long next) {
    return new PageSalts(salt, laterSupersessionSalts).from(supersessionPages, next);
  }

  /** Raises DATA_CORRUPTED unless it was made for these. */
  void check(IndexFiles files, KeySource history, KeyHash hash, int bits) {
    if (hashSeed != hash.seed() || fingerprintBits != bits) {
      throw Damage.in(files.manifest(), "it was made for another hash");
    }
    if (stem != null && !stem.equals(files.stem())) {
      throw Damage.in(files.manifest(), "it was made for another shard, " + stem);
    }
    if (!history.has(source, judged)) {
      throw Damage.in(files.manifest(), "it follows from entries that the ledger has lost");
    }
  }

  void write(Disk disk, String name) {
    disk.replace(name, FORMAT.seal(this));
  }
}
