package winnow.verdict.round;

import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Order;
import winnow.cluster.ledger.OrderCommand.Numbering;
import winnow.cluster.ledger.Round;
import winnow.verdict.round.credit.Grants;
import winnow.verdict.round.credit.Pace;

/**
 * Decides which rows the leader's next entry numbers, and whether it makes a round. A cut costs
 * only the voters and its writers, so rows are numbered onto the order's tail at once. A round
 * costs every node, so the tail becomes one only at the {@link Pace}.
 *
 * <p>Rows in the tail become readable only with all of it. So it never grows beyond what cold
 * shards judge in the promised time. Rows that do not fit wait for a round of their own.
 */
final class Cutter {
  /** In a large cluster, no round is made while this many await their verdicts. */
  private static final int OPEN_ROUNDS = 2;

  /** Each slice costs every node a little, so beyond this many, rows wait for the round. */
  private static final double SLICES_PER_MILLI = 2.5;

  private static final int SLICES_IN_ANY_ROUND = 128;

  /** Cuts are extra work, so for a while after a round has taken this long, there are none. */
  private static final long SLOW_ROUND_MILLIS = 750;

  private static final long CAUTION_MILLIS = 3_000;

  /**
   * What an entry does besides covering rounds.
   *
   * @param afterTail whether another entry must first make a round of the tail
   * @param preview if not null, there is no entry until this has been previewed
   */
  record Cut(Numbering rows, boolean seal, boolean afterTail, OfferedKeys.@Nullable Plan preview) {
    Cut(Numbering rows, boolean seal, boolean afterTail) {
      this(rows, seal, afterTail, null);
    }
  }

  private final Intake intake;
  private final Grants grants;
  private final Previews previews;
  private long roundMillis = Long.MIN_VALUE / 2;
  private long spacingMillis;
  private boolean hasCovered;
  private long awaitedSeq;
  private long slowAtMillis = Long.MIN_VALUE / 2;

  /**
   * Whether rows wait for a round of their own. No others are cut meanwhile, or they would starve.
   */
  private boolean blocked;

  Cutter(Intake intake, Grants grants, Previews previews) {
    this.previews = previews;
    this.intake = intake;
    this.grants = grants;
  }

  /** Notes that a client waits for this watermark. */
  void awaited(long seq) {
    awaitedSeq = Math.max(awaitedSeq, seq);
  }

  /** Notes how long a round took until it had all its verdicts. */
  void covered(long tookMillis, long now) {
    hasCovered = true;
    noteWait(tookMillis, now);
  }

  /** Whether entries may come between rounds. A large cluster must first show that it has time. */
  boolean isQuick(Pace pace, long now) {
    return pace.cutMillis() > 0
        && (hasCovered || !pace.large())
        && now - slowAtMillis > CAUTION_MILLIS;
  }

  private static double mostSlices(Pace pace) {
    return Math.max(SLICES_IN_ANY_ROUND, SLICES_PER_MILLI * pace.mostMillis());
  }

  private void noteWait(long millis, long now) {
    slowAtMillis = millis > SLOW_ROUND_MILLIS ? now : slowAtMillis;
  }

  /**
   * Null if there is nothing to do now.
   *
   * @param open the rounds that will still lack verdicts after this entry
   * @param waitedMillis how long the first of those has waited
   */
  @Nullable Cut next(LedgerState state, List<Round> open, long waitedMillis, long now) {
    Order order = state.order();
    Pace pace = grants.pace(state);
    boolean hasTail = !order.tail().isEmpty();
    long watermark = open.isEmpty() ? order.sealed() : open.getFirst().firstSeq();
    long allowance = grants.rows(state, watermark, waitedMillis);
    Numbering rows = intake.choose(state, allowance);
    long count = Intake.rows(rows, state);
    // A tail is begun only with room to grow, or most would end early, each in an extra round.
    long room = watermark + grants.coldRows(state) / (hasTail ? 1 : 2) - order.numbered();
    noteWait(waitedMillis, now);
    OfferedKeys.Plan toPreview = previews.choose(state, rows, allowance);
    if (toPreview != null && !hasTail && waitedMillis < previews.patienceMillis()) {
      if (!order.uncovered().isEmpty() || now < roundDueMillis(state, open)) {
        return null;
      }
      blocked = false;
      roundMillis = now;
      spacingMillis = pace.leastMillis();
      return new Cut(Numbering.NONE, true, false, toPreview);
    }
    if (!rows.isEmpty()) {
      previews.eagerWait().end();
    }
    boolean fits = isQuick(pace, now) && count <= room;
    blocked = !intake.isEmpty() && (blocked || !fits);
    if (now < roundDueMillis(state, open) || (pace.large() && open.size() >= OPEN_ROUNDS)) {
      boolean full = order.tail().size() >= mostSlices(pace);
      return blocked || full || rows.isEmpty() ? null : new Cut(intake.serve(rows), false, false);
    }
    boolean afterTail = hasTail && blocked;
    if (afterTail && (pace.large() || rows.isEmpty())) {
      return new Cut(Numbering.NONE, true, false);
    }
    if (!hasTail && rows.isEmpty()) {
      return null;
    }
    blocked = false;
    roundMillis = now;
    spacingMillis = pace.millisAfter(order.uncovered());
    return new Cut(intake.serve(rows), true, afterTail);
  }

  /** Writers await their verdicts, so a small cluster that has no round open makes one soon. */
  long roundDueMillis(LedgerState state, List<Round> open) {
    Pace pace = grants.pace(state);
    boolean soon =
        blocked || awaitedSeq > state.order().sealed() || (!pace.large() && open.isEmpty());
    return Math.max(
        roundMillis + (soon ? spacingMillis : pace.mostMillis()), previews.eagerWait().dueMillis());
  }
}
