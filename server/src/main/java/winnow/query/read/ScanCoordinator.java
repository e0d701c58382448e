package winnow.query.read;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Callbacks;
import winnow.base.host.Loop;
import winnow.base.host.Network;
import winnow.base.row.Batch;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.catalog.ExpiryBound;
import winnow.query.plan.Plan;
import winnow.query.read.ReadPlacement.Need;
import winnow.rows.store.Store;
import winnow.verdict.shard.KeyLookup;

/**
 * A read in progress, on its coordinator. It asks holders for pages while its one consumer keeps
 * up, and turns to other holders when one fails or falls silent. Its state lives on one loop.
 */
public final class ScanCoordinator implements AutoCloseable {
  static final long CALL_TIMEOUT_MILLIS = 20_000;

  private static final int MAX_ATTEMPTS_AT_ONCE = 64;
  private static final int UNRELAYED_AT_ONCE = 8;
  private static final long RETRY_PAUSE_MILLIS = 100;

  /** How long a read goes on with no holder for some rows, before it is refused. */
  private static final long PATIENCE_MILLIS = 4000;

  /** The same while a holder that was too slow to answer is alive, as in a burst of load. */
  private static final long BUSY_PATIENCE_MILLIS = 12_000;

  /**
   * One holder may be cut off from the key shards or the bucket. If two are, each other would wait
   * as long.
   */
  private static final int MOST_REFUSALS_FOR_REACH = 2;

  /** What a read has done so far. It is complete once its pages cover all planned rows. */
  public record Progress(ScanStats scanned, int pages, int retries, boolean isComplete) {}

  private final ReadService.Shared shared;
  private final long id;
  private final Loop loop;
  private final ReadPlan plan;
  private final Fragment fragment;
  private final Tiling tiling;
  private final Buffers buffers;

  /** Made on the caller's thread, since a large table's would hold up other reads. */
  private final Map<Integer, List<Need>> firstPlacement;

  private final ArrayDeque<ReadAttempt> unsent = new ArrayDeque<>();

  /** Those whose last page was wide. They are sent last, one at a time, and never ahead. */
  private final ArrayDeque<ReadAttempt> unsentWide = new ArrayDeque<>();

  private final WidePages.Permit permit;
  private final PlaceInLine line;
  private final Stragglers stragglers;
  private final WorkStealing workStealing = new WorkStealing();
  private final Set<ReadAttempt> awaited = new LinkedHashSet<>();
  private final ArrayDeque<Page> pages = new ArrayDeque<>();

  /** Those whose call is still out, whether or not their rows have been asked of others. */
  private final Set<ReadAttempt> unanswered = new LinkedHashSet<>();

  private final Set<Long> fruitful = new HashSet<>();
  private @Nullable CompletableFuture<Optional<List<Batch>>> consumer;
  private @Nullable WinnowException failure;
  private @Nullable WinnowException damage;
  private String lastReason = "";
  private volatile long stuckSinceMillis = Long.MAX_VALUE;
  private volatile BooleanSupplier yields = () -> false;
  private boolean metSilence;
  private int pulls;
  private int refusalsForReach;

  private volatile Progress progress = new Progress(ScanStats.ZERO, 0, 0, false);

  ScanCoordinator(ReadService.Shared shared, long id, ReadPlan plan, Fragment fragment) {
    this.shared = shared;
    this.id = id;
    this.loop = shared.loop();
    this.plan = plan;
    this.fragment = fragment;
    this.tiling = new Tiling(plan);
    this.line = new PlaceInLine(shared, id, fragment);
    this.stragglers = new Stragglers(shared, awaited, this::askOthersToo, this::giveUp);
    this.permit = shared.widePages().new Permit(this::advance);
    this.buffers = plan.firstSeq() >= 0 ? shared.tailBuffers() : shared.reportBuffers();
    this.firstPlacement = shared.place(plan.parts().stream().map(Need::new).toList());
  }

