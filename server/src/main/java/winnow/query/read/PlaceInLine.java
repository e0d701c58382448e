package winnow.query.read;

import org.jspecify.annotations.Nullable;
import winnow.cluster.overlay.Routes;
import winnow.query.schedule.WorkKind;

/** One read's place among the {@link WideReads}, on its coordinator's loop. */
final class PlaceInLine {
  /** A read of fewer rows is not wide. */
  private static final long LEAST_ROWS = 1 << 27;

  /** A read starts anyway after this, as it does if the line's keeper fails. */
  private static final long WAIT_MILLIS = 120_000;

  private record Line(int keeper, WorkKind kind) {}

  private final Reads.Shared shared;
  private final long read;
  private final Fragment fragment;
  private @Nullable Line line;
  private boolean waits;

  PlaceInLine(Reads.Shared shared, long read, Fragment fragment) {
    this.shared = shared;
    this.read = read;
    this.fragment = fragment;
  }

  boolean waits() {
    return waits;
  }

  /** If the read has to wait, {@code started} runs when it no longer does. */
  void enter(ReadPlan plan, Runnable started) {
    if (shared.routes().isDirect() || plan.rows() < LEAST_ROWS) {
      return;
    }
    // The scans of one query have a line each, as have those that read only newer rows.
    long shape = 2 * WorkKind.shapeOf(fragment.plan()) + (plan.firstSeq() > 0 ? 1 : 0);
    int keeper =
        Routes.keeperOf(shape, shared.ledger().state().cluster(), shared.network())
            .orElse(shared.ledger().self());
    line = new Line(keeper, new WorkKind(fragment.kind().priority(), shape));
    waits = true;
    shared
        .network()
        .call(keeper, new WideReads.Enter(line.kind, read), WAIT_MILLIS)
        .whenCompleteAsync(
            (_, _) -> {
              waits = false;
              started.run();
            },
            shared.loop());
  }

  void leave() {
    if (line != null) {
      shared.network().send(line.keeper, new WideReads.Leave(line.kind, read));
      line = null;
    }
  }
}
