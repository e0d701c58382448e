package winnow.rows.segment;

import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;

/**
 * The bytes of a segment that its stub has left out, as far as they have been fetched. No call
 * waits: one that meets missing bytes asks for them, and raises {@link #NOT_FETCHED}. The bytes are
 * not checked yet. Safe from any thread.
 */
public interface ColdBytes {
  /** The read can be made again once some bytes have come. It reaches no client. */
  SqlState NOT_FETCHED = new SqlState("57PB1");

  boolean has(long start, long end);

  /** Asks for all that is missing of some ranges at once. They are given as starts and ends. */
  void require(long[] bounds);

  void read(long position, byte[] into, int length);

  /** How much one scan should ask for at once. */
  long aheadBytes();

  /** Forgets bytes that have failed their checksum, and gives the error to raise. */
  WinnowException reject(long start, long end);

  static boolean areAwaited(Throwable failure) {
    return WinnowException.of(failure).state().equals(NOT_FETCHED);
  }
}