  /**
   * The next rows, or empty once every planned row has been covered exactly once. The first call
   * starts the read, and each waits for the one before.
   */
  public CompletableFuture<Optional<List<Batch>>> next() {
    CompletableFuture<Optional<List<Batch>>> result = new CompletableFuture<>();
    loop.execute(
        () -> {
          consumer = result;
          permit.giveBack();
          if (pulls++ == 0) {
            enqueue(firstPlacement);
            if (fragment.isUnrelayed()) {
              List<ReadAttempt> shuffled = new ArrayList<>(unsent);
              Collections.shuffle(shuffled, shared.host().random());
              unsent.clear();
              unsent.addAll(shuffled);
            } else if (unsent.size() > shared.directNodes() && fragment.merges()) {
              List<ReadAttempt> relayed =
                  ReadAttempt.throughRelays(unsent, shared, fragment.sketch() != null);
              unsent.clear();
              unsent.addAll(relayed);
              line.enter(plan, this::advance);
            }
          }
          advance();
        });
    return result;
  }

  /** Has its pages asked for one priority lower whenever this holds. The reads' loop tests it. */
  public void yieldWhile(BooleanSupplier condition) {
    yields = condition;
  }

  /** Says that the consumer has reserved its last page, and may not pull again for long. */
  public void pageIsReserved() {
    if (permit.isHeld()) {
      loop.execute(permit::giveBack);
    }
  }

  /** Whether it has found no holder for some rows. */
  public boolean isStuck() {
    return stuckSinceMillis != Long.MAX_VALUE;
  }

  public Progress progress() {
    return progress;
  }

  /** Once the read is complete: its plan, less the extents in which no row passed the filter. */
  public ReadPlan fruitfulPlan() {
    return plan.only(fruitful);
  }

  /** Asks for nothing more, and stops the holders. */
  @Override
  public void close() {
    loop.execute(() -> fail(new WinnowException(SqlState.CANCELED, "the read was closed")));
  }

  private void advance() {
    CompletableFuture<Optional<List<Batch>>> waiting = consumer;
    if (waiting != null && (failure != null || !pages.isEmpty() || tiling.isComplete())) {
      consumer = null;
      permit.stopWaiting();
      if (failure != null) {
        waiting.completeExceptionally(failure);
      } else if (pages.isEmpty()) {
        waiting.complete(Optional.empty());
      } else {
        buffers.hold(-pages.getFirst().sizeBytes());
        waiting.complete(Optional.of(pages.removeFirst().batches()));
      }
    }
    if (failure != null || tiling.isComplete()) {
      line.leave();
    }
    while (failure == null && !line.waits() && !unsent.isEmpty() && maySend()) {
      send(unsent.removeFirst(), false);
    }
    while (consumer != null && awaited.isEmpty() && !unsentWide.isEmpty() && permit.take()) {
      send(unsentWide.removeFirst(), true);
    }
  }

  /** A consumer that has pulled only once may want no more, as under a LIMIT. */
  private boolean maySend() {
    if (consumer != null && awaited.isEmpty()) {
      return true;
    }
    return (consumer != null || pulls > 1)
        && awaited.size() + pages.size()
            < (fragment.isUnrelayed() ? UNRELAYED_AT_ONCE : MAX_ATTEMPTS_AT_ONCE)
        && pages.size() <= 1
        && (buffers.hasRoom() || (consumer != null && fragment.aggregates()));
  }

  private void place(List<Need> needs) {
    List<Need> missing = needs.stream().filter(need -> tiling.lacks(need.extent)).toList();
    enqueue(shared.place(missing));
  }

  /**
   * Holders that got some of their rows done go on with the rest. Those that the relay left behind
   * are slow or gone, and waiting for them a second time would only add to their load.
   */
  private void afterRelay(ReadAttempt attempt, List<Need> rest, Page page) {
    Set<Long> touched = page.covered().stream().map(ReadPiece::extent).collect(Collectors.toSet());
    Set<Need> open = new HashSet<>(rest);
    List<ReadAttempt> next = new ArrayList<>();
    for (ReadAttempt share : attempt.relayed) {
      List<Need> left = share.needs.stream().filter(open::contains).toList();
      boolean isUntouched = share.needs.stream().noneMatch(need -> touched.contains(need.extent));
      stragglers.relayed(attempt, share.node, isUntouched && !left.isEmpty());
      if (isUntouched) {
        place(left.stream().filter(need -> !need.hasHolderBesides(share.node)).toList());
        retry(left.stream().filter(need -> need.hasHolderBesides(share.node)).toList(), share.node);
      } else if (!left.isEmpty()) {
        next.add(new ReadAttempt(share.node, attempt.turn + 1, left));
      }
    }
    unsent.addAll(ReadAttempt.through(attempt.node, attempt.turn + 1, spread(next)));
  }

