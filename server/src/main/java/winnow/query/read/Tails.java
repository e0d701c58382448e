package winnow.query.read;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import winnow.cluster.ledger.LedgerState;
import winnow.rows.segment.Condition;
import winnow.rows.segment.LogSummaries;
import winnow.rows.segment.Sieve;
import winnow.rows.store.Copy;

/** A holder's summaries of its unfrozen extents, within a budget. Safe from any thread. */
final class Tails {
  private final Map<Long, LogSummaries> byExtent = new ConcurrentHashMap<>();
  private final long budgetBytes;

  Tails(long budgetBytes) {
    this.budgetBytes = budgetBytes;
  }

  Sieve sieve(LedgerState state, long extent, Copy log, List<Condition> conditions) {
    // An extent's id is the index of the entry that opened it.
    byExtent
        .keySet()
        .removeIf(id -> id <= state.index() && !state.extents().unfrozen().containsKey(id));
    long used = byExtent.values().stream().mapToLong(LogSummaries::sizeBytes).sum();
    return byExtent
        .computeIfAbsent(extent, _ -> new LogSummaries())
        .sieve(log.rows(), conditions, used < budgetBytes ? log.seqs().rows() : 0);
  }
}
