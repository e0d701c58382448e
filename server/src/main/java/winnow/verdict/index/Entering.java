package winnow.verdict.index;

/** Puts a batch's winners into the key log and the memtable, a few hundred under each lock. */
final class Entering {
  private static final int STEP_ROWS = 512;

  private final KeyBatch batch;
  private final int[] winners;
  private final int count;
  private final int fingerprintBits;
  private final int[] rows;
  private final int[] slots;
  private final int[] pages;
  private final long[] entries;
  private int done;
  private int piece;

  Entering(KeyBatch batch, Rulings rulings, int fingerprintBits) {
    this.batch = batch;
    this.winners = rulings.winners;
    this.count = rulings.count;
    this.fingerprintBits = fingerprintBits;
    int most = Math.min(STEP_ROWS, count);
    rows = new int[most];
    slots = new int[most];
    pages = new int[most];
    entries = new long[most];
  }

  boolean isDone() {
    return done == count;
  }

  /** Enters one or more. It stops short when the memtable is full. */
  void step(Runs runs, KeyLog log) {
    Memtable memtable = runs.memtable();
    int taken = takeSlots(memtable);
    for (int from = 0, to = 0; from < taken; from = to) {
      piece = batch.pieceOf(rows[from], piece);
      for (int end = batch.firstRows[piece + 1]; to < taken && rows[to] < end; ) {
        to++;
      }
      log.append(batch, batch.pieces.get(piece), rows, from, to, pages);
    }
    for (int i = 0; i < taken; i++) {
      entries[i] = RunEntry.of(entries[i], pages[i]);
    }
    memtable.set(slots, entries, taken);
    runs.entered(pages[taken - 1]);
    done += taken;
  }

  /** Leaves the fingerprints in {@code entries}. */
  private int takeSlots(Memtable memtable) {
    int taken = 0;
    for (int most = Math.min(STEP_ROWS, count - done);
        taken < most && !memtable.isFull();
        taken++) {
      int row = winners[done + taken];
      rows[taken] = row;
      entries[taken] = RunEntry.fingerprintOfHash(batch.hashes[row], fingerprintBits);
      slots[taken] = memtable.take(entries[taken]);
    }
    return taken;
  }
}