  /**
   * In a large cluster, any free holder takes over from one that has not finished an aggregate.
   * Otherwise it has to be much quicker, since the other has the cached pages, the join tables or
   * the summaries of new rows.
   */
  private List<ReadAttempt> spread(List<ReadAttempt> unfinished) {
    HolderSpeeds speeds = shared.holderSpeeds();
    boolean movesFreely =
        !shared.routes().isDirect()
            && fragment.aggregates()
            && fragment.inputs().isEmpty()
            && plan.firstSeq() < 0;
    if (unfinished.stream().noneMatch(attempt -> movesFreely || speeds.isDelayed(attempt.node))) {
      return unfinished;
    }
    Set<Integer> atWork =
        Stream.of(awaited, unsent, unsentWide)
            .flatMap(Collection::stream)
            .flatMap(attempt -> attempt.toHolders().stream())
            .map(attempt -> attempt.node)
            .collect(Collectors.toSet());
    return workStealing.spread(
        unfinished,
        (holder, taker) ->
            !atWork.contains(taker)
                && shared.routes().seemsPrompt(taker)
                && (movesFreely ? !speeds.isSlow(taker) : speeds.isSlowerThan(holder, taker)));
  }

  private void enqueue(Map<Integer, List<Need>> placement) {
    placement.forEach(
        (node, placed) -> {
          if (node == Network.NOBODY) {
            if (!isStuck()) {
              stuckSinceMillis = shared.host().nowMillis();
            }
            long pauseMillis = firstLost(placed) == null ? RETRY_PAUSE_MILLIS : 0;
            loop.after(pauseMillis, () -> tryAllAgain(placed));
          } else {
            unsent.addLast(new ReadAttempt(node, 0, placed));
          }
        });
  }

  /** The extents may have moved, or their holders come back. */
  private void tryAllAgain(List<Need> needs) {
    Need stuck = needs.stream().filter(need -> tiling.lacks(need.extent)).findFirst().orElse(null);
    if (failure != null || stuck == null) {
      return;
    }
    LedgerState state = shared.ledger().state();
    ExpiryBound floor = state.catalog().floorOf(plan.table());
    if (state.catalog().table(plan.table()) == null) {
      fail(new WinnowException(SqlState.UNDEFINED_TABLE, "the table has been dropped"));
    } else if (Math.max(plan.firstSeq(), plan.floor()) < floor.freed()
        && fragment.scan().mode() != Plan.Mode.KEYS) {
      fail(floor.refusal(plan.watermark()));
    } else if (shared.host().nowMillis() - stuckSinceMillis >= patienceMillis(state, stuck)) {
      refuse(stuck);
    } else {
      List<Long> extents = needs.stream().map(need -> need.extent).toList();
      Callbacks.on(
          loop,
          shared.volumes().holders(state, plan.table(), extents),
          holders -> placeAnew(needs, holders),
          this::fail);
    }
  }

  private void placeAnew(List<Need> needs, Map<Long, List<Integer>> holders) {
    if (needs.stream()
        .anyMatch(need -> tiling.lacks(need.extent) && !holders.containsKey(need.extent))) {
      try {
        ExpiredRows.requireKeysKept(shared.ledger().state(), plan.watermark(), fragment.scan());
      } catch (WinnowException forgotten) {
        fail(forgotten);
        return;
      }
    }
    for (Need need : needs) {
      need.holders = holders.getOrDefault(need.extent, List.of());
      need.failedOn.clear();
    }
    Need lost = firstLost(needs);
    if (lost != null) {
      refuse(lost);
      return;
    }
    place(needs);
    advance();
  }

  private @Nullable Need firstLost(List<Need> needs) {
    return needs.stream()
        .filter(need -> tiling.lacks(need.extent) && shared.lost().include(need.holders))
        .findFirst()
        .orElse(null);
  }

  private void refuse(Need stuck) {
    shared.lost().add(stuck.holders);
    fail(damage != null ? damage : unavailable(stuck));
  }

  private long patienceMillis(LedgerState state, Need need) {
    boolean alive =
        shared.ledger().leader() != Network.NOBODY
            && need.holders.stream().anyMatch(state.cluster()::isUp);
    return metSilence && alive
        ? shared.host().patience().millis(BUSY_PATIENCE_MILLIS)
        : PATIENCE_MILLIS;
  }

