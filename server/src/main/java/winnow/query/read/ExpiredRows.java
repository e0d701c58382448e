package winnow.query.read;

import winnow.base.row.WinnowException;
import winnow.cluster.ledger.ForgottenStubs;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.catalog.ClosedPeriod;
import winnow.cluster.ledger.catalog.ExpiryBound;
import winnow.cluster.ledger.catalog.TableLifetime;
import winnow.cluster.ledger.catalog.TimeSpan;
import winnow.query.plan.Plan;
import winnow.rows.segment.Condition;
import winnow.verdict.shard.KeyLookup;

/** What a table's {@link ExpiryBound} hides from a read, and which reads it refuses. */
public final class ExpiredRows {
  private ExpiredRows() {}

  /**
   * The number below which a scan shows no row.
   *
   * @param firstSeq where the rows begin that it has to read
   */
  static long floorFor(
      LedgerState state, long watermark, Plan.Scan scan, Pushdown pushdown, long firstSeq) {
    if (scan.mode() == Plan.Mode.KEYS) {
      return 0;
    }
    ExpiryBound floor = state.catalog().floorOf(scan.table().id());
    if (!floor.isWholeAt(watermark)) {
      TimeSpan freed = floor.freedTimes();
      if (firstSeq < floor.freed() && freed != null && ReadPlan.mayPass(freed, scan, pushdown)) {
        throw floor.refusal(watermark);
      }
      return floor.freed();
    }
    return floor.at(watermark);
  }

  /** Refuses a scan of {@code keys.*} that may lack keys which its watermark has shown. */
  public static void requireKeysKept(LedgerState state, long watermark, Plan.Scan scan) {
    if (scan.mode() != Plan.Mode.KEYS
        || watermark >= ForgottenStubs.wholeFrom(state.catalog(), scan.table().id())) {
      return;
    }
    TableLifetime lifetime = state.catalog().objects().lifetimeOf(scan.table().id());
    long bound = lifetime.spent().bound();
    Pushdown pushdown = Pushdown.of(scan);
    if (mayPassSpentKeys(pushdown, lifetime) && pushdown.firstSeq() < lifetime.floor().freed()) {
      throw new WinnowException(
          ExpiryBound.EXPIRED,
          "keys that this read needs at watermark " + watermark + " have been forgotten since",
          "Read at a later watermark, or only the keys from %s on."
              .formatted(lifetime.closed().text(scan.table(), bound)));
    }
  }

  private static boolean mayPassSpentKeys(Pushdown pushdown, TableLifetime lifetime) {
    long bound = lifetime.spent().bound();
    return bound != ClosedPeriod.NO_BOUND
        && lifetime.floor().freed() > 0
        && pushdown.conditions().stream()
            .noneMatch(
                one ->
                    one.column() == lifetime.closed().column()
                        && one instanceof Condition.OnLongs values
                        && !values.passesAny(Long.MIN_VALUE, bound - 1));
  }

  /**
   * Refuses a read from this floor on if the key shards, which it has just asked, may have given up
   * the versions of some of its rows.
   */
  static void requireVersionsKept(LedgerState newest, long table, long floor, long watermark) {
    TableLifetime lifetime = newest.catalog().objects().lifetimeOf(table);
    if (floor < lifetime.spent().seq()) {
      throw lifetime.floor().refusal(watermark);
    }
  }

  /** The key index keeps expired winners. To a read at this watermark they are absent. */
  public static KeyLookup.Winners hide(
      LedgerState state, long watermark, long table, KeyLookup.Winners winners) {
    ExpiryBound floor = state.catalog().floorOf(table);
    if (floor.seq() == 0) {
      return winners;
    }
    long first = floor.firstKeptAt(watermark);
    long[] seqs = winners.seqs().clone();
    for (int i = 0; i < seqs.length; i++) {
      if (seqs[i] != KeyLookup.ABSENT && seqs[i] < first) {
        if (!floor.isWholeAt(watermark)) {
          throw floor.refusal(watermark);
        }
        seqs[i] = KeyLookup.ABSENT;
      }
    }
    return new KeyLookup.Winners(seqs, winners.extents(), winners.offsets());
  }
}
