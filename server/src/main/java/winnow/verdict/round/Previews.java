package winnow.verdict.round;

import io.micrometer.core.instrument.Counter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import winnow.base.host.Host;
import winnow.cluster.ledger.Extent;
import winnow.cluster.ledger.KeyMap;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.OrderCommand.Length;
import winnow.cluster.ledger.OrderCommand.Numbering;
import winnow.cluster.ledger.Round;
import winnow.cluster.overlay.Routes;

/**
 * The leader's end of {@link Preview}s: it holds the keys that writers have offered, and sends them
 * on as a round. A preview that fails in any way costs only time, since its rows then take the
 * usual way. For the sequencer's loop.
 */
final class Previews {
  /** The keys pass the leader on the ledger's own links. */
  private static final long MOST_BYTES = 1 << 20;

  private static final long PATIENCE_MILLIS = 50;

  /** Shards that were too slow for two previews in a row are not given another for this long. */
  private static final long REST_MILLIS = 250;

  /** A preview that has been sent. The tally takes a lone answer only from a range's only copy. */
  record Asked(long id, Numbering rows, Round round, VerdictTally tally, long untilMillis) {
    @Nullable RoaringBitmap losers() {
      return tally.losers(round);
    }
  }

  private record Start(long extent, int offset) {}

  private final Host host;
  private final Counter made;
  private final Counter missed;
  private final Map<Start, Preview.Keys> offered = new HashMap<>();
  private long offeredBytes;
  private boolean lastMissed;
  private long restUntilMillis = Long.MIN_VALUE;
  private @Nullable Asked asked;

  Previews(Host host) {
    this.host = host;
    made = host.meters().counter("winnow.order.previews");
    missed = host.meters().counter("winnow.order.previews.missed");
  }

  void offer(Preview.Keys keys) {
    if (offeredBytes < MOST_BYTES
        && offered.putIfAbsent(new Start(keys.extent(), keys.from()), keys) == null) {
      offeredBytes += keys.sizeBytes();
    }
  }

  /** Forgets the keys that no later round can use. */
  void follow(LedgerState state) {
    offered.values().removeIf(keys -> !isUsable(keys, state));
    offeredBytes = offered.values().stream().mapToLong(Preview.Keys::sizeBytes).sum();
  }

  private static boolean isUsable(Preview.Keys keys, LedgerState state) {
    Extent extent = state.extents().unfrozen().get(keys.extent());
    return extent != null
        && !extent.closed()
        && keys.from() >= extent.rows()
        && keys.mapVersion() == state.keyMap().version();
  }

  void clear() {
    offered.clear();
    offeredBytes = 0;
    asked = null;
  }

  /** Whether it has all the keys of these rows, and enough copies are there to judge them. */
  boolean canAsk(LedgerState state, Numbering rows) {
    return !offered.isEmpty()
        && host.nowMillis() >= restUntilMillis
        && rows.joints().isEmpty()
        && rows.backlog().isEmpty()
        && Intake.rows(rows, state) <= Preview.mostRows(state, host.settings())
        && state.keyMap().ranges().stream().allMatch(range -> canDecide(range, state))
        && keysOf(rows, state) != null;
  }

  /** A copy that is left alone must be rechecked, which takes a committed round. */
  private boolean canDecide(KeyMap.Range range, LedgerState state) {
    int present = 0;
    for (int node : range.copies()) {
      present += Routes.seemsUp(state.cluster(), host.network(), node) ? 1 : 0;
    }
    return present >= Math.min(2, range.copies().size());
  }

  private @Nullable List<Preview.Keys> keysOf(Numbering rows, LedgerState state) {
    List<Preview.Keys> all = new ArrayList<>();
    for (Length length : rows.lengths()) {
      Extent extent = state.extents().unfrozen().get(length.extent());
      for (int from = extent == null ? 0 : extent.rows(); from < length.rows(); ) {
        Preview.Keys keys = offered.get(new Start(length.extent(), from));
        if (keys == null || keys.to() > length.rows()) {
          return null;
        }
        all.add(keys);
        from = keys.to();
      }
    }
    return all.isEmpty() ? null : all;
  }

  /** For rows that it {@link #canAsk} about, in a state that has no rows without verdicts. */
  Asked ask(LedgerState state, Numbering rows) {
    Round round = rows.roundAfter(state);
    List<Preview.Keys> keys = Objects.requireNonNull(keysOf(rows, state));
    long id = host.random().nextLong();
    made.increment();
    TreeSet<Integer> nodes = new TreeSet<>();
    round.keyMap().ranges().forEach(range -> nodes.addAll(range.copies()));
    for (int node : nodes) {
      if (Routes.seemsUp(state.cluster(), host.network(), node)) {
        List<Preview.Keys> share =
            keys.stream().map(each -> shareOf(each, node, round.keyMap())).toList();
        host.network()
            .send(
                node,
                new Preview(id, round.number(), round.keyMap().version(), round.slices(), share));
      }
    }
    VerdictTally tally = new VerdictTally((_, range, _) -> range.copies().size() == 1);
    long untilMillis = host.nowMillis() + host.patience().millis(PATIENCE_MILLIS);
    asked = new Asked(id, rows, round, tally, untilMillis);
    return asked;
  }

  private static Preview.Keys shareOf(Preview.Keys keys, int node, KeyMap map) {
    List<Preview.Pack> packs =
        keys.packs().stream()
            .filter(pack -> map.ranges().get(pack.range()).copies().contains(node))
            .toList();
    return new Preview.Keys(keys.extent(), keys.from(), keys.to(), keys.mapVersion(), packs);
  }

  /** The one that has not {@link #end}ed, if any. */
  @Nullable Asked asked() {
    return asked;
  }

  void end(boolean answered) {
    asked = null;
    if (!answered) {
      missed.increment();
      restUntilMillis = lastMissed ? host.nowMillis() + REST_MILLIS : restUntilMillis;
    }
    lastMissed = !answered;
  }
}
