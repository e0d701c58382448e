package winnow.verdict.shard;

import java.util.List;
import java.util.function.Consumer;
import winnow.base.host.Callbacks;
import winnow.base.host.Loop;
import winnow.base.host.Patience;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Round;
import winnow.verdict.round.AnswerTimes;
import winnow.verdict.shard.Messages.AskReceipt;
import winnow.verdict.shard.Messages.KeyReceipt;

/**
 * Finds out which of this node's corners and fellow holders a late round waits for. They are all
 * asked at once, so several silent nodes cost no more time than one. Each is measured against the
 * others, so nobody is passed over while all are slow. Runs on the shuffle's loop.
 */
final class RollCall {
  static final long GAP_MILLIS = 100;

  private static final long PROMPT_MILLIS = 75;

  /** Among busy nodes some always take several times as long as most. */
  private static final int TIMES_USUAL = 8;

  private static final long LONGEST_REST_MILLIS = 750;

  private final ShardContext context;
  private final Loop loop;
  private final Patience patience;
  private final AnswerTimes delays;

  /** A node that has not heard of this round is cut off from the ledger, and so sends nothing. */
  private long oldRound = -1;

  /** Within which a third had answered at the last look. It fades while rounds are in time. */
  private long usualMillis;

  RollCall(ShardContext context, Loop loop) {
    this.context = context;
    this.loop = loop;
    this.patience = context.host().patience();
    this.delays = new AnswerTimes(patience::awakeMillis, GAP_MILLIS);
  }

  /** Takes stock of the answers so far, for a round that is late. */
  void look(LedgerState state, Round late) {
    oldRound = Math.max(oldRound, late.number());
    // Any other may seem silent because of a node on the way.
    long[] recent = delays.recentMillis(context.routes()::isNeighbour);
    long thirdMillis = recent.length == 0 ? 0 : recent[recent.length / 3];
    // Unless most who are asked can answer, F silent nodes look like general slowness.
    List<Integer> witnesses =
        context.routes().neighbours().stream().limit(2L * state.cluster().copies()).toList();
    if (recent.length >= witnesses.size()) {
      usualMillis = thirdMillis;
    } else if (thirdMillis >= GAP_MILLIS + usualMillis) {
      witnesses.forEach(this::ask);
    }
    delays.slowerThan(doubtMillis()).forEach(context.network()::doubt);
  }

  /** What to add to a wait between looks, since busy nodes have little time for questions. */
  long restMillis() {
    return Math.min(LONGEST_REST_MILLIS, TIMES_USUAL / 2 * usualMillis);
  }

  boolean isAbsent(int node) {
    return delays.millis(node) > limitMillis();
  }

  /** Whether it may soon be absent, so that those who could stand in for it should be asked. */
  boolean isDoubtful(int node) {
    return delays.millis(node) > doubtMillis();
  }

  private long doubtMillis() {
    return limitMillis() - promptMillis() / 2;
  }

  /** How long an answer may take. It is longer while this node or most others are busy. */
  long limitMillis() {
    return promptMillis() + Math.max(TIMES_USUAL * usualMillis, patience.strainMillis());
  }

  long promptMillis() {
    return patience.millis(PROMPT_MILLIS);
  }

  /** Asks along the overlay, which opens no link. */
  void ask(int node) {
    ask(node, new AskReceipt(false), _ -> {});
  }

  /** Asks behind the keys that were sent to it, so any that the receipt lacks are lost. */
  void askCorner(int node, Consumer<KeyReceipt> then) {
    ask(node, new AskReceipt(true), then);
  }

  /** With each new round, lets those that were slow or silent show that they are back. */
  void askAbsent(LedgerState state) {
    oldRound = Math.max(oldRound, state.order().firstUncoveredRound() - 1);
    usualMillis = usualMillis * 7 / 8;
    delays.forget(node -> !context.seemsUp(state, node));
    delays.slowerThan(doubtMillis()).forEach(this::ask);
  }

  private void ask(int node, AskReceipt question, Consumer<KeyReceipt> then) {
    Runnable answered =
        node == context.self() || !context.routes().seemsUp(node) ? null : delays.ask(node);
    if (answered == null) {
      return;
    }
    long round = oldRound;
    Callbacks.on(
        loop,
        context.network().call(node, question, AnswerTimes.TIMEOUT_MILLIS),
        receipt -> {
          if (receipt.nextRound() > round) {
            answered.run();
          }
          then.accept(receipt);
        },
        _ -> {});
  }
}
