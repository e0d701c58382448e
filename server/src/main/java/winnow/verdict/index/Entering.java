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
  private int firstPage;
  private long entriesSum;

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

  /**
   * Makes the entries of the log's records from a page on, which no checkpointed run has, and
   * checks them against a second reading.
   */
  static void again(
      int page, KeyCursor record, KeyHash hash, int bits, Runs runs, Runnable makeRoom) {
    long left = 0;
    for (record.load(page, RunEntry.MAX_PAGE); record.next(); ) {
      left += runs.memtable().add(entry(record, record.identityHash(hash), bits));
      runs.entered(record.page());
      makeRoom.run();
    }
    for (record.load(page, RunEntry.MAX_PAGE); record.next(); ) {
      left -= Memtable.summand(entry(record, record.identityHash(hash), bits));
    }
    if (left != 0) {
      throw Damage.inMemory("reading of its log");
    }
  }

  private static long entry(KeyCursor record, long identityHash, int bits) {
    return RunEntry.of(RunEntry.fingerprintOfHash(identityHash, bits), record.page());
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
    firstPage = done == 0 ? pages[0] : firstPage;
    entriesSum += memtable.set(slots, entries, taken);
    runs.entered(pages[taken - 1]);
    done += taken;
  }

  /**
   * Reads back all that it has entered, which is under checksums by now. The records must add up to
   * the winners' share of the sums that the batch came with, and the entries must lead to them.
   */
  void check(KeyCursor record, KeyHash hash) {
    if (count == 0) {
      return;
    }
    int keysLeft = 0;
    for (int i = 0; i < count; i++) {
      keysLeft += batch.terms[winners[i]];
    }
    long entriesLeft = entriesSum;
    long firstSeq = batch.seq(batch.pieceOf(winners[0], 0), winners[0]);
    for (record.load(firstPage, RunEntry.MAX_PAGE); record.next(); ) {
      if (record.seq() >= firstSeq) {
        long identity = record.identityHash(hash);
        boolean versioned = VersionedKeys.is(record.key, 0, record.keyLength);
        keysLeft -= record.term(versioned ? record.baseHash(hash) : identity);
        entriesLeft -= Memtable.summand(entry(record, identity, fingerprintBits));
      }
    }
    if (keysLeft != 0 || entriesLeft != 0) {
      throw Damage.inMemory("batch of new keys");
    }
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
