package winnow.rows.repair;

import java.time.Duration;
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
 * lengthens it.
 */
final class ExpiryGrace {
  /** So that a backup that hangs cannot fill the disks. */
  private static final long MOST_HOLD_MILLIS = Duration.ofDays(1).toMillis();

  private final Host host;
  private final Ledger ledger;
  private final long graceMillis;

  /** When each move of a floor that is not freed yet was first seen. Later moves come later. */
  private Map<LifetimeCommand.Free, Long> seenMillis = Map.of();

  private final Map<LifetimeCommand.Free, Long> heldMillis = new HashMap<>();
  private @Nullable RowHold seenHold;
  private Map<Long, TableLifetime> seen = Map.of();
  private CompletableFuture<?> proposed = CompletableFuture.completedFuture(true);

  ExpiryGrace(Host host, Ledger ledger) {
    this.host = host;
    this.ledger = ledger;
    this.graceMillis = host.settings().getLong(Setting.EXPIRY_GRACE_MILLIS);
  }

  void advance(LedgerState state) {
    noteMoves(state.catalog().objects().lifetimes());
    noteHold(RowHold.in(state.catalog()));
    if (seenMillis.isEmpty() || !ledger.leads() || !proposed.isDone()) {
      return;
    }
    Map<Long, Command> byTable = new TreeMap<>();
    Set<Long> open = new TreeSet<>();
    seenMillis.forEach(
        (free, millis) -> {
          long from = Math.min(heldMillis.getOrDefault(free, millis), millis + MOST_HOLD_MILLIS);
          if (host.nowMillis() - from >= graceMillis) {
            List<Extent> awaited = free.awaited(state);
            awaited.stream().filter(log -> !log.closed()).forEach(log -> open.add(log.id()));
            if (awaited.isEmpty()) {
              byTable.put(free.table(), free);
            }
          }
        });
    proposed =
        CompletableFuture.allOf(
            Stream.concat(open.stream().map(ExtentCommand.Close::new), byTable.values().stream())
                .map(ledger::propose)
                .toArray(CompletableFuture[]::new));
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
    heldMillis.keySet().retainAll(seenMillis.keySet());
  }

  @SuppressWarnings("ReferenceEquality") // The ledger never changes a map in place.
  private void noteMoves(Map<Long, TableLifetime> now) {
    if (now == seen) {
      return;
    }
    seen = now;
    Map<LifetimeCommand.Free, Long> moves = new LinkedHashMap<>();
    now.forEach(
        (table, lifetime) -> {
          for (RowFloor.Step step : lifetime.floor().steps()) {
            if (step.seq() > lifetime.floor().freed()) {
              var free = new LifetimeCommand.Free(table, step.seq());
              moves.put(free, seenMillis.getOrDefault(free, host.nowMillis()));
            }
          }
        });
    seenMillis = moves;
  }
}
