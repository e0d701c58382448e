package winnow.query.projected;

import java.util.List;
import java.util.function.Predicate;
import winnow.query.coordination.QueryAttempt;
import winnow.query.projection.KeeperCalls;
import winnow.query.projection.Projections;

/**
 * Looks out, while an aggregate is scanned, for a projection that could take the scan's place. When
 * many readers ask for something new, their scans would otherwise starve the one that makes it.
 */
final class ProjectionWatch implements Runnable {
  /**
   * Scans that take less are better run side by side than made to queue until the projection is.
   */
  private static final long SLOW_MILLIS = 3000;

  private final QueryAttempt query;
  private final long table;
  private final Predicate<Projections.Entry> matches;
  private final long startMillis;
  private List<Projections.Entry> seen;
  private List<Projections.Entry> awaited;

  /**
   * Begins as the scan does.
   *
   * @param seen the table's projections, none of which has answered
   * @param awaited those of them that match, and are being made
   */
  ProjectionWatch(
      QueryAttempt query,
      long table,
      List<Projections.Entry> seen,
      List<Projections.Entry> awaited,
      Predicate<Projections.Entry> matches) {
    this.query = query;
    this.table = table;
    this.seen = seen;
    this.awaited = awaited;
    this.matches = matches;
    startMillis = query.shared().keepers().nowMillis();
  }

  @Override
  public void run() {
    KeeperCalls calls = query.shared().keepers();
    List<Projections.Entry> now = query.shared().views().of(table);
    if (!now.equals(seen)) {
      awaited =
          now.stream()
              .filter(one -> has(awaited, one) || (!has(seen, one) && matches.test(one)))
              .toList();
      seen = now;
    }
    if (awaited.stream().anyMatch(one -> calls.hasBegunToAnswer(one, startMillis))) {
      query.ticket().startOver();
    } else {
      giveWayIfSlow();
    }
  }

  /** Once one scan has proved slow, the node's later ones give way before they start. */
  void giveWayIfSlow() {
    KeeperCalls calls = query.shared().keepers();
    if (calls.nowMillis() - startMillis >= SLOW_MILLIS) {
      awaited.forEach(calls::noteSlowScan);
    }
    if (awaited.stream().anyMatch(calls::isSlowToScan)) {
      query.ticket().giveWay();
    }
  }

  private static boolean has(List<Projections.Entry> projections, Projections.Entry one) {
    return projections.stream().anyMatch(other -> other.id() == one.id());
  }
}
