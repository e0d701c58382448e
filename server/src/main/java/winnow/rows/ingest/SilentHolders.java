package winnow.rows.ingest;

import com.google.common.collect.Maps;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import winnow.base.host.Host;
import winnow.base.host.Message;
import winnow.base.host.Patience;
import winnow.cluster.overlay.LinkKeeper;

/**
 * Tells a large cluster's silent holders from its busy ones, which the time of an append cannot. A
 * busy node still answers a knock, on its network thread. All holders of a late append are asked at
 * once and measured against each other, so several silent ones cost no more time than one, and
 * nobody is blamed while all are slow. For the writer's loop.
 */
final class SilentHolders {
  /** These three are stretched by {@link Patience}. */
  private static final long LATE_MILLIS = 100;

  private static final long DOUBT_MILLIS = 25;
  private static final long ANSWER_MILLIS = 150;

  /** Among busy nodes some always take several times as long as most. */
  private static final int TIMES_THE_OTHERS = 8;

  private static final long GAP_MILLIS = 1_000;

  private record Knock(long sentMillis, long awakeMillis, CompletableFuture<Long> tookMillis) {}

  private final Host host;
  private final Patience patience;
  private final Map<Integer, Knock> knocks = new HashMap<>();

  SilentHolders(Host host) {
    this.host = host;
    this.patience = host.patience();
  }

  /** Those that are known by now to be silent, of the holders of an append that was sent then. */
  List<Integer> among(List<Integer> holders, long sentMillis) {
    if (host.nowMillis() - sentMillis < patience.millis(LATE_MILLIS)) {
      return List.of();
    }
    Map<Integer, Knock> asked = new LinkedHashMap<>();
    holders.forEach(holder -> asked.put(holder, knock(holder, sentMillis)));
    long[] answers =
        asked.values().stream()
            .filter(knock -> knock.tookMillis.state() == Future.State.SUCCESS)
            .mapToLong(knock -> knock.tookMillis.resultNow())
            .sorted()
            .toArray();
    if (2 * answers.length <= holders.size()) {
      return List.of();
    }
    long usualMillis = answers[holders.size() / 2];
    long doubtMillis = patience.awakeMillis() - patience.millis(DOUBT_MILLIS) - usualMillis;
    overdue(asked, sentMillis, doubtMillis).forEach(host.network()::doubt);
    long dueMillis =
        patience.awakeMillis()
            - patience.millis(ANSWER_MILLIS)
            - Math.max(TIMES_THE_OTHERS * usualMillis, patience.strainMillis());
    return overdue(asked, sentMillis, dueMillis);
  }

  private static List<Integer> overdue(
      Map<Integer, Knock> asked, long sinceMillis, long dueMillis) {
    return List.copyOf(
        Maps.filterValues(
                asked,
                knock ->
                    !knock.tookMillis.isDone()
                        && knock.sentMillis >= sinceMillis
                        && knock.awakeMillis < dueMillis)
            .keySet());
  }

  /**
   * The latest, which is a new one unless the last is recent, or is open and tells of this wait.
   */
  private Knock knock(int holder, long sinceMillis) {
    Knock last = knocks.get(holder);
    if (last != null
        && (host.nowMillis() - last.sentMillis < GAP_MILLIS
            || (!last.tookMillis.isDone() && last.sentMillis >= sinceMillis))) {
      return last;
    }
    long awakeMillis = patience.awakeMillis();
    CompletableFuture<Long> tookMillis =
        LinkKeeper.knock(host, holder, Message.Lane.INGEST)
            .thenApply(_ -> patience.awakeMillis() - awakeMillis);
    Knock next = new Knock(host.nowMillis(), awakeMillis, tookMillis);
    knocks.put(holder, next);
    return next;
  }
}
