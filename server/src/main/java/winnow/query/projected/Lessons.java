package winnow.query.projected;

import java.time.ZoneId;
import winnow.query.coordination.QueryAttempt;
import winnow.query.plan.Plan;
import winnow.query.projection.KeptAggregate;
import winnow.query.projection.KeptShapes;
import winnow.query.projection.learn.Learning;
import winnow.query.projection.learn.LearningMessages;
import winnow.query.rewrite.KeySearch;
import winnow.query.rewrite.Plans;

/** Tells {@link Learning} of the aggregates that a projection could answer better than a scan. */
final class Lessons {
  private Lessons() {}

  /**
   * Takes note of a bound aggregate, once for a statement.
   *
   * @param isServed whether some projection matches it
   */
  static void note(
      QueryAttempt query, Plan.Aggregate bound, KeptAggregate asked, boolean isServed) {
    Learning learning = query.shared().learning();
    long statement = query.ticket().kind().shape() + asked.calls().hashCode();
    // What is learnt is computed over hidden rows too, and whether it is would tell of them.
    if (!query.context().mayRead().test(asked.table())
        || query.ticket().hasRestarted()
        || !learning.wants(statement, isServed)
        || KeptShapes.unkeptPart(bound) != null
        || asked.keysHaveSpellings()
        // A follower asks for other rows each time, and so does a look-up.
        || asked.terms().stream()
            .anyMatch(term -> term.columns().isEmpty() || term.columns().get(0))
        || Plans.scans(bound)
            .anyMatch(scan -> KeySearch.keysOf(scan) != null || readsFormerType(query, scan))) {
      return;
    }
    String role = query.context().settings().getOrDefault("current_user", "");
    String zone = ZoneId.of(query.zone()).normalized().getId();
    LearningMessages.Asked lesson = new LearningMessages.Asked(asked, zone, role);
    if (learning.note(lesson, statement, isServed)) {
      query.ticket().onCancel(() -> learning.retract(lesson));
    }
  }

  /** Its casts to that type would serve no live query. */
  private static boolean readsFormerType(QueryAttempt query, Plan.Scan scan) {
    return query.state().catalog().objects().past().of(scan.table().id()).formerTypes().stream()
        .anyMatch(
            former ->
                query.watermark() < former.until() && scan.columns().contains(former.position()));
  }
}
