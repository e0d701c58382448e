package winnow.query.read;

import org.jspecify.annotations.Nullable;
import winnow.cluster.overlay.Routes;
import winnow.query.schedule.WorkKind;

/** One read's place among the {@link WideReads}, on its coordinator's loop. */
final class PlaceInLine {
  /** A read of fewer rows is not wide. */
  private static final long LEAST_ROWS = 1 << 27;

  /** A read starts anyway after this, as it does if its link to the line's keeper breaks. */
  private static final long WAIT_MILLIS = 120_000;

  /** A long line is as silent as a keeper that is paused, cut off or has lost the read's place. */
  private static final long CHECK_MILLIS = 4_000;

  private static final long ANSWER_MILLIS = 1_000;

  private record Line(int keeper, WorkKind kind) {}

  private final ReadService.Shared shared;
  private final long read;
  private final Fragment fragment;
  private @Nullable Line line;
  private boolean waits;
  private long deadlineMillis;
  private int entries;

  PlaceInLine(ReadService.Shared shared, long read, Fragment fragment) {
    this.shared = shared;
    this.read = read;
    this.fragment = fragment;
  }

  boolean waits() {
    return waits;
  }

  /**
   * If the read has to wait, {@code started} runs when it no longer does. A keeper's never has to.
   * Keepers are few, each has few reads, and those last as long as it takes to sort their pages. In
   * one line, most of a projection's slices would stand idle.
   */
  void enter(ReadPlan plan, Runnable started) {
    if (shared.routes().isDirect() || fragment.isTakenWhole() || plan.rows() < LEAST_ROWS) {
      return;
    }
    // The scans of one query have a line each, as have those that read only newer rows.
    long shape = 2 * WorkKind.shapeOf(fragment.plan()) + (plan.firstSeq() > 0 ? 1 : 0);
    waits = true;
    deadlineMillis = shared.host().nowMillis() + WAIT_MILLIS;
    join(new WorkKind(fragment.kind().priority(), shape), started);
  }

  private void join(WorkKind kind, Runnable started) {
    int keeper =
        Routes.keeperOf(kind.shape(), shared.ledger().state().cluster(), shared.network())
            .orElse(shared.ledger().self());
    Line joined = new Line(keeper, kind);
    if (!joined.equals(line)) {
      leave();
    }
    line = joined;
    int entry = ++entries;
    // A call that times out makes its node a suspect, so it outlasts the wait for it.
    shared
        .network()
        .call(keeper, new WideReads.Enter(kind, read), 2 * WAIT_MILLIS)
        .whenCompleteAsync((_, _) -> start(entry, started), shared.loop());
    checkSoon(joined, entry, started);
  }

  private void checkSoon(Line joined, int entry, Runnable started) {
    shared.loop().after(CHECK_MILLIS, () -> check(joined, entry, started));
  }

  private void check(Line joined, int entry, Runnable started) {
    if (!waitsAs(entry)) {
      return;
    } else if (shared.host().nowMillis() >= deadlineMillis) {
      start(entry, started);
      leave();
      return;
    }
    long answerMillis = shared.host().patience().millis(ANSWER_MILLIS);
    shared
        .network()
        .call(joined.keeper, new WideReads.Waits(joined.kind, read), answerMillis)
        .exceptionally(_ -> false)
        .thenAcceptAsync(
            kept -> {
              if (kept) {
                checkSoon(joined, entry, started);
              } else if (waitsAs(entry)) {
                join(joined.kind, started);
              }
            },
            shared.loop());
  }

  private boolean waitsAs(int entry) {
    return waits && line != null && entry == entries;
  }

  private void start(int entry, Runnable started) {
    if (waitsAs(entry)) {
      waits = false;
      started.run();
    }
  }

  void leave() {
    if (line != null) {
      shared.network().send(line.keeper, new WideReads.Leave(line.kind, read));
      line = null;
    }
  }
}
