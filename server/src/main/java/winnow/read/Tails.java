package winnow.read;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import winnow.ledger.LedgerState;
import winnow.segment.Condition;
import winnow.segment.LogSummaries;
import winnow.segment.Sieve;
import winnow.store.Copy;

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
