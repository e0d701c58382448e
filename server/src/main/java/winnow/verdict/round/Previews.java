package winnow.verdict.round;

import io.micrometer.core.instrument.Counter;
import java.util.List;
import java.util.Objects;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import winnow.base.host.Host;
import winnow.cluster.ledger.KeyMap;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.OrderCommand.Length;
import winnow.cluster.ledger.OrderCommand.Numbering;
import winnow.cluster.ledger.Round;
import winnow.cluster.overlay.Routes;

/**
 * The leader's end of {@link Preview}s: it sends the keys that writers have offered on as a round.
 * A preview that fails in any way costs only time, since its rows then take the usual way. For the
 * sequencer's loop.
 */
final class Previews {
  private static final long LEAST_PATIENCE_MILLIS = 50;
  private static final long MOST_PATIENCE_MILLIS = 500;

  /** Commits slow down with the cores, but not with a shard that cannot answer. */
  private static final int COMMITS_OF_PATIENCE = 6;

  /** The weight of the last commit in {@link #commitMillis}. */
  private static final double NEWS = 0.25;

  /** Shards that were too slow for two previews in a row are not given another for this long. */
  private static final long REST_MILLIS = 250;

  /** A preview that has been sent. The tally takes a lone answer only from a range's only copy. */
  record Asked(
      long id,
      OfferedKeys.Plan plan,
      Round round,
      VerdictTally tally,
      long sinceMillis,
      long untilMillis) {}

  /** A round whose verdicts are proposed along with it, with so many eager writes. */
  record Decided(
      Round round, RoaringBitmap losers, VerdictTally tally, int eager, long sinceMillis) {}

  /**
   * How a preview has ended.
   *
   * @param rows those of its first appends that are durable, which may be none
   * @param decided null if there are none, or the answers did not come in time
   */
  record Outcome(Numbering rows, @Nullable Decided decided) {}

  private final Host host;
  private final Counter made;
  private final Counter missed;
  private final Counter shortened;
  private final OfferedKeys offered = new OfferedKeys();
  private final EagerWait eagerWait = new EagerWait();
  private double commitMillis;
  private boolean lastMissed;
  private long restUntilMillis = Long.MIN_VALUE;
  private @Nullable Asked asked;

  Previews(Host host) {
    this.host = host;
    made = host.meters().counter("winnow.order.previews");
    shortened = host.meters().counter("winnow.order.previews.shortened");
    missed = host.meters().counter("winnow.order.previews.missed");
  }

  void take(Preview.Offer offer) {
    eagerWait.offered(offer.eager());
    offered.add(offer);
  }

  void clear() {
    offered.clear();
    asked = null;
    eagerWait.end();
  }

  /** Notes how long an entry of any kind took to commit. */
  void noteCommit(long millis) {
    commitMillis += NEWS * (Math.min(millis, MOST_PATIENCE_MILLIS / 2) - commitMillis);
  }

  /**
   * How long a preview waits for its answers, and its rows for earlier rounds. With a fixed time,
   * nodes that are short of cores would go the usual way, which is dearer, and never come back.
   */
  long patienceMillis() {
    long millis = Math.min(MOST_PATIENCE_MILLIS, (long) (COMMITS_OF_PATIENCE * commitMillis));
    return Math.max(host.patience().millis(LEAST_PATIENCE_MILLIS), millis);
  }

  EagerWait eagerWait() {
    return eagerWait;
  }

  /**
   * What to preview: these durable rows, and behind them some that are being synced. Null if there
   * are none, or the durable ones cannot be previewed.
   *
   * @param allowanceRows how many rows may be numbered
   */
  OfferedKeys.@Nullable Plan choose(LedgerState state, Numbering durable, long allowanceRows) {
    offered.follow(state);
    long mostRows = Preview.mostRows(state, host.settings());
    long rows = Intake.rows(durable, state);
    if (host.nowMillis() < restUntilMillis
        || !durable.atomicWrites().isEmpty()
        || !durable.backlog().isEmpty()
        || rows > mostRows) {
      return null;
    }
    long spareRows = Math.min(mostRows, allowanceRows) - rows;
    // A crowd of eager feeds always has rows that are being synced, so no round waits for those.
    var plan = offered.plan(state, durable.lengths(), spareRows, !eagerWait.isCrowded());
    return plan != null && state.keyMap().ranges().stream().allMatch(one -> canDecide(one, state))
        ? plan
        : null;
  }

