package winnow.verdict.shard;

import java.util.List;
import java.util.stream.IntStream;
import winnow.base.row.BytesColumn;
import winnow.base.row.KeyEncoding;
import winnow.base.row.Table;
import winnow.base.row.Type;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Round;
import winnow.cluster.ledger.catalog.ClosedPeriod;
import winnow.cluster.ledger.catalog.TableLifetime;
import winnow.verdict.index.KeyTest;
import winnow.verdict.index.PackedKeys;

/**
 * Picks the keys that no index needs any more: those of dropped tables, and of closed periods whose
 * rows have all expired.
 */
final class SpentKeys implements KeyTest {
  private final LedgerState state;
  private final byte[] scratch = new byte[KeyEncoding.MAX_KEY_BYTES];

  // The rest describes the table of the last key.
  private long table = -1;
  private boolean dropped;
  private long bound = ClosedPeriod.NO_BOUND;
  private Type.Form[] columnsBefore = {};

  SpentKeys(LedgerState state) {
    this.state = state;
  }

  /** Every row with a spent key of a closed period is numbered below this. */
  static long endSeq(LedgerState state, long table) {
    return state.catalog().objects().lifetimeOf(table).spent().seq();
  }

  /** The keys are packed. */
  static boolean isAnyOf(LedgerState state, long table, BytesColumn keys) {
    SpentKeys spent = new SpentKeys(state);
    return IntStream.range(0, keys.size())
        .mapToObj(keys::copy)
        .anyMatch(key -> spent.test(table, key, key.length));
  }

  /** Whether an index may lack the winners of some of a round's rows, and so misjudge them. */
  static boolean mayBeIn(LedgerState state, Round round) {
    if (state.catalog().objects().lifetimes().isEmpty() || round.firstSeq() >= state.watermark()) {
      return false;
    }
    return round.slices().stream().anyMatch(one -> one.firstSeq() < endSeq(state, one.table()));
  }

  @Override
  public boolean test(long keyTable, byte[] key, int length) {
    if (keyTable != table) {
      turnTo(keyTable);
    }
    return dropped
        || (bound != ClosedPeriod.NO_BOUND
            && KeyEncoding.longAfter(columnsBefore, PackedKeys.unpack(key, length, scratch))
                < bound);
  }

  private void turnTo(long id) {
    TableLifetime lifetime = state.catalog().objects().lifetimeOf(id);
    Table found = state.catalog().table(id);
    table = id;
    dropped = Shards.isUnindexed(state, id);
    bound = found == null ? ClosedPeriod.NO_BOUND : lifetime.spent().bound();
    if (found != null && bound != ClosedPeriod.NO_BOUND) {
      List<Integer> key = found.key();
      columnsBefore = new Type.Form[key.indexOf(lifetime.closed().column())];
      for (int i = 0; i < columnsBefore.length; i++) {
        columnsBefore[i] = found.fields().get(key.get(i)).type().form();
      }
    }
  }
}
