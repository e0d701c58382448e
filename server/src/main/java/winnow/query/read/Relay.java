package winnow.query.read;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import winnow.base.host.HeapShare;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.base.host.Request;
import winnow.base.row.Batch;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.overlay.Routes;
import winnow.query.exec.Execution;
import winnow.query.exec.memory.QueryTask;
import winnow.query.exec.memory.Reservation;

/**
 * Asks some holders for one page each and merges them into one, so that a coordinator in a large
 * cluster hears from about the square root of its nodes. A relay never retries: what its page does
 * not cover, the coordinator asks for again.
 */
final class Relay {
  /**
   * Once half have answered, the rest get over a turn more, or as long again, and are then left to
   * the coordinator. A fixed limit would have all the work done twice whenever all are slow.
   */
  private static final long WAIT_MILLIS = 600;

  private static final long SHORT_TAIL_WAIT_MILLIS = 250;
  private static final long UNCOUNTED_BYTES = 256 << 10;

  /** A merged page aims at this fraction of a coordinator's memory for pages, at most. */
  private static final int PAGES_IN_BUDGET = 4;

  private static final int LEAST_SHARE_BYTES = 64 << 10;

  /** One holder's share, and after it the others that may take all of it instead. */
  record Share(List<Integer> holders, List<ReadPiece> pieces) {}

  /** The request, whose own pieces are ignored, for each of the shares. */
  record Ask(ScanRequest request, List<Share> shares) implements Request<Page> {
    boolean hasOnlyShortTails() {
      return shares.stream().allMatch(share -> request.of(share.pieces).isShortTail());
    }

    @Override
    public Lane lane() {
      return Lane.BULK;
    }
  }

  /** A holder with its one share, or a relay with several. */
  private record Asked(int node, List<Share> shares) {}

  private final Holder.Shared shared;
  private final Scheduler scans;
  private final Scheduler lookups;
  private final Routes routes;
  private final Ask ask;
  private final CompletableFuture<Page> result = new CompletableFuture<>();
  private final List<Page> pages = new ArrayList<>();
  private final long startMillis;
  private final List<Asked> awaited;
  private final int askedCount;
  private final Execution execution;
  private final Reservation memory;
  private final long aimBytes;
  private long heldBytes;
  private Loop.@Nullable Timer timer;
  private long cutOffMillis = Long.MAX_VALUE;

  Relay(Holder.Shared shared, Scheduler scans, Scheduler lookups, Routes routes, Ask ask) {
    this.routes = routes;
    this.shared = shared;
    this.scans = scans;
    this.lookups = lookups;
    this.ask = ask;
    this.execution = shared.workspace().open(ask.request.fragment().bindings());
    this.memory = execution.scratch().reserve();
    this.startMillis = shared.host().nowMillis();
    this.awaited = divide(ask.shares, routes);
    this.askedCount = awaited.size();
    // Sketches have one size, however many are merged. Groups may all differ.
    this.aimBytes =
        ask.request.fragment().sketch() != null
            ? Integer.MAX_VALUE
            : HeapShare.READ_PAGES.of(shared.host()) / PAGES_IN_BUDGET;
  }

  /** Runs on the loop, as does all that follows apart from the merge. */
  CompletableFuture<Page> start(Loop loop) {
    for (Asked each : awaited) {
      send(each).whenCompleteAsync((page, error) -> answered(each, page, error), loop);
    }
    timer = loop.after(Probes.PAUSE_MILLIS, () -> watch(loop));
    return result.whenComplete((_, _) -> execution.close());
  }

  /** The shares of several columns go on to those columns' own relays. */
  private static List<Asked> divide(List<Share> shares, Routes routes) {
    Map<Integer, List<Share>> columns = new TreeMap<>();
    shares.forEach(
        share ->
            columns
                .computeIfAbsent(routes.columnOf(share.holders.getFirst()), _ -> new ArrayList<>())
                .add(share));
    List<Asked> asked = new ArrayList<>();
    for (List<Share> column : columns.values()) {
      if (columns.size() > 1 && column.size() > 1) {
        asked.add(new Asked(routes.cornerTo(column.getFirst().holders.getFirst()), column));
      } else {
        column.forEach(share -> asked.add(new Asked(share.holders.getFirst(), List.of(share))));
      }
    }
    return asked;
  }

