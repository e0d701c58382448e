package winnow.index;

import java.util.List;
import java.util.Map;
import winnow.host.Disk;
import winnow.wire.Envelope;

/**
 * A checkpoint, stored in an envelope whose version stands for all of the index's files. It names
 * only bytes that were synced before it was written.
 *
 * @param salt of the key log
 * @param judged every winner numbered below it is in the key log, and no other
 * @param endPage the key log's length
 * @param indexedPage the runs have every key of the blocks before it
 * @param keysByTable how many keys the log holds, by table id
 */
record Manifest(
    long hashSeed,
    int fingerprintBits,
    long salt,
    long judged,
    int endPage,
    int indexedPage,
    List<Run.Shape> runs,
    Map<Long, Long> keysByTable) {
  private static final Envelope<Manifest> FORMAT = new Envelope<>("key-index", 1, Manifest.class);

  static Manifest read(Disk disk, String name) {
    return FORMAT.open(disk.readAll(name));
  }

  void write(Disk disk, String name) {
    disk.replace(name, FORMAT.seal(this));
  }
}