  private WinnowException unavailable(Need need) {
    return new WinnowException(
        SqlState.UNAVAILABLE,
        "none of the nodes %s that hold extent %d can read it: %s"
            .formatted(need.holders, need.extent, lastReason),
        "Try again. winnow status shows which nodes are down.");
  }

  private void send(ReadAttempt attempt, boolean permitted) {
    List<ReadPiece> pieces = attempt.missingIn(tiling);
    if (pieces.isEmpty()) {
      return;
    }
    int usualBytes =
        attempt.turn == 0 || plan.firstSeq() >= 0
            ? shared.sizes().expectedBytes(fragment)
            : Integer.MAX_VALUE;
    int pageBytes =
        Math.min(
            buffers.pageBytes(attempt.turn, fragment, pieces), PageSizes.allowedBytes(usualBytes));
    // Many holders are asked at once, and their wide pages would fill the heap as they arrive.
    boolean takesWide = permitted || fragment.sketch() != null || !attempt.relayed.isEmpty();
    ScanRequest request =
        new ScanRequest(
            id,
            plan.ledgerIndex(),
            plan.firstSeq(),
            plan.floor(),
            plan.watermark(),
            yields.getAsBoolean() ? fragment.yielding() : fragment,
            pieces,
            pageBytes,
            takesWide ? Long.MAX_VALUE : shared.widePages().wideBytes(),
            attempt.turn);
    awaited.add(attempt);
    int expected =
        usualBytes < PageSizes.SMALL_BYTES
            ? 0
            : Math.min(usualBytes, Buffers.expectedBytes(request));
    buffers.expect(
        expected,
        fragment.aggregates(),
        request.fragment().priority(),
        () -> call(attempt, request, expected));
  }

  private void call(ReadAttempt attempt, ScanRequest request, int expectedBytes) {
    attempt.expectedBytes = expectedBytes;
    if (!awaited.contains(attempt)) {
      stopAwaiting(attempt);
      return;
    }
    unanswered.add(attempt);
    stragglers.sent(attempt, request);
    attempt
        .send(shared, request, tiling)
        .whenCompleteAsync((page, error) -> answered(attempt, page, error), loop);
  }

  private void askOthersToo(ReadAttempt attempt) {
    List<Need> kept = new ArrayList<>();
    List<Need> moved = new ArrayList<>();
    attempt.needs.forEach(need -> (need.hasHolderBesides(attempt.node) ? moved : kept).add(need));
    attempt.needs = kept;
    metSilence = true;
    if (kept.isEmpty()) {
      stopAwaiting(attempt);
    }
    retry(moved, attempt.node);
    advance();
  }

  private void giveUp(ReadAttempt attempt) {
    lastReason = "node " + attempt.node + " does not answer";
    metSilence = true;
    retry(stopAwaiting(attempt), attempt.node);
    advance();
  }

  /** A page that comes after its rows were asked of another holder still counts, if it is first. */
  private void answered(ReadAttempt attempt, @Nullable Page page, @Nullable Throwable error) {
    unanswered.remove(attempt);
    List<Need> needs = stopAwaiting(attempt);
    if (failure != null) {
      return;
    }
    boolean wide =
        page != null
            && fragment.sketch() == null
            && page.isWiderThan(shared.widePages().wideBytes());
    if ((page != null && page.withheld()) || (wide && (consumer == null || !permit.take()))) {
      // The page is dropped, and asked for again when it can be taken at once.
      for (ReadAttempt asked : attempt.toHolders()) {
        unsentWide.addLast(
            new ReadAttempt(asked.node, asked.turn, asked == attempt ? needs : asked.needs));
      }
    } else if (page != null) {
      stragglers.answered(attempt, page);
      shared.sizes().note(fragment, page);

      accept(page);
      boolean idle = page.covered().isEmpty() && page.lacking().isEmpty();
      List<Need> rest = new ArrayList<>();
      List<Need> lacking = new ArrayList<>();
      for (Need need : needs) {
        if (idle || page.lacking().stream().anyMatch(lack -> lack.extent() == need.extent)) {
          lacking.add(need);
        } else if (tiling.lacks(need.extent)) {
          rest.add(need);
        }
      }
      if (!attempt.relayed.isEmpty()) {
        afterRelay(attempt, rest, page);
      } else if (!rest.isEmpty()) {
        List<ReadAttempt> next = List.of(new ReadAttempt(attempt.node, attempt.turn + 1, rest));
        (wide ? unsentWide : unsent).addAll(wide ? next : spread(next));
      }
      retry(lacking, attempt.node);
    } else if (error != null) {
      WinnowException cause = WinnowException.of(error);
      if (SlowReads.isNoPlace(cause)) {
        loop.after(SlowReads.PAUSE_MILLIS, () -> askAgain(attempt, needs));
      } else if ((KeyLookup.isOutOfReach(cause) || Store.isBucketOutOfReach(cause))
          && ++refusalsForReach >= MOST_REFUSALS_FOR_REACH
          && needs.stream().anyMatch(need -> tiling.lacks(need.extent))) {
        fail(cause);
      } else if (cause.state().equals(SqlState.UNAVAILABLE)
          || (isOfOneDisk(cause)
              && needs.stream().allMatch(need -> need.hasHolderBesides(attempt.node)))
          || needs.stream().noneMatch(need -> tiling.lacks(need.extent))) {
        // If others have taken over all its rows, they meet any error that lies in the query.
        lastReason = cause.getMessage();
        retry(needs, attempt.node);
      } else {
        fail(cause);
      }
    }
    advance();
  }