  private CompletableFuture<Page> send(Asked asked) {
    Host host = shared.host();
    Share first = asked.shares.getFirst();
    ScanRequest request =
        ask.request.within(Math.max(LEAST_SHARE_BYTES, aimBytes / ask.shares.size()));
    return asked.shares.size() == 1
        ? Offers.ask(host, first.holders, request.of(first.pieces))
        : host.network()
            .call(
                asked.node,
                new Ask(request, asked.shares),
                host.patience().millis(ScanCoordinator.CALL_TIMEOUT_MILLIS));
  }

  private void answered(Asked asked, @Nullable Page page, @Nullable Throwable error) {
    if (!awaited.remove(asked)) {
      return;
    }
    WinnowException cause = error == null ? null : WinnowException.of(error);
    if (cause != null
        && !cause.state().equals(SqlState.UNAVAILABLE)
        && !SlowReads.isNoPlace(cause)
        && !ScanCoordinator.isOfOneDisk(cause)) {
      result.completeExceptionally(cause);
    }
    if (page != null) {
      keep(page);
      shared.host().patience().retries().succeeded();
    }
    if (awaited.isEmpty()) {
      stopWaiting();
    } else if (awaited.size() == askedCount / 2) {
      long now = shared.host().nowMillis();
      cutOffMillis =
          now
              + Math.max(
                  ask.hasOnlyShortTails() ? SHORT_TAIL_WAIT_MILLIS : WAIT_MILLIS,
                  now - startMillis);
    }
  }

  /** A page that finds no room is dropped, and the coordinator asks for it at its own pace. */
  private void keep(Page page) {
    long bytes = heldBytes + page.sizeBytes();
    if (!result.isDone()
        && (heldBytes == 0 || bytes <= 2 * aimBytes)
        && (bytes <= UNCOUNTED_BYTES || memory.tryRequire(bytes))) {
      heldBytes = bytes;
      pages.add(page);
    }
  }

  /** Half of the holders may never answer, so it also stops when all that are left seem down. */
  private void watch(Loop loop) {
    long left = cutOffMillis - shared.host().nowMillis();
    int slow = (int) awaited.stream().filter(each -> routes.seemsUp(each.node)).count();
    if (slow == 0 || (left <= 0 && shared.host().patience().retries().spend(slow))) {
      stopWaiting();
    } else {
      timer =
          loop.after(
              left > 0 ? Math.min(left, Probes.PAUSE_MILLIS) : Probes.PAUSE_MILLIS,
              () -> watch(loop));
    }
  }

  private void stopWaiting() {
    awaited.clear();
    if (timer != null) {
      timer.cancel();
    }
    if (!result.isDone()) {
      // A small merge must not wait for a large one, which cannot be interrupted.
      (heldBytes <= UNCOUNTED_BYTES && ask.request.fragment().sketch() == null ? lookups : scans)
          .submit(ask.request.kind(), 0, this::merge);
    }
  }

  private void merge() {
    Fragment fragment = ask.request.fragment();
    try (QueryTask task = new QueryTask(execution.scratch(), fragment.kind(), _ -> false)) {
      // The merge reserves what it makes, and must not wait for the room of what it replaces.
      memory.close();
      List<Batch> batches = pages.stream().flatMap(page -> page.batches().stream()).toList();
      result.complete(
          new Page(
              pages.stream().flatMap(page -> page.covered().stream()).toList(),
              pages.stream().flatMapToLong(page -> LongStream.of(page.fruitful())).toArray(),
              task.get(() -> fragment.merge(execution, batches)),
              List.of(),
              pages.stream().map(Page::stats).reduce(ScanStats.ZERO, ScanStats::plus),
              false));
    } catch (RuntimeException error) {
      result.completeExceptionally(WinnowException.of(error));
    }
  }
}
