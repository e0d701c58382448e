package winnow.judge;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;
import winnow.host.Network;
import winnow.judge.Messages.Delivery;
import winnow.judge.Messages.Parcel;
import winnow.ledger.Cluster;
import winnow.ledger.LedgerState;
import winnow.ledger.Member;

/**
 * Carries deliveries between nodes: straight in a small cluster, and in two hops in a large one.
 *
 * <p>For two hops the members stand in a square grid. A delivery goes along the sender's row to the
 * column of its destination, waits there a moment for others, and goes on along that column. So a
 * node talks to about 2√N others, and sends each about one message a round.
 */
final class Router {
  private static final long LINGER_MILLIS = 20;
  private static final long PARCEL_BYTES = 4 << 20;

  /** The members that are not retired, by ascending id, read as rows of {@code side}. */
  private record Grid(Cluster cluster, int[] nodes, int side) {
    static Grid of(Cluster cluster) {
      int[] nodes =
          cluster.members().values().stream()
              .filter(member -> member.phase() != Member.Phase.RETIRED)
              .mapToInt(Member::id)
              .toArray();
      return new Grid(cluster, nodes, (int) Math.ceil(Math.sqrt(nodes.length)));
    }
  }

  private final Context context;
  private final Consumer<List<Delivery>> arrivals;

  /** Touched only by the thread that sends. */
  private @Nullable Grid grid;

  private List<Delivery> lingering = new ArrayList<>();
  private long lingeringBytes;

  /** Hands this node's deliveries to {@code arrivals}, on the context's loop. */
  Router(Context context, Consumer<List<Delivery>> arrivals) {
    this.context = context;
    this.arrivals = arrivals;
  }

  void start() {
    context.network().listen(Parcel.class, context.loop(), (_, parcel) -> receive(parcel));
  }

  /** Sends deliveries on their first hop. One thread at a time may call it. */
  void send(LedgerState state, List<Delivery> deliveries) {
    Grid now = grid(state);
    boolean direct = isDirect(state);
    post(state, deliveries, node -> direct ? node : relay(state, now, node));
  }

  /** Whether deliveries take one hop. Only the thread that sends may call it. */
  boolean isDirect(LedgerState state) {
    return grid(state).nodes.length <= context.tuning().directNodes();
  }

  private Grid grid(LedgerState state) {
    if (grid == null || grid.cluster != state.cluster()) {
      grid = Grid.of(state.cluster());
    }
    return grid;
  }

  /** The node of the destination's column in this node's row, or the next below that seems up. */
  private int relay(LedgerState state, Grid now, int destination) {
    int from = Arrays.binarySearch(now.nodes, context.self());
    int to = Arrays.binarySearch(now.nodes, destination);
    for (int down = 0; from >= 0 && to >= 0 && down < now.side; down++) {
      int cell = (from / now.side + down) % now.side * now.side + to % now.side;
      if (cell < now.nodes.length && context.seemsUp(state, now.nodes[cell])) {
        return now.nodes[cell];
      }
    }
    return destination;
  }

  private void receive(Parcel parcel) {
    List<Delivery> own = new ArrayList<>();
    for (Delivery delivery : parcel.deliveries()) {
      if (delivery.node() == context.self()) {
        own.add(delivery);
      } else {
        if (lingering.isEmpty()) {
          context.loop().after(LINGER_MILLIS, this::passOn);
        }
        lingering.add(delivery);
        lingeringBytes += delivery.sizeBytes();
      }
    }
    if (lingeringBytes > context.tuning().inboxBytes() / 4) {
      passOn();
    }
    if (!own.isEmpty()) {
      arrivals.accept(own);
    }
  }

  private void passOn() {
    List<Delivery> due = lingering;
    lingering = new ArrayList<>();
    lingeringBytes = 0;
    post(context.ledger().state(), due, node -> node);
  }

  private void post(LedgerState state, List<Delivery> deliveries, IntUnaryOperator nextHop) {
    Map<Integer, List<Delivery>> byHop = new TreeMap<>();
    Map<Integer, Integer> hops = new HashMap<>();
    for (Delivery delivery : deliveries) {
      int hop =
          hops.computeIfAbsent(
              delivery.node(),
              node -> context.seemsUp(state, node) ? nextHop.applyAsInt(node) : Network.NOBODY);
      if (hop != Network.NOBODY) {
        byHop.computeIfAbsent(hop, _ -> new ArrayList<>()).add(delivery);
      }
    }
    byHop.forEach(this::pack);
  }

  private void pack(int hop, List<Delivery> deliveries) {
    List<Delivery> packed = new ArrayList<>();
    long bytes = 0;
    for (Delivery delivery : deliveries) {
      long size = delivery.sizeBytes();
      if (size > Network.MAX_MESSAGE_BYTES / 2) {
        continue; // Its shards ask for it, a range at a time.
      }
      packed.add(delivery);
      bytes += size;
      if (bytes >= PARCEL_BYTES) {
        dispatch(hop, new Parcel(packed));
        packed = new ArrayList<>();
        bytes = 0;
      }
    }
    if (!packed.isEmpty()) {
      dispatch(hop, new Parcel(packed));
    }
  }

  private void dispatch(int hop, Parcel parcel) {
    if (hop == context.self()) {
      context.loop().execute(() -> receive(parcel));
    } else {
      context.network().send(hop, parcel);
    }
  }
}