  private void askAgain(ReadAttempt attempt, List<Need> needs) {
    for (ReadAttempt asked : attempt.toHolders()) {
      unsent.addLast(
          new ReadAttempt(asked.node, asked.turn, asked == attempt ? needs : asked.needs));
    }
    advance();
  }

  /** A holder whose groups have to spill fails if its disk is full, where another may not. */
  static boolean isOfOneDisk(WinnowException failure) {
    return failure.state().equals(SqlState.IO_ERROR) || failure.state().equals(SqlState.DISK_FULL);
  }

  private void accept(Page page) {
    for (Page.Lack lack : page.lacking()) {
      lastReason = lack.reason();
      if (lack.damaged()) {
        damage =
            new WinnowException(
                SqlState.DATA_CORRUPTED,
                "no undamaged copy of extent " + lack.extent() + " can be read: " + lack.reason(),
                "winnow status shows the nodes that are down, and the repairs under way.");
      }
    }
    if (page.covered().isEmpty() || !tiling.claim(page.covered())) {
      return;
    }
    stuckSinceMillis = Long.MAX_VALUE;
    LongStream.of(page.fruitful()).forEach(fruitful::add);
    progress =
        new Progress(
            progress.scanned.plus(page.stats()),
            progress.pages + 1,
            progress.retries,
            tiling.isComplete());
    if (!page.batches().isEmpty()) {
      buffers.hold(page.sizeBytes());
      pages.addLast(page);
    }
  }

  private void retry(List<Need> needs, int failedOn) {
    if (!needs.isEmpty()) {
      needs.forEach(need -> need.failedOn.add(failedOn));
      workStealing.passOver(failedOn);
      progress =
          new Progress(progress.scanned, progress.pages, progress.retries + 1, progress.isComplete);
      shared.retries().increment();
      place(needs);
    }
  }

  /** Returns what was still asked of it alone. */
  private List<Need> stopAwaiting(ReadAttempt attempt) {
    awaited.remove(attempt);
    buffers.forget(attempt.expectedBytes);
    attempt.expectedBytes = 0;
    if (buffers.hasQueue()) {
      loop.execute(buffers::admitQueued);
    }
    if (attempt.timer != null) {
      attempt.timer.cancel();
    }
    List<Need> needs = attempt.needs;
    attempt.needs = List.of();
    return needs;
  }

  private void fail(WinnowException cause) {
    failure = failure == null ? cause : failure;
    if (!fragment.inputs().isEmpty()) {
      // Their holders keep its join tables for the next page.
      Stream.concat(unsent.stream().filter(attempt -> attempt.turn > 0), unsentWide.stream())
          .forEach(unanswered::add);
    }
    for (ReadAttempt attempt : unanswered) {
      for (ReadAttempt asked : attempt.toHolders()) {
        asked.takers.forEach(node -> shared.network().send(node, new Cancel(id)));
      }
    }
    unanswered.clear();
    permit.giveBack();
    List.copyOf(awaited).forEach(this::stopAwaiting);
    pages.forEach(page -> buffers.hold(-page.sizeBytes()));
    pages.clear();
    advance();
  }
}
