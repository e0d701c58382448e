package winnow.sim;

import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import winnow.base.host.Settings;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Ledger;

/**
 * A whole cluster on one thread, in simulated time. All chance comes from the seed, so a run
 * repeats exactly.
 *
 * <pre>{@code
 * World world = new World(seed, settings, (host, ledger) -> { ... start services ... });
 * SimNode node = world.addNodes(5).getFirst();
 * world.await(node.ledger().propose(command));
 * node.crash(); world.runFor(1000); node.start();
 * }</pre>
 */
public final class World {
  private static final long DEFAULT_PATIENCE_MILLIS = 60_000;

  /** Something due to happen. */
  static final class Event implements Comparable<Event> {
    private final long atMicros;
    private final long order;
    private final Runnable action;
    private boolean cancelled;

    private Event(long atMicros, long order, Runnable action) {
      this.atMicros = atMicros;
      this.order = order;
      this.action = action;
    }

    void cancel() {
      cancelled = true;
    }

    @Override
    public int compareTo(Event other) {
      return atMicros != other.atMicros
          ? Long.compare(atMicros, other.atMicros)
          : Long.compare(order, other.order);
    }
  }

  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final List<SimNode> nodes = new ArrayList<>();
  private final SplittableRandom random;
  private final Settings settings;
  private final BiConsumer<SimHost, Ledger> services;
  private final Wires wires;
  private final Consensus consensus;
  private long nowMicros;
  private long scheduled;

  /** The services are started on each node whenever it starts. */
  public World(long seed, Settings settings, BiConsumer<SimHost, Ledger> services) {
    this.random = new SplittableRandom(seed);
    this.settings = settings;
    this.services = services;
    this.wires = new Wires(this);
    this.consensus = new Consensus(this);
  }

  /** Joins new nodes, then starts them. The first one founds the cluster. */
  public List<SimNode> addNodes(int count) {
    List<SimNode> added = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      added.add(join(false));
    }
    added.forEach(SimNode::start);
    return added;
  }

  /** Joins a node, and does not start it. It counts only once it has activated itself. */
  public SimNode addNewcomer() {
    return join(true);
  }

  private SimNode join(boolean awaitsActivation) {
    SimNode node = new SimNode(this, nodes.size());
    nodes.add(node);
    node.join(awaitsActivation);
    return node;
  }

  public List<SimNode> nodes() {
    return List.copyOf(nodes);
  }

  /** The node that is, or last was, this member. */
  public SimNode member(int id) {
    return nodes.stream().filter(node -> node.id() == id).findFirst().orElseThrow();
  }

  public Wires wires() {
    return wires;
  }

  public Consensus consensus() {
    return consensus;
  }

  public SplittableRandom random() {
    return random;
  }

  public long nowMillis() {
    return nowMicros / 1000;
  }

  /** How many events have been scheduled: a fingerprint of the run so far. */
  public long events() {
    return scheduled;
  }

  public void after(long delayMillis, Runnable action) {
    schedule(delayMillis * 1000, action);
  }

  public void runFor(long millis) {
    long end = nowMicros + millis * 1000;
    while (step(end)) {
      // Each step runs one event.
    }
  }

  /** Runs until the condition holds, and fails if it does not within the time. */
  public void runUntil(BooleanSupplier condition, long timeoutMillis) {
    long end = nowMicros + timeoutMillis * 1000;
    while (!condition.getAsBoolean()) {
      if (!step(end)) {
        throw new AssertionError("still waiting after " + timeoutMillis + " simulated ms");
      }
    }
  }

  /** Runs until the future is done, and returns its value or throws its WinnowException. */
  public <T> T await(CompletableFuture<T> future) {
    runUntil(future::isDone, DEFAULT_PATIENCE_MILLIS);
    return WinnowException.await(future);
  }

  long nowMicros() {
    return nowMicros;
  }

  Settings settings() {
    return settings;
  }

  void startServices(SimHost host, Ledger ledger) {
    services.accept(host, ledger);
  }

  Event schedule(long delayMicros, Runnable action) {
    Event event = new Event(nowMicros + Math.max(0, delayMicros), scheduled++, action);
    events.add(event);
    return event;
  }

  private boolean step(long endMicros) {
    Event next = events.peek();
    if (next == null || next.atMicros > endMicros) {
      nowMicros = endMicros;
      return false;
    }
    events.remove();
    nowMicros = next.atMicros;
    if (!next.cancelled) {
      next.action.run();
    }
    return true;
  }
}
