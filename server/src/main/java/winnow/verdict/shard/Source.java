package winnow.verdict.shard;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import winnow.base.row.SeqMap;
import winnow.base.row.Table;
import winnow.cluster.ledger.Extent;
import winnow.cluster.ledger.Frozen;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Round;
import winnow.cluster.ledger.Volumes;
import winnow.verdict.shard.Messages.Span;

/** Some raw rows, and the nodes that hold them. */
record Source(Span span, List<Integer> holders) {
  /** A slice's rows, or null if they went with a dropped table, or were covered and archived. */
  static @Nullable Source of(LedgerState state, Round.Slice slice) {
    long endSeq = slice.firstSeq() + slice.rows();
    Extent log = state.extents().unfrozen().get(slice.extent());
    if (log != null) {
      return of(log, slice.firstSeq(), endSeq);
    }
    Table table = state.catalog().table(slice.table());
    Frozen segment = state.extents().frozenOf(slice.table()).get(slice.extent());
    return table == null || segment == null ? null : of(table, segment, slice.firstSeq(), endSeq);
  }

  /** Every extent that may have rows numbered in {@code [firstSeq, endSeq)} for the index. */
  static CompletableFuture<List<Source>> between(
      Volumes volumes, LedgerState state, long firstSeq, long endSeq) {
    List<Source> sources = new ArrayList<>();
    for (Extent log : state.extents().unfrozen().values()) {
      SeqMap seqs = log.seqs();
      int first = seqs.rowsBelow(firstSeq);
      if (first < seqs.rowsBelow(endSeq)) {
        sources.add(of(log, seqs.seqAt(first), endSeq));
      }
    }
    CompletableFuture<?> done = CompletableFuture.completedFuture(true);
    for (Table table : state.catalog().tables().values()) {
      done =
          done.thenCompose(_ -> volumes.overlapping(state, table.id(), firstSeq, endSeq))
              .thenAccept(
                  segments ->
                      segments.forEach(
                          one ->
                              sources.add(
                                  of(table, one, Math.max(firstSeq, one.firstSeq()), endSeq))));
    }
    return done.thenApply(
        _ -> sources.stream().filter(one -> !Shards.isUnindexed(state, one.span.table())).toList());
  }

  private static Source of(Extent log, long firstSeq, long endSeq) {
    return new Source(
        new Span(log.table(), log.id(), log.key(), log.versioned(), firstSeq, endSeq),
        log.holders());
  }

  private static Source of(Table table, Frozen segment, long firstSeq, long endSeq) {
    Span span =
        new Span(table.id(), segment.id(), table.key(), table.isVersioned(), firstSeq, endSeq);
    return new Source(span, segment.holders());
  }
}
