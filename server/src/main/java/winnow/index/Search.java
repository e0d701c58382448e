package winnow.index;

import java.util.List;
import winnow.row.BytesColumn;

/** Finds a key's record in the key log, and stays on it. Guarded by its index's lock. */
final class Search {
  private final Runs runs;
  private final KeyLog.Cursor at;
  private final Pages nominated = new Pages();

  Search(Runs runs, KeyLog log) {
    this.runs = runs;
    this.at = log.new Cursor();
  }

  /** The record that the last successful call found. */
  Winner winner() {
    return new Winner(at.seq(), at.extent, at.offset);
  }

  long winnerSeq() {
    return at.seq();
  }

  /**
   * After a successful call, tries the same record and the next. So a hot key costs no read, and a
   * replay reads the log in order and the runs hardly at all.
   */
  boolean follow(long table, BytesColumn keys, int row) {
    int from = keys.offsets()[row];
    int to = keys.offsets()[row + 1];
    return at.isOn(table, keys.data(), from, to)
        || (at.next() && at.isOn(table, keys.data(), from, to));
  }

  /** Tries the runs oldest first, since those hold the most keys. */
  boolean find(long fingerprint, long table, BytesColumn keys, int row) {
    nominated.clear();
    runs.nominateRecent(fingerprint, nominated);
    List<Run> older = runs.list();
    for (int next = 0; !confirm(table, keys, row); next++) {
      if (next == older.size()) {
        return false;
      }
      nominated.clear();
      older.get(next).nominate(fingerprint, nominated);
    }
    return true;
  }

  /** A fingerprint only nominates blocks: the table and the full key bytes decide. */
  private boolean confirm(long table, BytesColumn keys, int row) {
    for (int i = 0; i < nominated.count(); i++) {
      at.load(nominated.get(i));
      if (at.find(table, keys.data(), keys.offsets()[row], keys.offsets()[row + 1])) {
        return true;
      }
    }
    return false;
  }
}
