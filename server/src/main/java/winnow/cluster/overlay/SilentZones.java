package winnow.cluster.overlay;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.base.host.Callbacks;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.base.host.Message;
import winnow.base.host.Patience;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.base.wire.ClusterLevel;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.Member;

/**
 * The zones that this node finds cut off, until the ledger says so. Writers, senders and readers
 * would otherwise meet a third of all nodes one after another. Overload does not keep to a zone's
 * bounds, so a zone is silent if none of several neighbours there answers a knock, while most of
 * those elsewhere have long since. The first answer ends that. Only speed rests on it.
 */
final class SilentZones {
  /** The sender has found this node's zone silent. Each neighbour then looks for itself. */
  record Hint(int node) implements Message {
    @Override
    public Lane lane() {
      return Lane.QUICK;
    }
  }

  private record Call(int node, CompletableFuture<?> answer) {}

  private static final Logger LOG = LoggerFactory.getLogger(SilentZones.class);
  private static final int HINT_LEVEL = 4;

  /** Fewer might all be slow by chance. */
  private static final int LEAST_ASKED = 3;

  private static final int MOST_ASKED = 6;

  /** These two are stretched by {@link Patience}. Most doubts end with the first two knocks. */
  private static final long FIRST_KNOCKS_MILLIS = 25;

  private static final long ANSWER_MILLIS = 75;

  private static final int FIRST_ASKED = 2;
  private static final int TIMES_THE_OTHERS = 4;
  private static final long LOOK_MILLIS = 50;
  private static final long KNOCK_AGAIN_MILLIS = 250;
  private static final long REST_MILLIS = 400;
  private static final long GIVE_UP_MILLIS = 2_000;

  private final Host host;
  private final Ledger ledger;
  private final Routes routes;
  private final Loop loop;
  private final Patience patience;
  private final Set<String> silent = ConcurrentHashMap.newKeySet();

  private final Set<String> late = ConcurrentHashMap.newKeySet();

  /** Those that are being asked, or just were. */
  private final Set<String> doubted = ConcurrentHashMap.newKeySet();

  /** When a neighbour last found each zone silent. */
  private final Map<String, Long> hintedMillis = new ConcurrentHashMap<>();

  private final Set<Call> open = Collections.synchronizedSet(new LinkedHashSet<>());

  SilentZones(Host host, Ledger ledger, Loop loop) {
    this.host = host;
    this.ledger = ledger;
    this.loop = loop;
    routes = new Routes(host, ledger);
    patience = host.patience();
  }

  void start() {
    host.network().listen(Hint.class, Runnable::run, (_, hint) -> takeHint(hint));
  }

  /** Whether a node is in such a zone. Safe from any thread. */
  boolean include(int node) {
    return !silent.isEmpty() && silent.contains(zoneOf(node));
  }

  /** Whether a node's zone has left the first knocks unanswered. Safe from any thread. */
  boolean mayInclude(int node) {
    return !late.isEmpty() && late.contains(zoneOf(node));
  }

  /** Looks into the zone of a node that is late with an answer. Safe from any thread. */
  void doubt(int node) {
    String zone = zoneOf(node);
    if (!routes.isDirect() && !zone.equals(zoneOf(ledger.self())) && doubted.add(zone)) {
      loop.execute(() -> new Inquiry(zone).start());
    }
  }

  /**
   * Has a call fail if its node's zone turns out to be silent, so that its caller can ask another.
   * Safe from any thread.
   */
  void watch(int node, CompletableFuture<?> answer) {
    Call call = new Call(node, answer);
    open.add(call);
    var _ = answer.whenComplete((_, _) -> open.remove(call));
  }

  private void failCalls() {
    for (Call call : open.toArray(new Call[0])) {
      if (include(call.node)) {
        call.answer.completeExceptionally(
            new WinnowException(
                SqlState.UNAVAILABLE, "the zone of node " + call.node + " is silent"));
      }
    }
  }

  private void takeHint(Hint hint) {
    hintedMillis.put(zoneOf(hint.node), host.nowMillis());
    doubt(hint.node);
  }

  private String zoneOf(int node) {
    Member member = ledger.state().cluster().member(node);
    return member == null ? "" : member.place().zone();
  }

