package winnow.verdict.index;

import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import winnow.base.host.Disk;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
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
    Bookmark source) {
  private static final String NAME = "key-index";
  private static final Envelope<Manifest> FORMAT = new Envelope<>(NAME, 4, Manifest.class);
  private static final Envelope<Version3> FORMAT_3 = new Envelope<>(NAME, 3, Version3.class);
  private static final Envelope<Version2> FORMAT_2 = new Envelope<>(NAME, 2, Version2.class);
  private static final Envelope<Version1> FORMAT_1 = new Envelope<>(NAME, 1, Version1.class);

  /** It has no bookmark. */
  record Version3(
      long hashSeed,
      int fingerprintBits,
      long salt,
      long judged,
      int endPage,
      int indexedPage,
      List<Run.Shape> runs,
      Map<Long, Long> keysByTable,
      Rising.Stored rising) {
    Manifest upgrade() {
      return new Manifest(
          hashSeed,
          fingerprintBits,
          salt,
          judged,
          endPage,
          indexedPage,
          runs,
          keysByTable,
          rising,
          Bookmark.NONE);
    }
  }

  /** It has no maxima. */
  record Version2(
      long hashSeed,
      int fingerprintBits,
      long salt,
      long judged,
      int endPage,
      int indexedPage,
      List<Run.Shape> runs,
      Map<Long, Long> keysByTable) {
    Version3 upgrade() {
      return new Version3(
          hashSeed,
          fingerprintBits,
          salt,
          judged,
          endPage,
          indexedPage,
          runs,
          keysByTable,
          Rising.Stored.NONE);
    }
  }

  /** Its runs have no sieves, and are otherwise the same. */
  record Version1(
      long hashSeed,
      int fingerprintBits,
      long salt,
      long judged,
      int endPage,
      int indexedPage,
      List<Shape1> runs,
      Map<Long, Long> keysByTable) {
    Version2 upgrade() {
      List<Run.Shape> shapes = runs.stream().map(Shape1::upgrade).toList();
      return new Version2(
          hashSeed, fingerprintBits, salt, judged, endPage, indexedPage, shapes, keysByTable);
    }
  }

  /** A run in {@link Version1}. */
  record Shape1(int id, long salt, long entries, long homes, long blocks) {
    Run.Shape upgrade() {
      return Run.Shape.fromWire(new Run.Shape.Wide(id, salt, entries, homes, blocks, 0));
    }
  }

  static Manifest read(Disk disk, String name) {
    byte[] bytes = disk.readAll(name);
    Supplier<Version2> second = () -> openOr(FORMAT_2, bytes, () -> FORMAT_1.open(bytes).upgrade());
    Supplier<Version3> third = () -> openOr(FORMAT_3, bytes, () -> second.get().upgrade());
    return openOr(FORMAT, bytes, () -> third.get().upgrade());
  }

  private static <T> T openOr(Envelope<T> format, byte[] bytes, Supplier<T> older) {
    try {
      return format.open(bytes);
    } catch (WinnowException refusal) {
      if (!refusal.state().equals(SqlState.NOT_SUPPORTED)) {
        throw refusal;
      }
      return older.get();
    }
  }

  void write(Disk disk, String name) {
    disk.replace(name, FORMAT.seal(this));
  }
}
