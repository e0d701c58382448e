package winnow.query.engine;

import java.util.List;
import java.util.function.Predicate;
import winnow.query.engine.kept.KeeperCalls;
import winnow.query.engine.kept.ViewLayouts;

/**
 * Looks out, while an aggregate is scanned, for a projection that could take the scan's place. When
 * many readers ask for something new, their scans would otherwise starve the one that makes it.
 */
final class ProjectionWatch implements Runnable {
  private final Query query;
  private final long table;
  private final Predicate<ViewLayouts.Entry> matches;
  private final long startMillis;
  private List<ViewLayouts.Entry> seen;
  private List<ViewLayouts.Entry> awaited;

  /**
   * Begins as the scan does.
   *
   * @param seen the table's projections, none of which has answered
   * @param awaited those of them that match, and are being made
   */
  ProjectionWatch(
      Query query,
      long table,
      List<ViewLayouts.Entry> seen,
      List<ViewLayouts.Entry> awaited,
      Predicate<ViewLayouts.Entry> matches) {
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
    List<ViewLayouts.Entry> now = query.shared().views().of(table);
    if (!now.equals(seen)) {
      awaited =
          now.stream()
              .filter(one -> has(awaited, one) || (!has(seen, one) && matches.test(one)))
              .toList();
      seen = now;
    }
    if (awaited.stream().anyMatch(one -> calls.hasBegunToAnswer(one, startMillis))) {
      query.ticket().startOver();
    } else if (!awaited.isEmpty()) {
      query.ticket().giveWay();
    }
  }

  private static boolean has(List<ViewLayouts.Entry> projections, ViewLayouts.Entry one) {
    return projections.stream().anyMatch(other -> other.id() == one.id());
  }
}
