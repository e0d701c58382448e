package winnow.door.bucket;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.base.row.Table;
import winnow.base.row.TableOption;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Extent;
import winnow.cluster.ledger.ExtentCommand;
import winnow.cluster.ledger.Frozen;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Storage;
import winnow.cluster.ledger.StorageCommand.MakeCold;
import winnow.cluster.ledger.Volumes;

/**
 * Makes the segments of a checkpoint cold that are past their tables' keep_local. They may have
 * been uploaded long ago, so a holder first reads each back again, and one that has gone bad is
 * replaced. Only the winner of a checkpoint gets this far, so a copy of the cluster gives up no
 * rows.
 */
final class Cooling {
  private static final Logger LOG = LoggerFactory.getLogger(Cooling.class);
  private static final int SEGMENTS_PER_ENTRY = 64;

  private final PieceUploads.Context context;
  private final Ledger ledger;
  private final long storage;
  private final LedgerState cut;
  private final List<Table> saved;
  private final long watermark;

  Cooling(PieceUploads.Context context, long storage, CheckpointTry.Recorded recorded) {
    this.context = context;
    this.storage = storage;
    ledger = context.ledger();
    cut = recorded.cut();
    saved = recorded.checkpoint().cut().tables();
    watermark = recorded.checkpoint().cut().watermark();
  }

  /** What fails is left to the next checkpoint, and holds up no other table. */
  CompletableFuture<?> run(ToLongFunction<Table> pastKeepLocal) {
    CompletableFuture<?> done = completedFuture(true);
    for (Table table : saved) {
      if (table.option(TableOption.KEEP_LOCAL) != null) {
        done =
            done.thenComposeAsync(
                    _ -> cool(table, pastKeepLocal.applyAsLong(table)), context.loop())
                .exceptionally(
                    failure -> {
                      LOG.warn(
                          "Old rows of table {} stay on the nodes for now: {}",
                          table.name(),
                          WinnowException.of(failure).getMessage());
                      return null;
                    });
      }
    }
    return done;
  }

  private CompletableFuture<Object> cool(Table table, long aged) {
    long due = Math.min(aged, watermark);
    // The checkpoint has these only as tails. An idle one could stay open for a week.
    for (Extent log : new MakeCold(storage, table.id(), due).awaited(cut)) {
      due = Math.min(due, log.seqs().seqAt(log.rows() - 1));
      if (!log.closed()) {
        var _ = ledger.propose(new ExtentCommand.Close(log.id()));
      }
    }
    long from = Storage.stubsIn(ledger.state(), table.id());
    long to = due;
    return new Volumes(context.host(), ledger)
        .overlapping(cut, table.id(), from, Math.max(from, to))
        .thenComposeAsync(
            found -> {
              List<Frozen> segments =
                  found.stream()
                      .filter(segment -> segment.endSeq() <= to)
                      .sorted(Comparator.comparingLong(Frozen::endSeq))
                      .toList();
              CompletableFuture<Object> done = completedFuture(true);
              for (List<Frozen> some : Lists.partition(segments, SEGMENTS_PER_ENTRY)) {
                done = done.thenComposeAsync(_ -> cool(table, some), context.loop());
              }
              return done;
            },
            context.loop());
  }

  private CompletableFuture<Object> cool(Table table, List<Frozen> segments) {
    var unremembered =
        new PieceUploads.Context(
            context.host(), ledger, context.loop(), context.holder(), new HashMap<>(), _ -> {});
    return PieceUploads.run(
            unremembered,
            new PieceHolder.Occasion(storage, watermark),
            segments.stream().map(segment -> WantedRows.of(table.id(), segment, 0)).toList(),
            () -> isNeeded(table))
        .thenCompose(
            _ -> ledger.propose(new MakeCold(storage, table.id(), segments.getLast().endSeq())))
        .thenApply(_ -> true);
  }

  private boolean isNeeded(Table table) {
    LedgerState state = ledger.state();
    Table now = state.catalog().table(table.id());
    return ledger.leads()
        && Storage.idIn(state) == storage
        && now != null
        && Objects.equals(now.option(TableOption.KEEP_LOCAL), table.option(TableOption.KEEP_LOCAL));
  }
}
