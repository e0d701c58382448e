package winnow.verdict.shard;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import winnow.base.host.Network;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Routes;
import winnow.verdict.shard.Messages.Delivery;
import winnow.verdict.shard.Messages.Parcel;

/**
 * Carries deliveries between nodes: straight in a small cluster, and in two hops in a large one.
 *
 * <p>A delivery goes to the corner of its {@link Routes route}, waits there a moment for others,
 * and goes on. So a node sends each of its neighbours about one message a round.
 */
final class Router {
  private static final long LINGER_MILLIS = 20;
  private static final long PARCEL_BYTES = 4 << 20;

  private final ShardContext context;
  private final Routes routes;
  private final Consumer<List<Delivery>> arrivals;

  private List<Delivery> lingering = new ArrayList<>();
  private long lingeringBytes;

  /** Hands this node's deliveries to {@code arrivals}, on the context's loop. */
  Router(ShardContext context, Consumer<List<Delivery>> arrivals) {
    this.context = context;
    this.arrivals = arrivals;
    this.routes = new Routes(context.host(), context.ledger());
  }

  void start() {
    context.network().listen(Parcel.class, context.loop(), (_, parcel) -> receive(parcel));
  }

  /** Sends deliveries on their first hop. */
  void send(LedgerState state, List<Delivery> deliveries) {
    post(state, deliveries, routes.isDirect() ? node -> node : routes::cornerTo);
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
              node -> isWorthSending(state, node) ? nextHop.applyAsInt(node) : Network.NOBODY);
      if (hop != Network.NOBODY) {
        byHop.computeIfAbsent(hop, _ -> new ArrayList<>()).add(delivery);
      }
    }
    byHop.forEach(this::pack);
  }

  /**
   * In a large cluster a node's share is small, while each slice that it misses costs a new link to
   * a holder. So one that is merely slow to answer still gets its share.
   */
  private boolean isWorthSending(LedgerState state, int node) {
    return context.seemsUp(state, node) || (!routes.isDirect() && state.cluster().isUp(node));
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
