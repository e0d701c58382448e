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
 * only the voters and its writers, so a small cluster numbers rows onto the order's tail at once. A
 * round costs every node, so the tail becomes one only at the {@link Pace}. A large cluster makes
 * no cuts: they would be most of its leader's work, and bring no acknowledgement forward.
 *
 * <p>Rows in the tail become readable only with all of it. So it never grows beyond what cold
 * shards judge in the promised time. Rows that do not fit wait for a round of their own.
 */
final class Cutter {
  /** In a large cluster, no round is made while this many await their verdicts. */
  private static final int OPEN_ROUNDS = 2;

  /** Each slice costs every node a little, so beyond this many, rows wait for the round. */
  private static final int MOST_SLICES = 128;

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
    noteWait(tookMillis, now);
  }

  /** The least time from an entry to the next. A large cluster covers each round at once. */
  long gapMillis(LedgerState state, long now) {
    Pace pace = grants.pace(state);
    if (pace.large()) {
      return 0;
    }
    return isQuick(pace, now) ? pace.cutMillis() : pace.millisAfter(state.order().uncovered());
  }

  /** Whether entries may come between rounds. */
  private boolean isQuick(Pace pace, long now) {
    return pace.cutMillis() > 0 && now - slowAtMillis > CAUTION_MILLIS;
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
    if (pace.large()) {
      return nextOfLargeCluster(state, open, allowance, now);
    }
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
    if (now < roundDueMillis(state, open)) {
      boolean full = order.tail().size() >= MOST_SLICES;
      return blocked || full || rows.isEmpty() ? null : new Cut(intake.serve(rows), false, false);
    }
    boolean afterTail = hasTail && blocked;
    if (afterTail && rows.isEmpty()) {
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

  /** It has a tail only from when it was small, or from a leader of an earlier release. */
  private @Nullable Cut nextOfLargeCluster(
      LedgerState state, List<Round> open, long allowance, long now) {
    boolean covers = open.size() < state.order().uncovered().size();
    Pace pace = grants.pace(state);
    // Entries are what the leader pays for. A round that shares one may come up to twice as soon.
    long dueMillis =
        covers && open.isEmpty()
            ? roundMillis + Math.max(spacingMillis / 2, pace.leastMillis() * 3 / 4)
            : roundDueMillis(state, open);
    if (open.size() >= OPEN_ROUNDS || now < dueMillis) {
      return null;
    }
    if (!state.order().tail().isEmpty()) {
      return new Cut(Numbering.NONE, true, false);
    }
    Numbering rows = intake.choose(state, allowance);
    if (rows.isEmpty()) {
      return null;
    }
    roundMillis = now;
    spacingMillis = pace.millisAfterSlices(rows.lengths().size());
    return new Cut(intake.serve(rows), true, false);
  }

  /** Writers await their verdicts, so a small cluster that has no round open makes one soon. */
  long roundDueMillis(LedgerState state, List<Round> open) {
    Pace pace = grants.pace(state);
    if (pace.large()) {
      return roundMillis + (open.isEmpty() ? spacingMillis : pace.millisAfter(open));
    }
    boolean soon = blocked || awaitedSeq > state.order().sealed() || open.isEmpty();
    return Math.max(
        roundMillis + (soon ? spacingMillis : pace.mostMillis()), previews.eagerWait().dueMillis());
  }
}
