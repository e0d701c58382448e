package winnow.query.engine;

import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.BytesColumn;
import winnow.base.value.Identifiers;
import winnow.query.coordination.Pulled;
import winnow.query.coordination.QueryAttempt;
import winnow.query.coordination.RemoteRows;
import winnow.query.exchange.ShuffledRows;
import winnow.query.plan.Plan;
import winnow.query.projected.KeptRows;
import winnow.query.read.ReadPlan;
import winnow.query.read.ScanCoordinator;
import winnow.query.read.ScanStats;
import winnow.query.schedule.QueryTimes;
import winnow.query.split.OneRow;
import winnow.query.sql.PlanText;

/** The lines of EXPLAIN: the coordinator's plan, and then where each of its inputs comes from. */
final class Explanation {

  private Explanation() {}

  static Batches ofPlan(QueryAttempt query, Plan plan) {
    return asRows(describe(query, LocalPlan.foreseen(query, plan)));
  }

  static Batches ofRun(QueryAttempt query, Plan plan) {
    query.analyze();
    CompilationMXBean compiler = ManagementFactory.getCompilationMXBean();
    long compiledMillis = compiler.getTotalCompilationTime();
    Plan local = LocalPlan.of(query, plan);
    long rows = 0;
    try (Batches result = query.run(local)) {
      for (Batch batch = result.next(); batch != null; batch = result.next()) {
        rows += batch.rows();
      }
    }
    long nanos = query.ticket().ageNanos();
    List<String> lines = describe(query, local);
    lines.add("Watermark: " + query.watermark());
    lines.add("Rows: " + rows);
    lines.add(whereTimeWent(query.ticket().times(), nanos));
    lines.add(
        "This node's JVM meanwhile: compiling "
            + (compiler.getTotalCompilationTime() - compiledMillis)
            + " ms");
    lines.add("Execution Time: " + millis(nanos));
    return asRows(lines);
  }

  private static String whereTimeWent(QueryTimes times, long allNanos) {
    long queue = times.nanos(QueryTimes.Phase.QUEUE);
    long memory = times.nanos(QueryTimes.Phase.MEMORY);
    long holders = times.nanos(QueryTimes.Phase.HOLDERS);
    return "Time: queue %s, memory %s, holders %s, computing %s"
        .formatted(
            millis(queue),
            millis(memory),
            millis(holders),
            millis(allNanos - queue - memory - holders));
  }

  private static String millis(long nanos) {
    return String.format(Locale.ROOT, "%.3f ms", (double) nanos / 1e6);
  }

  private static List<String> describe(QueryAttempt query, Plan local) {
    List<String> lines = new ArrayList<>(PlanText.lines(local));
    for (int id = 0; id < query.inputs().size(); id++) {
      String input = "Input " + id + ": ";
      switch (query.inputs().get(id)) {
        case RemoteRows remote -> {
          BytesColumn keys = remote.keys();
          lines.add(
              input
                  + "on holders"
                  + (keys == null ? "" : ", through the key index (keys: " + keys.size() + ")"));
          PlanText.lines(remote.fragment().plan()).forEach(line -> lines.add("  " + line));
          addCosts(remote, lines);
        }
        case KeptRows kept -> {
          List<String> own = kept.explanation();
          lines.add(input + own.getFirst());
          lines.addAll(own.subList(1, own.size()));
        }
        case OneRow row ->
            lines.add(
                input + "one row of " + row.scan().table().name() + ", through the key index");

        case Pulled side ->
            lines.add(
                input
                    + "read ahead to learn its size (rows: "
                    + (side.isWhole() ? "" : "over ")
                    + side.rows()
                    + ")");
        case ShuffledRows shuffled -> {
          lines.add(input + "across nodes");
          PlanText.lines(shuffled.plan()).forEach(line -> lines.add("  " + line));
          lines.add("  " + shuffled.progress());
        }
        default -> lines.add(input + "made from the inputs above");
      }
    }
    return lines;
  }

  private static void addCosts(RemoteRows remote, List<String> lines) {
    ReadPlan plan = remote.plan();
    ScanCoordinator.Progress progress = remote.progress();
    if (plan == null || progress == null) {
      return;
    }
    ScanStats scanned = progress.scanned();
    if (remote.index() != null) {
      lines.add("  Found through index " + Identifiers.quote(remote.index()));
    }
    if (plan.firstSeq() > 0) {
      lines.add("  Read from sequence number " + plan.firstSeq());
    }
    lines.add("  Segments: %d, pruned: %d".formatted(plan.parts().size(), scanned.extentsPruned()));
    if (scanned.extentsTotaled() > 0) {
      lines.add("  Segments answered from their totals: " + scanned.extentsTotaled());
    }
    lines.add(
        "  Rows skipped: %d, examined: %d, excluded: %d, passed: %d"
            .formatted(
                scanned.rowsSkipped(),
                scanned.rowsExamined(),
                scanned.rowsExcluded(),
                scanned.rowsPassed()));
    lines.add("  Pages: %d, retries: %d".formatted(progress.pages(), progress.retries()));
    lines.add("  Processor time: " + millis(1000 * scanned.cpuMicros()));
  }

  private static Batches asRows(List<String> lines) {
    return Batches.of(List.of(Batch.of(BytesColumn.of(lines.toArray(String[]::new)))));
  }
}