  private final class Inquiry {
    private final String zone;
    private final List<Integer> inside = new ArrayList<>();
    private final List<Integer> outside = new ArrayList<>();

    /** How long the answers from outside took, in rising order. */
    private final List<Long> answers = new ArrayList<>();

    private long askedMillis;
    private boolean ended;

    Inquiry(String zone) {
      this.zone = zone;
      Map<String, Integer> asked = new HashMap<>();
      Seating seating = routes.seating();
      int self = ledger.self();
      for (int node :
          Iterables.concat(
              seating.row(seating.rowOf(self)), seating.column(seating.columnOf(self)))) {
        boolean isInside = zoneOf(node).equals(zone);
        // Those of the zone that are suspects already count too.
        boolean counts = isInside ? seating.cluster().isUp(node) : routes.seemsUp(node);
        if (node != self
            && counts
            && asked.merge(zoneOf(node), 1, Integer::sum)
                <= (isInside ? MOST_ASKED : LEAST_ASKED)) {
          (isInside ? inside : outside).add(node);
        }
      }
    }

    void start() {
      if (inside.size() < LEAST_ASKED || outside.size() < LEAST_ASKED) {
        end();
        return;
      }
      inside.subList(0, FIRST_ASKED).forEach(this::knockInside);
      loop.after(patience.forSize(FIRST_KNOCKS_MILLIS), this::askAll);
    }

    private void askAll() {
      if (ended) {
        return;
      }
      late.add(zone);
      askedMillis = patience.awakeMillis();
      inside.subList(FIRST_ASKED, inside.size()).forEach(this::knockInside);
      for (int node : outside) {
        knock(node, () -> answers.add(waitedMillis()));
      }
      loop.after(LOOK_MILLIS, this::weigh);
    }

    /** A neighbour that has waited the whole time spares this node most of it. */
    private long limitMillis(long usualMillis) {
      Long hinted = hintedMillis.get(zone);
      return hinted != null && host.nowMillis() - hinted < GIVE_UP_MILLIS
          ? patience.forSize(FIRST_KNOCKS_MILLIS) + usualMillis
          : patience.millis(ANSWER_MILLIS) + TIMES_THE_OTHERS * usualMillis;
    }

    private void weigh() {
      int most = outside.size() / 2;
      if (ended) {
        return;
      } else if (answers.size() <= most && waitedMillis() > GIVE_UP_MILLIS) {
        end();
      } else if (answers.size() <= most || waitedMillis() < limitMillis(answers.get(most))) {
        loop.after(LOOK_MILLIS, this::weigh);
      } else {
        LOG.info("No neighbour in zone {} answers, so this node goes round it", zone);
        silent.add(zone);
        tellNeighbours();
        failCalls();
        loop.after(KNOCK_AGAIN_MILLIS, () -> awaitEnd(0));
      }
    }

    private void tellNeighbours() {
      if (ClusterLevel.current() >= HINT_LEVEL) {
        routes.neighbours().stream()
            .filter(node -> !include(node) && routes.isNeighbour(node))
            .forEach(node -> host.network().send(node, new Hint(inside.getFirst())));
      }
    }

    private void awaitEnd(int turn) {
      Cluster cluster = ledger.state().cluster();
      List<Integer> up = inside.stream().filter(cluster::isUp).toList();
      failCalls();
      if (ended || up.isEmpty()) {
        end();
      } else {
        knockInside(up.get(turn % up.size()));
        loop.after(KNOCK_AGAIN_MILLIS, () -> awaitEnd(turn + 1));
      }
    }

    private long waitedMillis() {
      return patience.awakeMillis() - askedMillis;
    }

    private void knockInside(int node) {
      knock(node, this::end);
    }

    private void knock(int node, Runnable answered) {
      Callbacks.on(
          loop, LinkKeeper.knock(host, node, Message.Lane.QUICK), _ -> answered.run(), _ -> {});
    }

    private void end() {
      if (!ended) {
        ended = true;
        silent.remove(zone);
        late.remove(zone);
        loop.after(REST_MILLIS, () -> doubted.remove(zone));
      }
    }
  }
}
