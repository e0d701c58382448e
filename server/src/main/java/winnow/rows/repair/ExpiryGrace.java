package winnow.rows.repair;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Host;
import winnow.base.host.Setting;
import winnow.cluster.ledger.Command;
import winnow.cluster.ledger.Extent;
import winnow.cluster.ledger.ExtentCommand;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.LifetimeCommand;
import winnow.cluster.ledger.RowHold;
import winnow.cluster.ledger.catalog.RowFloor;
import winnow.cluster.ledger.catalog.TableLifetime;

/**
 * Has the leader free expired rows a while after the floor has passed them, so that queries and
 * blocks which began just before can finish. The wait only spares them a refusal. A {@link RowHold}
 * lengthens it, and so does a running read that needs the rows.
 */
final class ExpiryGrace {
  /** Readers are asked again after a tenth of the time that they have been waited for, or this. */
  private static final long ASK_AGAIN_MILLIS = 10_000;

  /** A node that is paused or cut off may still have readers. It gets this many times the grace. */
  private static final int GRACES_FOR_SILENCE = 3;

  /** When a move of a floor was first seen, and the first watermark at which it holds. */
  private record Move(long seenMillis, long since) {}

  private final Host host;
  private final Ledger ledger;
  private final long graceMillis;

  /** So that a backup or a reader that hangs cannot fill the disks. */
  private final long mostHoldMillis;

  private final ReaderPoll readers;

  /** The moves of floors that are not freed yet. Later moves come later. */
  private Map<LifetimeCommand.Free, Move> moves = Map.of();

  /** When this leader first found each move due, or last knew of a read that needs its rows. */
  private final Map<LifetimeCommand.Free, Long> neededMillis = new HashMap<>();

  private final Map<LifetimeCommand.Free, Long> heldMillis = new HashMap<>();
  private @Nullable RowHold seenHold;
  private Map<Long, TableLifetime> seen = Map.of();
  private CompletableFuture<?> proposed = CompletableFuture.completedFuture(true);

  ExpiryGrace(Host host, Ledger ledger) {
    this.host = host;
    this.ledger = ledger;
    this.graceMillis = host.settings().getLong(Setting.EXPIRY_GRACE_MILLIS);
    this.mostHoldMillis = host.settings().getLong(Setting.EXPIRY_HOLD_MILLIS);
    this.readers = new ReaderPoll(host);
  }

  void advance(LedgerState state) {
    noteMoves(state.catalog().objects().lifetimes());
    noteHold(RowHold.in(state.catalog()));
    readers.collect(state.cluster());
    neededMillis.keySet().retainAll(ledger.leads() ? moves.keySet() : Set.of());
    if (moves.isEmpty() || !ledger.leads() || !proposed.isDone()) {
      return;
    }
    Map<Long, Command> byTable = new TreeMap<>();
    Set<Long> open = new TreeSet<>();
    long now = host.nowMillis();
    moves.forEach(
        (free, move) -> {
          long held = heldMillis.getOrDefault(free, move.seenMillis) - move.seenMillis;
          long lateMillis = now - move.seenMillis - graceMillis;
          if (lateMillis < Math.min(held, mostHoldMillis)) {
            return;
          }
          boolean mayHold = lateMillis < mostHoldMillis;
          boolean isRead = readers.isReadBelow(free.table(), move.since);
          long needed = isRead ? now : neededMillis.getOrDefault(free, now);
          neededMillis.put(free, needed);
          if (!mayHold || !isRead) {
            List<Extent> awaited = free.awaited(state);
            awaited.stream().filter(log -> !log.closed()).forEach(log -> open.add(log.id()));
            if (awaited.isEmpty() && (!mayHold || hasHeardEnough(move, now - needed))) {
              byTable.put(free.table(), free);
              return;
            }
          }
          readers.askUnlessSince(
              state.cluster(), now - Math.min(lateMillis / 10, ASK_AGAIN_MILLIS));
        });
    proposed =
        CompletableFuture.allOf(
            Stream.concat(open.stream().map(ExtentCommand.Close::new), byTable.values().stream())
                .map(ledger::propose)
                .toArray(CompletableFuture[]::new));
  }

  private boolean hasHeardEnough(Move move, long unreadMillis) {
    return readers.hasJustHeard(move.seenMillis)
        && (!readers.missedSome() || unreadMillis / GRACES_FOR_SILENCE >= graceMillis);
  }

  private void noteHold(@Nullable RowHold hold) {
    if (hold != null && !hold.equals(seenHold)) {
      seen.forEach(
          (table, lifetime) -> {
            for (RowFloor.Step step : lifetime.floor().steps()) {
              if (step.since() > hold.watermark()) {
                heldMillis.put(new LifetimeCommand.Free(table, step.seq()), host.nowMillis());
              }
            }
          });
    }
    seenHold = hold;
    heldMillis.keySet().retainAll(moves.keySet());
  }

  @SuppressWarnings("ReferenceEquality") // The ledger never changes a map in place.
  private void noteMoves(Map<Long, TableLifetime> now) {
    if (now == seen) {
      return;
    }
    seen = now;
    Map<LifetimeCommand.Free, Move> unfreed = new LinkedHashMap<>();
    now.forEach(
        (table, lifetime) -> {
          for (RowFloor.Step step : lifetime.floor().steps()) {
            if (step.seq() > lifetime.floor().freed()) {
              var free = new LifetimeCommand.Free(table, step.seq());
              Move known = moves.get(free);
              unfreed.put(
                  free,
                  new Move(known == null ? host.nowMillis() : known.seenMillis, step.since()));
            }
          }
        });
    moves = unfreed;
  }
}
