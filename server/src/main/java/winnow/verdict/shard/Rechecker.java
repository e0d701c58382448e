package winnow.verdict.shard;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import winnow.base.host.Loop;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Round;
import winnow.verdict.index.HashRange;
import winnow.verdict.index.KeyIndex;
import winnow.verdict.round.Recheck;
import winnow.verdict.round.Report.Verdict;

/**
 * Answers each {@link Recheck} with a {@link SecondJudging}. One may outlast the leader's call, so
 * a repeated question joins it.
 */
final class Rechecker {
  private static final long FORGET_MILLIS = 1000;

  /** A copy gives its verdict before it enters the winners, which is awaited for this long. */
  private static final long ENTERING_MILLIS = 200;

  private static final long LOOK_MILLIS = 2;

  /** What was found with an index says nothing of the one that has replaced it. */
  private record Question(Verdict verdict, KeyIndex index) {}

  private final ShardContext context;
  private final Shards shards;
  private final Loop loop;
  private final Map<Question, CompletableFuture<Boolean>> answers = new HashMap<>();

  Rechecker(ShardContext context, Shards shards) {
    this.context = context;
    this.shards = shards;
    this.loop = context.host().loop("judge-recheck");
  }

  void start() {
    context.network().serve(Recheck.class, loop, (_, request) -> answer(request.verdict(), 0));
  }

  private CompletableFuture<Boolean> answer(Verdict verdict, long waitedMillis) {
    LedgerState state = context.ledger().state();
    HashRange range = new HashRange(verdict.hashFrom(), verdict.hashTo());
    KeyIndex index = shards.furthest(range);
    Round round =
        state.order().uncovered().stream()
            .filter(open -> open.number() == verdict.round())
            .findAny()
            .orElse(null);
    if (round != null
        && index != null
        && index.judged() < round.endSeq()
        && waitedMillis < ENTERING_MILLIS) {
      CompletableFuture<Long> later = new CompletableFuture<>();
      loop.after(LOOK_MILLIS, () -> later.complete(waitedMillis + LOOK_MILLIS));
      return later.thenCompose(waited -> answer(verdict, waited));
    }
    if (round == null || index == null || index.judged() < round.endSeq()) {
      return CompletableFuture.failedFuture(
          new WinnowException(SqlState.UNAVAILABLE, "this node cannot judge the round again"));
    }
    Question question = new Question(verdict, index);
    CompletableFuture<Boolean> known = answers.get(question);
    if (known != null && !known.isCompletedExceptionally()) {
      return known.copy();
    }
    CompletableFuture<Boolean> answer =
        new SecondJudging(context, loop, state, index, range, round, verdict.losers()).agrees();
    answers.put(question, answer);
    return answer
        .whenComplete((_, _) -> loop.after(FORGET_MILLIS, () -> answers.remove(question, answer)))
        .copy();
  }
}
