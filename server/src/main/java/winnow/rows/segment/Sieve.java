package winnow.rows.segment;

import java.util.List;
import winnow.base.row.Batch;

/** Finds the rows of one extent that meet some conditions, and reads them. Safe from any thread. */
public interface Sieve {
  /** The conditions are on columns that the rows have. */
  static Sieve of(Rows rows, List<Condition> conditions) {
    return rows instanceof Segment segment
        ? new SegmentSieve(segment, conditions)
        : new PlainSieve(rows, conditions);
  }

  /** One that uses no summaries, and so costs nothing to prepare. */
  static Sieve plain(Rows rows, List<Condition> conditions) {
    return new PlainSieve(rows, conditions);
  }

  /** False if the summaries show that no row of the window that starts here passes. */
  boolean mayPass(int window);

  /** Those of the rows that meet every condition. They lie in one window. */
  Selection select(Selection rows);

  Batch read(int[] columns, Selection rows, Supply supply);
}
