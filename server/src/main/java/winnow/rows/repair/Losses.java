package winnow.rows.repair;

import com.google.common.base.Throwables;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import winnow.base.host.Loop;
import winnow.cluster.ledger.Holding;

/**
 * The rows that this node lacks and that no other holder could give it, although all were asked.
 * The ledger still lists holders for them. It lives on the repair loop.
 */
final class Losses {
  /** One failure may come from asking for a file that the others have just replaced. */
  private static final int FAILURES_UNTIL_LOST = 2;

  private record Id(long table, long extent) {
    Id(Holding holding) {
      this(holding.table(), holding.extent());
    }
  }

  private final Mender mender;
  private final Loop loop;
  private final Map<Id, Integer> failuresInARow = new HashMap<>();
  private volatile List<Long> tables = List.of();

  Losses(Mender mender, Loop loop) {
    this.mender = mender;
    this.loop = loop;
  }

  /** The tables of those rows. Safe from any thread. */
  List<Long> tables() {
    return tables;
  }

  /** Starts the fetch of something that this node should hold, and notes how it ends. */
  CompletableFuture<?> watch(Holding lacked, Supplier<CompletableFuture<?>> fetch) {
    boolean asksAll = mender.areAllUp(lacked);
    return fetch
        .get()
        .whenCompleteAsync(
            (_, failure) -> {
              if (failure != null
                  && Throwables.getCausalChain(failure).stream().anyMatch(Mender::isDamage)
                  && asksAll) {
                failuresInARow.merge(new Id(lacked), 1, Integer::sum);
              } else {
                failuresInARow.remove(new Id(lacked));
              }
            },
            loop);
  }

  /** Returns those of the lacked holdings that are lost. */
  List<Holding> survey(List<Holding> lacked) {
    Set<Id> ids = lacked.stream().map(Id::new).collect(Collectors.toSet());
    failuresInARow.keySet().retainAll(ids);
    List<Holding> lost =
        lacked.stream()
            .filter(one -> failuresInARow.getOrDefault(new Id(one), 0) >= FAILURES_UNTIL_LOST)
            .toList();
    tables = lost.stream().map(Holding::table).distinct().toList();
    return lost;
  }
}