  /** A copy that is left alone must be rechecked, which takes a committed round. */
  private boolean canDecide(KeyMap.Range range, LedgerState state) {
    int present = 0;
    for (int node : range.copies()) {
      boolean up = Routes.seemsUp(state.cluster(), host.network(), node);
      present += up && !state.cluster().isRestarting(node) ? 1 : 0;
    }
    return present >= Math.min(2, range.copies().size());
  }

  /** For what it has {@link #choose chosen}, in a state that has no rows without verdicts. */
  Asked ask(LedgerState state, OfferedKeys.Plan plan) {
    int all = plan.offers().size();
    Round round = new Numbering(plan.lengths(all), List.of(), Long.MAX_VALUE).roundAfter(state);
    long id = host.random().nextLong();
    boolean eager = plan.eager(all) > 0;
    made.increment();
    TreeSet<Integer> nodes = new TreeSet<>();
    round.keyMap().ranges().forEach(range -> nodes.addAll(range.copies()));
    for (int node : nodes) {
      if (Routes.seemsUp(state.cluster(), host.network(), node)) {
        List<Preview.Keys> share =
            plan.offers().stream().map(each -> shareOf(each.keys(), node, round.keyMap())).toList();
        host.network()
            .send(
                node,
                new Preview(
                    id, round.number(), round.keyMap().version(), round.slices(), share, eager));
      }
    }
    VerdictTally tally = new VerdictTally((_, range, _) -> range.copies().size() == 1);
    long untilMillis = host.nowMillis() + patienceMillis();
    asked = new Asked(id, plan, round, tally, host.nowMillis(), untilMillis);
    return asked;
  }

  private static Preview.Keys shareOf(Preview.Keys keys, int node, KeyMap map) {
    List<Preview.Pack> packs =
        keys.packs().stream()
            .filter(pack -> map.ranges().get(pack.range()).copies().contains(node))
            .toList();
    return new Preview.Keys(keys.extent(), keys.from(), keys.to(), keys.mapVersion(), packs);
  }

  /** The one that has not {@link #tryToEnd ended}, if any. */
  @Nullable Asked asked() {
    return asked;
  }

  /**
   * Ends a preview once it has its answers and the appends that it awaits are durable, or its time
   * is up. One with no durable row goes on waiting for its first, unless other rows are ready.
   */
  @Nullable Outcome tryToEnd(Asked preview, Intake intake) {
    boolean overdue = host.nowMillis() >= preview.untilMillis;
    boolean answered = preview.tally.losers(preview.round) != null;
    List<Preview.Offer> offers = preview.plan.offers();
    int count = 0;
    int rows = 0;
    while (count < offers.size() && intake.isDurable(endOf(offers.get(count)))) {
      rows += offers.get(count++).keys().rows();
    }
    boolean enough = count >= preview.plan.awaited() && (count > 0 || !intake.isEmpty());
    if (!overdue && !(answered && enough)) {
      return null;
    }
    end(answered);
    if (count < offers.size()) {
      shortened.increment();
      offered.noteLate(offers.subList(count, offers.size()));
    }
    return new Outcome(
        intake.numbering(preview.plan.lengths(count)),
        answered && count > 0 ? decide(preview, rows, preview.plan.eager(count)) : null);
  }

  private static Length endOf(Preview.Offer offer) {
    return new Length(offer.keys().extent(), offer.keys().to());
  }

  private static Decided decide(Asked preview, int rows, int eager) {
    if (rows < preview.round.rows()) {
      preview.tally.keepFirst(rows);
    }
    Round round = preview.round.upTo(preview.round.firstSeq() + rows);
    RoaringBitmap losers = Objects.requireNonNull(preview.tally.losers(round));
    return new Decided(round, losers, preview.tally, eager, preview.sinceMillis);
  }

  private void end(boolean answered) {
    asked = null;
    if (!answered) {
      missed.increment();
      restUntilMillis = lastMissed ? host.nowMillis() + REST_MILLIS : restUntilMillis;
    }
    lastMissed = !answered;
  }
}
