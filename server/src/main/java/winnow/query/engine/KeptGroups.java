package winnow.query.engine;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.base.host.Host;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Bookmark;
import winnow.cluster.ledger.Extent;
import winnow.cluster.ledger.Extents;
import winnow.cluster.ledger.Frozen;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Restoration;
import winnow.query.engine.kept.GroupKeepers;
import winnow.query.engine.kept.GroupMerge;
import winnow.query.engine.kept.GroupMessages;
import winnow.query.engine.kept.GroupRun;
import winnow.query.engine.kept.KeptLayout;
import winnow.query.engine.kept.RunFolder;
import winnow.query.engine.kept.RunStack;
import winnow.query.plan.Bindings;
import winnow.query.plan.Expr;
import winnow.query.schedule.Priority;

/**
 * One aggregate on its keeper, at one floor of its table. It goes forward in steps, each of which
 * adds a run. All readers that wait share the next step. Safe from any thread.
 */
final class KeptGroups {
  private static final Logger LOG = LoggerFactory.getLogger(KeptGroups.class);

  /** Each step costs all holders of new rows a request, however few those are. */
  private static final long LEAST_STEP_MILLIS = 15;

  private static final long STEP_WAIT_MILLIS = 10_000;
  private static final long FIRST_RETRY_MILLIS = 500;
  private static final long LAST_RETRY_MILLIS = 300_000;

  /**
   * A step over more sequence numbers than this takes far longer than a scan of them for a few
   * groups.
   */
  private static final long LONG_STEP_NUMBERS = 100_000;

  /**
   * A new row of {@code latest} costs as much as the scan of one row, or of about 300 if it amends
   * one far from the others. This lies between, so the wrong choice is at most about twenty times
   * as slow.
   */
  private static final int ROWS_SCANNED_PER_ROW_BEHIND = 16;

  private final Host host;
  private final Ledger ledger;
  private final KeeperWork work;
  private final RunFolder folder;
  private final KeptLayout layout;
  private final String name;
  private final RunStack stack;
  private final AtomicInteger readers = new AtomicInteger();

  private CompletableFuture<Boolean> step = CompletableFuture.completedFuture(true);
  private volatile long steppedMillis;
  private volatile String error = "";
  private long retryMillis;
  private long failedMillis;

  KeptGroups(
      Host host, Ledger ledger, KeeperWork work, RunFolder folder, KeptLayout layout, String name) {
    this.host = host;
    this.ledger = ledger;
    this.work = work;
    this.folder = folder;
    this.layout = layout;
    this.name = name;
    stack = new RunStack(folder, name, folder.recover(name, ledger::includes));
    if (stack.start() > 0) {
      stack.dropBefore(Long.MAX_VALUE);
    }
    steppedMillis = host.nowMillis() - LAST_RETRY_MILLIS;
  }

  RunStack stack() {
    return stack;
  }

  KeptLayout layout() {
    return layout;
  }

  GroupMessages.ViewCopy describe(long view) {
    try (RunStack.Pinned all = stack.pin(Long.MAX_VALUE)) {
      return new GroupMessages.ViewCopy(
          view,
          ledger.self(),
          all.watermark(),
          all.runs().stream().mapToLong(GroupRun::groups).sum(),
          all.runs().stream().mapToLong(GroupRun::sizeBytes).sum(),
          error);
    }
  }

  /** Starts a step if none has begun for so long, and the merges that are due. */
  void tend(long pauseMillis) {
    if (stack.watermark() < ledger.state().watermark()
        && (stack.watermark() == 0 || host.nowMillis() - steppedMillis >= pauseMillis)) {
      var _ = step(Long.MAX_VALUE);
    }
    merge();
  }

  /** Runs that add up to the asked groups, at a watermark that the asker takes. */
  RunStack.Pinned pin(GroupMessages.Open open) {
    long wanted = open.page().bindings().watermark();
    if (stack.watermark() < wanted && seemsCutOff()) {
      // Groups without a view are stepped only by their readers, and only a step clears the error.
      var _ = step(wanted);
      throw new WinnowException(SqlState.UNAVAILABLE, "this keeper cannot reach the newest rows");
    }
    boolean whole = open.onKeys().equals(Expr.Literal.TRUE);
    boolean alone = readers.incrementAndGet() == 1;
    try {
      boolean isFarBehind = wanted - stack.watermark() > LONG_STEP_NUMBERS;
      if (stack.watermark() > 0 && (whole || (open.orLater() && !(alone && isFarBehind)))) {
        reach(wanted, open.orLater() ? Long.MAX_VALUE : wanted);
      } else if (isFarBehind && !alone) {
        var _ = step(wanted);
      }
      RunStack.Pinned kept = stack.pin(open.orLater() ? Long.MAX_VALUE : wanted);
      if (kept.runs().isEmpty()) {
        throw new WinnowException(
            SqlState.UNAVAILABLE, "the groups at this watermark are not kept");
      }
      return kept.watermark() >= wanted ? kept : withTail(kept, open);
    } finally {
      readers.decrementAndGet();
    }
  }

  /**
   * Whether the last step found something unavailable, and a node that is up still seems out of
   * reach. A reader is then better off with the other keeper than waiting for the same failure.
   */
  private boolean seemsCutOff() {
    return error.equals(SqlState.UNAVAILABLE.code())
        && ledger.state().cluster().active().stream()
            .anyMatch(member -> member.up() && host.network().suspects(member.id()));
  }

