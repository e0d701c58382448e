package winnow.verdict.shard;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.base.host.Loop;
import winnow.base.host.Network;
import winnow.base.host.Setting;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.ledger.KeyMap;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.LifetimeCommand.LoseKeys;
import winnow.rows.store.Store;
import winnow.verdict.shard.Messages.Span;
import winnow.verdict.shard.Messages.StuckOnLoss;

/**
 * Finds keys that are gone from every copy of their range and from every holder of their rows. No
 * index could be rebuilt past them, so the leader has the index go on without their table. A copy
 * or a holder that is silent may have them, and is waited for.
 *
 * <p>No node can tell a file that is gone from one that will be back, and the step cannot be
 * undone. So a copy reports only if an operator has started its node to accept damage.
 */
final class LostKeys {
  private static final Logger LOG = LoggerFactory.getLogger(LostKeys.class);

  /** A holder's answer. PostgreSQL's name for it is "undefined file". */
  private static final SqlState NO_COPY_LEFT = new SqlState("58P01");

  private static final long REPORT_MILLIS = 2_000;

  /** The cause of a failed reading of raw rows, if all holders gave that answer. */
  private static final class Loss extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final long table;

    Loss(long table) {
      super("no holder has some keys of table " + table);
      this.table = table;
    }
  }

  private record Report(int node, StuckOnLoss stuck) {}

  private final ShardContext context;

  /** On the leader, when each came last. */
  private final Map<Report, Long> reports = new HashMap<>();

  LostKeys(ShardContext context) {
    this.context = context;
  }

  /** What a holder answers if it could not read a span's keys. */
  static WinnowException explain(WinnowException failure, Store store, Span span) {
    return store.isLost(span.table(), span.extent())
        ? new WinnowException(NO_COPY_LEFT, failure.getMessage())
        : failure;
  }

  /**
   * Asks the holders in turn. If none answers, {@link #tableOf} tells whether any ever will.
   *
   * @param listedIn the members when these were the holders. One that has retired since may have
   *     handed its copy to a node that is not listed, so its silence proves nothing.
   */
  static <T> CompletableFuture<T> fromAnyHolder(
      ShardContext context,
      long table,
      Cluster listedIn,
      List<Integer> holders,
      IntFunction<CompletableFuture<T>> ask) {
    List<CompletableFuture<T>> answers = new ArrayList<>();
    return CatchUp.firstOf(
            context,
            holders,
            holder -> {
              CompletableFuture<T> answer = ask.apply(holder);
              if (!listedIn.isRetired(holder)) {
                answers.add(answer);
              }
              return answer;
            })
        .exceptionallyCompose(
            failure ->
                CompletableFuture.failedFuture(
                    answers.stream().allMatch(LostKeys::saysLost) ? new Loss(table) : failure));
  }

  private static boolean saysLost(CompletableFuture<?> failed) {
    return saysLost(WinnowException.of(failed.exceptionNow()));
  }

  /** Whether a holder's answer is that it knows of no copy. */
  static boolean saysLost(WinnowException answer) {
    return answer.state().equals(NO_COPY_LEFT);
  }

  /** Null unless a catch-up failed because keys are lost. */
  static @Nullable Long tableOf(WinnowException failure) {
    return failure.getCause() instanceof Loss loss ? loss.table : null;
  }

  static void report(ShardContext context, Shard shard) {
    Long table = shard.stuckOnTable(context.ledger().state());
    int leader = context.ledger().leader();
    if (table != null
        && context.host().settings().getLong(Setting.LEDGER_ACCEPT_DAMAGE) != 0
        && leader != Network.NOBODY
        && context.ledger().state().releases().level() >= LoseKeys.LEVEL) {
      context.network().send(leader, new StuckOnLoss(shard.name.range(), table));
    }
  }

  void listen(Loop loop) {
    context.network().listen(StuckOnLoss.class, loop, this::note);
  }

  private void note(int node, StuckOnLoss stuck) {
    long now = context.now();
    reports.values().removeIf(millis -> now - millis > REPORT_MILLIS);
    reports.put(new Report(node, stuck), now);
    LedgerState state = context.ledger().state();
    KeyMap.Range range = state.keyMap().exactly(stuck.range().from(), stuck.range().to());
    if (range != null
        && !Shards.isUnindexed(state, stuck.table())
        && range.copies().stream().allMatch(copy -> reports.containsKey(new Report(copy, stuck)))) {
      LOG.error("Keys of table {} are lost, so the key index goes on without it", stuck.table());
      reports.clear();
      var _ = context.ledger().propose(new LoseKeys(stuck.table()));
    }
  }
}
