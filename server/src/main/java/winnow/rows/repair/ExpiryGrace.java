package winnow.rows.repair;

import com.google.common.collect.Streams;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Host;
import winnow.base.host.Setting;
import winnow.cluster.ledger.Archive;
import winnow.cluster.ledger.ArchiveCommand;
import winnow.cluster.ledger.Command;
import winnow.cluster.ledger.Extent;
import winnow.cluster.ledger.ExtentCommand;
import winnow.cluster.ledger.ForgottenStubs;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.LifetimeCommand;
import winnow.cluster.ledger.RowHold;
import winnow.cluster.ledger.catalog.ExpiryBound;
import winnow.cluster.ledger.catalog.TableLifetime;

/**
 * Has the leader free expired rows a while after the floor has passed them, so that queries and
 * blocks which began just before can finish. The wait only spares them a refusal. A {@link RowHold}
 * lengthens it, and so does a running read that needs the rows. {@link ForgottenStubs} wait for
 * reads in the same way.
 */
final class ExpiryGrace {
  /** Readers are asked again after a tenth of the time that they have been waited for, or this. */
  private static final long ASK_AGAIN_MILLIS = 10_000;

  /** A node that is paused or cut off may still have readers. It gets this many times the grace. */
  private static final int GRACES_FOR_SILENCE = 3;

  /** How long rows that are due wait for their logs to be frozen. */
  private static final long FREEZING_MILLIS = 20_000;

  /** When a table was first seen to hide rows or keys, and from which watermark on. */
  private record Move(long table, long seenMillis, long since) {}

  private final Host host;
  private final Ledger ledger;
  private final long graceMillis;

  /** So that a backup or a reader that hangs cannot fill the disks. */
  private final long mostHoldMillis;

  private final ReaderPoll readers;

  /** The moves that are not freed yet, by what frees them. Later moves come later. */
  private Map<Command, Move> moves = Map.of();

  /** When this leader first found each move due, or last knew of a read that needs its rows. */
  private final Map<Command, Long> neededMillis = new HashMap<>();

  private final Map<Command, Long> heldMillis = new HashMap<>();
  private @Nullable RowHold seenHold;
  private Map<Long, TableLifetime> seen = Map.of();
  private Map<Long, Archive> seenArchives = Map.of();

  /** The next watermark at which live reads will stop showing some stubs. */
  private long nextSince = Long.MAX_VALUE;

  private CompletableFuture<?> proposed = CompletableFuture.completedFuture(true);

  ExpiryGrace(Host host, Ledger ledger) {
    this.host = host;
    this.ledger = ledger;
    this.graceMillis = host.settings().getLong(Setting.EXPIRY_GRACE_MILLIS);
    this.mostHoldMillis = host.settings().getLong(Setting.EXPIRY_HOLD_MILLIS);
    this.readers = new ReaderPoll(host);
  }

  void advance(LedgerState state) {
    noteMoves(state);
    noteHold(RowHold.in(state.catalog()));
    readers.collect(state.cluster());
    neededMillis.keySet().retainAll(ledger.leads() ? moves.keySet() : Set.of());
    if (moves.isEmpty() || !ledger.leads() || !proposed.isDone()) {
      return;
    }
    Map<Long, Command> rowsByTable = new TreeMap<>();
    Map<Long, Command> stubsByTable = new TreeMap<>();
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
          boolean isRead = readers.isReadBelow(move.table, move.since);
          long needed = isRead ? now : neededMillis.getOrDefault(free, now);
          neededMillis.put(free, needed);
          if (!mayHold || !isRead) {
            List<Extent> awaited =
                free instanceof LifetimeCommand.Free rows ? rows.awaited(state) : List.of();
            awaited.stream().filter(log -> !log.closed()).forEach(log -> open.add(log.id()));
            boolean due = awaited.isEmpty() || isFreezingStuck(state, awaited, now - needed);
            if (due && (!mayHold || hasHeardEnough(move, now - needed))) {
              if (free instanceof LifetimeCommand.Free rows) {
                rowsByTable.put(
                    move.table,
                    new LifetimeCommand.Free(move.table, rows.seq(), !awaited.isEmpty()));
              } else {
                stubsByTable.put(move.table, free);
              }
              return;
            }
          }
          readers.askUnlessSince(
              state.cluster(), now - Math.min(lateMillis / 10, ASK_AGAIN_MILLIS));
        });
    proposed =
        CompletableFuture.allOf(
            Streams.concat(
                    open.stream().map(ExtentCommand.Close::new),
                    rowsByTable.values().stream(),
                    stubsByTable.values().stream())
                .map(ledger::propose)
                .toArray(CompletableFuture[]::new));
  }

  /** The room for those segments may have to come from the very rows that wait for them. */
  private static boolean isFreezingStuck(LedgerState state, List<Extent> logs, long waitedMillis) {
    return waitedMillis >= FREEZING_MILLIS
        && logs.stream().allMatch(Extent::closed)
        && state.releases().level() >= LifetimeCommand.Free.UNFROZEN_LEVEL;
  }

  private boolean hasHeardEnough(Move move, long unreadMillis) {
    return readers.hasJustHeard(move.seenMillis)
        && (!readers.missedSome() || unreadMillis / GRACES_FOR_SILENCE >= graceMillis);
  }

  private void noteHold(@Nullable RowHold hold) {
    if (hold != null && !hold.equals(seenHold)) {
      seen.forEach(
          (table, lifetime) -> {
            for (ExpiryBound.Step step : lifetime.floor().steps()) {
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
  private void noteMoves(LedgerState state) {
    if (state.catalog().objects().lifetimes() == seen
        && state.extents().archives() == seenArchives
        && state.watermark() < nextSince) {
      return;
    }
    seen = state.catalog().objects().lifetimes();
    seenArchives = state.extents().archives();
    nextSince = Long.MAX_VALUE;
    long now = host.nowMillis();
    Map<Command, Move> unfreed = new LinkedHashMap<>();
    seen.forEach(
        (table, lifetime) -> {
          for (ExpiryBound.Step step : lifetime.floor().steps()) {
            if (step.seq() > lifetime.floor().freed()) {
              unfreed.put(
                  new LifetimeCommand.Free(table, step.seq()), new Move(table, now, step.since()));
            }
          }
          for (ForgottenStubs stubs : state.extents().archiveOf(table).forgotten()) {
            long since = stubs.since();
            if (since > state.watermark()) {
              nextSince = Math.min(nextSince, since);
            } else {
              unfreed.put(new ArchiveCommand.FreeStubs(table, since), new Move(table, now, since));
            }
          }
        });
    unfreed.replaceAll(moves::getOrDefault);
    moves = unfreed;
  }
}
