package winnow.verdict.shard;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Callbacks;
import winnow.base.host.Loop;
import winnow.cluster.ledger.Extent;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Order;
import winnow.cluster.ledger.Round;
import winnow.cluster.overlay.Seating;
import winnow.verdict.shard.Messages.AskReceipt;
import winnow.verdict.shard.Messages.Consignment;
import winnow.verdict.shard.Messages.Delivery;
import winnow.verdict.shard.Messages.KeyReceipt;
import winnow.verdict.shard.Messages.Parcel;

/**
 * Carries keys between nodes: straight in a small cluster, and in two hops in a large one.
 *
 * <p>There a slice's keys for a whole column go once to its corner, and fan out to the copies only
 * then. The corner waits for all the senders of its row, since a shard can do nothing with part of
 * a round. So a node sends each of its neighbours about one message a round.
 */
final class Router {
  /** A corner waits no longer for a sender, which may be gone or have chosen another corner. */
  private static final long LINGER_MILLIS = 100;

  /** It waits this part of a round more, or each slow sender would cost the column a message. */
  private static final int LINGER_PART = 4;

  private static final long PARCEL_BYTES = 4 << 20;

  private final ShardContext context;
  private final Consumer<List<Delivery>> arrivals;

  private final LongSupplier roundMillis;

  /** By round, the slices that this node has had as a corner. */
  private final TreeMap<Long, BitSet> had = new TreeMap<>();

  /** By round, the slices that the senders of its row owe it. */
  private final TreeMap<Long, BitSet> owed = new TreeMap<>();

  private List<Consignment> lingering = new ArrayList<>();
  private long lingeringBytes;
  private long awaitedRound = -1;
  private Loop.@Nullable Timer timer;

  /** Hands this node's deliveries to {@code arrivals}, on the context's loop. */
  Router(ShardContext context, Consumer<List<Delivery>> arrivals, LongSupplier roundMillis) {
    this.roundMillis = roundMillis;
    this.context = context;
    this.arrivals = arrivals;
  }

  void start() {
    context.network().listen(Parcel.class, context.loop(), (_, parcel) -> receive(parcel));
    context
        .network()
        .serve(
            AskReceipt.class,
            context.loop(),
            (_, _) -> CompletableFuture.completedFuture(receipt()));
  }

  private KeyReceipt receipt() {
    Order order = context.ledger().state().order();
    Map<Long, byte[]> slices = new TreeMap<>();
    had.forEach((round, arrived) -> slices.put(round, arrived.toByteArray()));
    long held = lingering.stream().mapToLong(Consignment::round).min().orElse(Long.MAX_VALUE);
    return new KeyReceipt(order.firstUncoveredRound(), order.nextRound(), held, slices);
  }

  private void receive(Parcel parcel) {
    List<Delivery> own = new ArrayList<>();
    boolean complete = false;
    for (Consignment each : parcel.consignments()) {
      if (each.nodes().length == 1 && each.nodes()[0] == context.self()) {
        own.add(each.toDelivery());
        if (!context.routes().isDirect()) {
          // The only copy in a column is its own corner.
          var _ = note(each, context.ledger().state());
        }
      } else {
        lingering.add(each);
        lingeringBytes += each.sizeBytes();
        complete |= completes(each);
      }
    }
    if (complete || lingeringBytes > context.tuning().inboxBytes() / 4) {
      passOn();
    } else if (timer == null && !lingering.isEmpty()) {
      timer =
          context.loop().after(LINGER_MILLIS + roundMillis.getAsLong() / LINGER_PART, this::passOn);
    }
    if (!own.isEmpty()) {
      arrivals.accept(own);
    }
  }

  /** Notes its arrival, and returns all the slices of its round that have come. */
  private BitSet note(Consignment arrived, LedgerState state) {
    had.headMap(state.order().firstUncoveredRound()).clear();
    BitSet slices = had.computeIfAbsent(arrived.round(), _ -> new BitSet());
    slices.set(arrived.slice());
    return slices;
  }

  /** Notes its arrival, and says whether nothing more of its round is to come. */
  private boolean completes(Consignment arrived) {
    LedgerState state = context.ledger().state();
    long first = state.order().firstUncoveredRound();
    owed.headMap(first).clear();
    BitSet slices = note(arrived, state);
    if (arrived.round() < first) {
      return true;
    } else if (arrived.round() >= state.order().nextRound()) {
      lookAgainWithItsRound(arrived);
      return false;
    }
    Round round = state.order().uncovered().get((int) (arrived.round() - first));
    return owed.computeIfAbsent(round.number(), _ -> sentFromThisRow(state, round)).stream()
        .allMatch(slices::get);
  }

  /** A busy corner may get all the keys of a round before it hears of that round. */
  private void lookAgainWithItsRound(Consignment early) {
    if (early.round() > awaitedRound) {
      awaitedRound = early.round();
      Callbacks.on(
          context.loop(),
          context.ledger().await(state -> state.order().nextRound() > early.round(), LINGER_MILLIS),
          _ -> {
            if (completes(early)) {
              passOn();
            }
          },
          _ -> {});
    }
  }

  private BitSet sentFromThisRow(LedgerState state, Round round) {
    Seating seating = context.routes().seating();
    int row = seating.rowOf(context.self());
    BitSet slices = new BitSet();
    for (int slice = 0; slice < round.slices().size(); slice++) {
      Extent extent = state.extents().unfrozen().get(round.slices().get(slice).extent());
      if (extent != null
          && extent.holders().stream().anyMatch(node -> seating.rowOf(node) == row)) {
        int sender = Senders.of(context, extent, round, slice).getFirst();
        slices.set(slice, seating.rowOf(sender) == row);
      }
    }
    return slices;
  }

  private void passOn() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
    Map<Integer, List<Consignment>> byNode = new TreeMap<>();
    for (Consignment whole : lingering) {
      for (Consignment one : whole.byNode()) {
        byNode.computeIfAbsent(one.nodes()[0], _ -> new ArrayList<>()).add(one);
      }
    }
    lingering = new ArrayList<>();
    lingeringBytes = 0;
    post(context.ledger().state(), byNode);
  }

  /** Sends keys on their next hop. Safe from any thread. */
  void post(LedgerState state, Map<Integer, List<Consignment>> byHop) {
    byHop.forEach(
        (hop, consignments) -> {
          if (isWorthSending(state, hop)) {
            pack(hop, consignments);
          }
        });
  }

  /**
   * A node that is merely silent still gets its share. The leader waits for its verdicts as soon as
   * it is heard again, and it would take a second to ask for the keys.
   */
  private boolean isWorthSending(LedgerState state, int node) {
    return context.seemsUp(state, node)
        || (state.cluster().isUp(node)
            && !(context.routes().isDirect() && context.network().isBroken(node)));
  }

  private void pack(int hop, List<Consignment> consignments) {
    List<Consignment> packed = new ArrayList<>();
    long bytes = 0;
    for (Consignment each : consignments) {
      packed.add(each);
      bytes += each.sizeBytes();
      if (bytes >= PARCEL_BYTES) {
        context.network().send(hop, new Parcel(packed));
        packed = new ArrayList<>();
        bytes = 0;
      }
    }
    if (!packed.isEmpty()) {
      context.network().send(hop, new Parcel(packed));
    }
  }
}
