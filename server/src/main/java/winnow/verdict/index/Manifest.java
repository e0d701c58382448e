package winnow.verdict.index;

import java.util.List;
import java.util.Map;
import winnow.base.host.Disk;
import winnow.base.wire.Envelope;
import winnow.cluster.ledger.Bookmark;

/**
 * A checkpoint, stored in an envelope whose version stands for all of the index's files. It names
 * only bytes that were synced before it was written.
 *
 * @param salt of the key log
 * @param judged every winner numbered below it is in the key log, and no other
 * @param endPage the key log's length
 * @param indexedPage the runs have every key of the blocks before it
 * @param keysByTable how many keys the log holds, by table id
 * @param source an entry by which the ledger had numbered all rows below {@code judged}
 * @param supersessionPages the length of the {@link SupersessionLog}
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
    int supersessionPages) {
  private static final Envelope<Manifest> FORMAT = new Envelope<>("key-index", 5, Manifest.class);

  static Manifest read(Disk disk, String name) {
    return FORMAT.open(disk.readAll(name));
  }

  void write(Disk disk, String name) {
    disk.replace(name, FORMAT.seal(this));
  }
}
