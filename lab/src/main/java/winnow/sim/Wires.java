package winnow.sim;

import io.netty.buffer.ByteBuf;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/** What happens to messages between simulated nodes: delays, losses, repeats and partitions. */
public final class Wires {
  private static final int LEAST_MICROS = 50;
  private static final int USUAL_MICROS = 500;
  private static final int LATE_MICROS = 300_000;

  private record Pair(SimNode from, SimNode to) {}

  private final World world;
  private final SplittableRandom random;
  private final Set<Pair> cuts = new HashSet<>();
  private final Map<Pair, Long> lastArrivalMicros = new HashMap<>();
  private double mischief;
  private Consumer<ByteBuf> badMemory = _ -> {};

  Wires(World world) {
    this.world = world;
    this.random = world.random().split();
  }

  /** The chance that a message is lost; the same again that it is late, and that it is repeated. */
  public void setMischief(double chance) {
    mischief = chance;
  }

  /** Lets a fault change each message and answer before its frame would get a checksum. */
  public void setBadMemory(Consumer<ByteBuf> fault) {
    badMemory = fault;
  }

  void expose(ByteBuf encoded) {
    badMemory.accept(encoded);
  }

  /** Loses everything sent one way. */
  public void cut(SimNode from, SimNode to) {
    cuts.add(new Pair(from, to));
  }

  public void isolate(SimNode node) {
    for (SimNode other : world.nodes()) {
      if (other != node) {
        cut(node, other);
        cut(other, node);
      }
    }
  }

  public void heal() {
    cuts.clear();
  }

  boolean connects(SimNode a, SimNode b) {
    return cuts.isEmpty() || !(cuts.contains(new Pair(a, b)) || cuts.contains(new Pair(b, a)));
  }

  void carry(SimNode from, SimNode to, Runnable arrive) {
    Pair pair = new Pair(from, to);
    boolean remote = from != to;
    if (cuts.contains(pair) || (remote && random.nextDouble() < mischief)) {
      return;
    }
    if (remote && random.nextDouble() < mischief) {
      world.schedule(random.nextInt(LATE_MICROS), arrive);
    }
    if (remote && random.nextDouble() < mischief) {
      world.schedule(random.nextInt(LATE_MICROS), arrive);
      return;
    }
    long due = world.nowMicros() + (remote ? random.nextInt(LEAST_MICROS, USUAL_MICROS) : 0);
    due += remote ? 1000 * Math.max(from.linkMillis(), to.linkMillis()) : 0;
    world.schedule(lastArrivalMicros.merge(pair, due, Math::max) - world.nowMicros(), arrive);
  }
}
