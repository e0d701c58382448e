package winnow.rows.store;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Predicate;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.LedgerState;
import winnow.rows.segment.ColdBytes;

/** The extents that this node holds. Safe from any thread; calls may block on the disk. */
public interface Store {
  /**
   * Opens an extent as of a state that this node has applied, or of a later one if it has been
   * frozen since.
   *
   * @throws winnow.row.WinnowException if this node lacks any of its numbered rows or its exclusion
   *     set. The caller asks another holder.
   */
  Copy open(LedgerState state, long table, long extent);

  /** Says that reading this copy raised DATA_CORRUPTED, so that it is repaired. */
  void reportDamage(long table, long extent);

  /**
   * Whether this node has no file of it, not even a damaged one, and has asked all others in vain.
   */
  default boolean isLost(long table, long extent) {
    return false;
  }

  /**
   * Runs a read on a store whose copies also have their cold rows. Those raise {@link
   * ColdBytes#NOT_FETCHED} until their bytes have come. Then the read runs again, unless it has
   * given a result that is of some use.
   *
   * @param again runs each later attempt
   */
  default <T> CompletableFuture<T> withColdRows(
      Function<Store, CompletableFuture<T>> attempt, Predicate<T> isOfUse, Executor again) {
    return attempt.apply(this);
  }

  /** Whether a holder has refused a read since the bucket does not serve it. */
  static boolean isBucketOutOfReach(WinnowException failure) {
    return failure.getMessage().startsWith(ColdRead.OUT_OF_REACH);
  }
}