  /** Adds a run that is only for this reader. */
  private RunStack.Pinned withTail(RunStack.Pinned kept, GroupMessages.Open open) {
    Bindings bindings = open.page().bindings();
    GroupRun.Span span = new GroupRun.Span(kept.watermark(), bindings.watermark(), Bookmark.NONE);
    try {
      if (layout.subtracts() && isLargePartOfTable(span)) {
        var _ = step(span.to());
        throw new WinnowException(SqlState.UNAVAILABLE, "these groups are too far behind");
      }
      return kept.with(
          work.run(
              KeeperWork.Sort.TAIL,
              bindings,
              query ->
                  folder.write(
                      null, span, GroupChanges.since(span.from(), query, layout, open.onKeys()))));
    } catch (RuntimeException failure) {
      kept.close();
      throw failure;
    }
  }

  /** An estimate, for which a segment's rows are spread evenly over its numbers. */
  private boolean isLargePartOfTable(GroupRun.Span span) {
    if (span.to() - span.from() <= LONG_STEP_NUMBERS) {
      return false;
    }
    long table = layout.shown().table();
    Extents extents = ledger.state().extents();
    long all = extents.sumsOf(table).rows();
    double within = 0;
    for (Frozen segment : extents.frozenOf(table).overlapping(span.from(), span.to())) {
      double shared =
          Math.min(span.to(), segment.endSeq()) - Math.max(span.from(), segment.firstSeq());
      within += segment.rows() * shared / Math.max(1, segment.endSeq() - segment.firstSeq());
    }
    for (Extent extent : extents.unfrozen().values()) {
      if (extent.table() == table) {
        all += extent.rows();
        within += extent.seqs().rowsBelow(span.to()) - extent.seqs().rowsBelow(span.from());
      }
    }
    return within > Math.max(LONG_STEP_NUMBERS, all / ROWS_SCANNED_PER_ROW_BEHIND);
  }

  /** Gives up after a while, or if a step fails. */
  private void reach(long least, long most) {
    long deadline = host.nowMillis() + STEP_WAIT_MILLIS;
    boolean goesOn = true;
    while (goesOn && stack.watermark() < least && host.nowMillis() < deadline) {
      goesOn =
          WinnowException.await(
              step(most)
                  .copy()
                  .completeOnTimeout(false, deadline - host.nowMillis(), TimeUnit.MILLISECONDS));
    }
  }

  /**
   * The step under way, or a new one up to this watermark at most. It says whether it succeeded.
   */
  private synchronized CompletableFuture<Boolean> step(long most) {
    if (step.isDone()) {
      step = isResting() ? CompletableFuture.completedFuture(false) : attempt(() -> advance(most));
    }
    return step;
  }

  private void advance(long most) {
    Uninterruptibles.sleepUninterruptibly(
        Duration.ofMillis(steppedMillis + LEAST_STEP_MILLIS - host.nowMillis()));
    steppedMillis = host.nowMillis();
    LedgerState state = ledger.state();
    long from = stack.watermark();
    GroupRun.Span span =
        new GroupRun.Span(
            stack.end(), Math.min(most, state.watermark()), ledger.bookmark(state.index()));
    if (span.to() <= from) {
      return;
    }
    Restoration.requireReadable(state.catalog(), span.to());
    GroupRun run =
        work.run(
            from == 0 ? KeeperWork.Sort.BUILD : KeeperWork.Sort.STEP,
            bindings(
                span.to(), span.to() - from <= LONG_STEP_NUMBERS ? Priority.HIGH : Priority.NORMAL),
            query -> {
              if (stack.isDropped()
                  || !name.equals(GroupKeepers.nameOf(layout, 0, query.state(), span.to()))) {
                throw new WinnowException(SqlState.UNAVAILABLE, "they are being replaced");
              }
              return folder.write(
                  name, span, GroupChanges.since(from, query, layout, Expr.Literal.TRUE));
            });
    stack.add(run, host.nowMillis());
    noteSuccess();
    merge();
  }

  /** Starts a merge, if one is due. */
  void merge() {
    RunStack.Merge due = isResting() ? null : stack.beginMerge(host.nowMillis());
    if (due != null) {
      var _ = attempt(() -> merge(due));
    }
  }

  private void merge(RunStack.Merge due) {
    try (due) {
      work.run(
          KeeperWork.Sort.MERGE,
          bindings(due.span().to(), Priority.LOW),
          query -> {
            due.run(new GroupMerge(layout, query.execution()));
            return true;
          });
    }
    merge();
  }

  /** Thousands of readers may wait for one short step, and none waits for a merge. */
  private Bindings bindings(long watermark, Priority priority) {
    return new Bindings(
        Bindings.NONE.arguments(), watermark, layout.zone().getId(), 0, 0, priority.asSettings());
  }

  private CompletableFuture<Boolean> attempt(Runnable change) {
    return KeeperWork.inBackground(
            () -> {
              change.run();
              return true;
            })
        .exceptionally(this::noteFailure);
  }

  private synchronized boolean noteFailure(Throwable failure) {
    WinnowException cause = WinnowException.of(failure);
    if (!cause.state().code().equals(error) && !stack.isDropped()) {
      LOG.info("The kept groups {} stay behind: {}", name, cause.getMessage());
    }
    error = cause.state().code();
    failedMillis = host.nowMillis();
    retryMillis = Math.clamp(retryMillis + retryMillis / 4, FIRST_RETRY_MILLIS, LAST_RETRY_MILLIS);
    return false;
  }

  private synchronized void noteSuccess() {
    error = "";
    retryMillis = 0;
  }

  private synchronized boolean isResting() {
    return retryMillis > 0 && host.nowMillis() - failedMillis < retryMillis;
  }
}
