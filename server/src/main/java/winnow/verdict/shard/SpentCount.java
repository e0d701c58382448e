package winnow.verdict.shard;

import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Callbacks;
import winnow.base.host.Loop;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.catalog.ClosedPeriod.Closing;
import winnow.verdict.index.KeyCount;
import winnow.verdict.index.KeyIndex;

/**
 * Counts one shard's {@link SpentKeys}, and says when they are worth rewriting it. It lives on the
 * context's loop.
 */
final class SpentCount {
  /** With one key in so many spent, a shard is rewritten at once. */
  private static final int URGENT_ONE_IN = 5;

  /**
   * With one in so many, it is rewritten once it is old enough for {@link #SLOW_KEYS_PER_MILLI}.
   */
  private static final int WORTHWHILE_ONE_IN = 64;

  /** Copying at this rate takes about a thousandth of a core. */
  private static final int SLOW_KEYS_PER_MILLI = 5;

  /** Counting rests, so that it reads keys at this rate on average. */
  private static final int COUNTED_KEYS_PER_MILLI = 200;

  private final ShardContext context;
  private final Loop worker;
  private final long startMillis;

  /** The index and the closings that {@code closedKeys} speaks of. */
  private @Nullable KeyIndex counted;

  private Map<Long, Closing> countedClosings = Map.of();
  private long closedKeys;
  private double spentShare;
  private long restUntilMillis = Long.MIN_VALUE;

  SpentCount(ShardContext context, Loop worker) {
    this.context = context;
    this.worker = worker;
    this.startMillis = context.now();
  }

  /** May start a count, which a later call takes into account. */
  boolean isWorthRewriting(LedgerState state, KeyIndex index) {
    if (index != counted) {
      counted = index;
      countedClosings = Map.of();
      closedKeys = 0;
    }
    long spent = closedKeys;
    long endSeq = 0;
    Map<Long, Closing> closings = new TreeMap<>();
    for (Map.Entry<Long, Long> held : index.keysByTable().entrySet()) {
      Closing closing = state.catalog().objects().lifetimeOf(held.getKey()).spent();
      if (Shards.isUnindexed(state, held.getKey())) {
        spent += held.getValue();
      } else if (closing.seq() > 0) {
        closings.put(held.getKey(), closing);
        endSeq = Math.max(endSeq, closing.seq());
      }
    }
    if (!closings.equals(countedClosings)
        && index.judged() >= endSeq
        && context.now() >= restUntilMillis) {
      countedClosings = closings;
      restUntilMillis = Long.MAX_VALUE;
      count(state, index, KeyCount.NONE, endSeq);
    }
    long keys = index.keys();
    spentShare = (double) spent / Math.max(1, keys);
    boolean old = (context.now() - startMillis) * SLOW_KEYS_PER_MILLI >= keys;
    return spent > 0 && spent * (old ? WORTHWHILE_ONE_IN : URGENT_ONE_IN) >= keys;
  }

  /** About the size of the index without the keys that {@link #isWorthRewriting} found spent. */
  long likelyBytesLeft(KeyIndex index) {
    return (long) (index.likelyDiskBytes() * Math.max(0, 1 - spentShare));
  }

  private void count(LedgerState state, KeyIndex index, KeyCount soFar, long endSeq) {
    Callbacks.on(
        context.loop(),
        worker.submit(() -> index.countMore(soFar, endSeq, new SpentKeys(state))),
        more -> {
          if (more.endSeq() < endSeq) {
            count(state, index, more, endSeq);
          } else {
            closedKeys = index == counted ? more.picked() : 0;
            restUntilMillis = context.now() + more.read() / COUNTED_KEYS_PER_MILLI;
          }
        },
        // The index remembers its failure, and is opened again.
        _ -> restUntilMillis = context.now());
  }
}
