package winnow.cluster.ledger;

import org.jspecify.annotations.Nullable;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.base.wire.Codec;

/** The limit on a ledger entry, and what the rows that an entry numbers take of it. */
public final class EntrySize {
  public static final int MAX_BYTES = 4 << 20;

  /** The most that one {@link OrderCommand.Length} takes. */
  public static final int LENGTH_BYTES = 20;

  /** For all lengths and atomic writes of an entry. The rest is for its other fields. */
  public static final int NUMBERING_BYTES = MAX_BYTES - (1 << 10);

  /** For all atomic writes of an entry, so that it always has room for other writers' rows. */
  public static final int ATOMIC_WRITES_BYTES = NUMBERING_BYTES - 1024 * LENGTH_BYTES;

  private EntrySize() {}

  /** The most that a {@link OrderCommand.AtomicWrite} takes. */
  public static long ofAtomicWrite(int lengths, @Nullable CatalogCommit changes) {
    return (lengths + 1L) * LENGTH_BYTES
        + (changes == null ? 0 : Codec.encode(Command.class, changes).length);
  }

  public static long of(OrderCommand.AtomicWrite atomicWrite) {
    Remainder remainder = atomicWrite.remainder();
    return ofAtomicWrite(atomicWrite.lengths().size(), atomicWrite.changes())
        + (remainder == null ? 0 : Codec.encode(Remainder.class, remainder).length);
  }

  /** Refuses a transaction with rows in this many tables if no entry could number it. */
  public static void requireAtomicWriteFits(int tables, @Nullable CatalogCommit changes) {
    long bytes = ofAtomicWrite(tables, changes);
    if (bytes > ATOMIC_WRITES_BYTES) {
      throw new WinnowException(
          SqlState.LIMIT_EXCEEDED,
          "the transaction's changes take " + bytes + " bytes, and may take " + ATOMIC_WRITES_BYTES,
          "Make them in several transactions.");
    }
  }
}
