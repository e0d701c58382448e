package winnow.query.engine;

import java.time.ZoneId;
import winnow.query.engine.kept.KeptAggregate;
import winnow.query.engine.kept.KeptShapes;
import winnow.query.engine.learn.Learning;
import winnow.query.engine.learn.LearningMessages;
import winnow.query.plan.Plan;

/** Tells {@link Learning} of the aggregates that a projection could answer better than a scan. */
final class Lessons {
  private Lessons() {}

  /**
   * Takes note of a bound aggregate, once for a statement.
   *
   * @param isServed whether some projection matches it
   */
  static void note(Query query, Plan.Aggregate bound, KeptAggregate asked, boolean isServed) {
    Learning learning = query.shared().learning();
    long statement = query.ticket().kind().shape() + asked.calls().hashCode();
    if (query.ticket().hasRestarted()
        || !learning.wants(statement, isServed)
        || KeptShapes.unkeptPart(bound) != null
        // A follower asks for other rows each time, and so does a look-up.
        || asked.terms().stream()
            .anyMatch(term -> term.columns().isEmpty() || term.columns().get(0))
        || Plans.scans(bound).anyMatch(scan -> KeySearch.keysOf(scan) != null)) {
      return;
    }
    String role = query.context().settings().getOrDefault("current_user", "");
    String zone = ZoneId.of(query.zone()).normalized().getId();
    learning.note(new LearningMessages.Asked(asked, zone, role), statement, isServed);
  }
}
