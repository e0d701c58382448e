package winnow.query.engine;

import java.util.Set;
import java.util.function.Supplier;
import winnow.query.exec.function.Stability;
import winnow.query.plan.Plan;
import winnow.query.rewrite.Plans;
import winnow.query.schedule.WorkKind;
import winnow.query.sql.Explain;
import winnow.query.sql.Planned;

/**
 * A statement's plan, with what its runs need to know of it.
 *
 * @param identity equal for statements that have the same plan
 * @param planned may have to plan it again, so only a run that has begun asks for it
 * @param tables the ids of those that it scans
 * @param bytes about how much heap it takes
 * @param shape see {@link WorkKind}
 * @param mayStartOver whether a run that was begun and dropped leaves no trace
 * @param mayBeShared whether equal askers can be given one run's rows, which come at its end
 */
record Compiled(
    Object identity,
    Supplier<Planned> planned,
    Set<Long> tables,
    long bytes,
    long shape,
    boolean mayStartOver,
    boolean mayBeShared) {
  private static final Set<String> WITH_EFFECTS =
      Set.of("pg_sleep", "pg_cancel_backend", "pg_terminate_backend");

  Compiled keptBy(Supplier<Planned> keeper) {
    return new Compiled(identity, keeper, tables, bytes, shape, mayStartOver, mayBeShared);
  }

  static Compiled of(Object identity, Planned planned, long bytes) {
    Plan plan = planned.plan();
    boolean mayBeShared =
        planned.explain() == Explain.NONE
            && Plans.hasScan(plan)
            && Plans.has(plan, each -> each instanceof Plan.Aggregate || each instanceof Plan.Sort)
            && !Plans.has(plan, Plan.SystemScan.class::isInstance)
            && Plans.scans(plan).noneMatch(scan -> scan.mode() == Plan.Mode.KEYS)
            && Stability.SNAPSHOT.covers(plan);
    return new Compiled(
        identity,
        () -> planned,
        Plans.tables(plan),
        bytes,
        WorkKind.shapeOf(plan),
        !Plans.calls(plan, WITH_EFFECTS),
        mayBeShared);
  }
}
