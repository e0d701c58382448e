package winnow.sim;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.cluster.ledger.Member;
import winnow.cluster.ledger.MemberCommand;

/**
 * Breaks things at random. Any node may crash, pause, slow down or be cut off, all at once too.
 * Data is destroyed on the same F machines only, which is the most that the promises cover.
 */
final class Nemesis {
  private static final Logger LOG = LoggerFactory.getLogger(Nemesis.class);
  private static final int LONGEST_FAULT_MILLIS = 2_500;

  /** Long enough for the node to be marked as lagging. */
  private static final int SLOW_MILLIS = 5_000;

  enum Fault {
    KILL,
    POWER_LOSS,
    POWER_LOSS_MID_TASK,
    POWER_LOSS_EVERYWHERE,
    PAUSE,
    SLOW_NODE,
    ISOLATE,
    CUT_ONE_WAY,
    BAD_NETWORK,
    FULL_DISK,
    FAILING_SYNC,
    ADD_NODE,
    DRAIN_NODE,
    WIPE,
    RESTORE,
    FLIP_BITS,
    LOSE_FILE
  }

  private final World world;
  private final SplittableRandom random;
  private final List<Fault> faults = new ArrayList<>();
  private final List<SimNode> victims;
  private final Map<SimNode, SimDisk> backups = new HashMap<>();
  private final Map<String, Integer> outcomes;
  private final int founders;
  private boolean resized;

  /** Each seed draws from its own subset of the faults, so that rare mixes get their turn. */
  Nemesis(World world, Map<String, Integer> outcomes) {
    this.world = world;
    this.random = world.random().split();
    this.outcomes = outcomes;
    this.founders = world.nodes().size();
    List<SimNode> shuffled = new ArrayList<>(world.nodes());
    Collections.shuffle(shuffled, random);
    this.victims = shuffled.subList(0, world.consensus().state().cluster().tolerance());
    for (Fault fault : Fault.values()) {
      if (random.nextInt(3) == 0 || fault == Fault.POWER_LOSS) {
        faults.add(fault);
      }
    }
  }

  void strike() {
    Fault fault = pick(faults);
    SimNode leader = world.consensus().leader();
    SimNode node = leader != null && random.nextInt(4) == 0 ? leader : pick(world.nodes());
    if (fault.compareTo(Fault.WIPE) >= 0) {
      if (victims.isEmpty()) {
        return;
      }
      node = pick(victims);
    }
    LOG.info("{} ms: {} at {}", world.nowMillis(), fault, node);
    outcomes.merge("fault " + fault, 1, Integer::sum);
    inflict(fault, node);
  }

  /** Ends every fault that can end. */
  void relent() {
    world.wires().heal();
    world.wires().setMischief(0);
    for (SimNode node : world.nodes()) {
      node.disk().setFull(false);
      node.disk().setFailingSyncs(false);
      node.disk().losePowerAfter(-1);
      node.start();
    }
  }

  private void inflict(Fault fault, SimNode node) {
    switch (fault) {
      case KILL -> restartAfter(node, SimNode::kill);
      case POWER_LOSS -> restartAfter(node, SimNode::crash);
      case POWER_LOSS_MID_TASK ->
          restartAfter(node, n -> n.disk().losePowerAfter(random.nextInt(8)));
      case POWER_LOSS_EVERYWHERE -> {
        for (SimNode each : world.nodes()) {
          each.disk().losePowerAfter(random.nextInt(4));
          world.after(random.nextInt(20, 60), () -> restartAfter(each, SimNode::crash));
        }
      }
      case PAUSE -> node.pause(random.nextInt(LONGEST_FAULT_MILLIS));
      case SLOW_NODE -> pick(List.of(Slowdown.values())).inflict(world, node, SLOW_MILLIS);
      case ISOLATE -> {
        world.wires().isolate(node);
        later(world.wires()::heal);
      }
      case CUT_ONE_WAY -> {
        world.wires().cut(node, pick(world.nodes()));
        later(world.wires()::heal);
      }
      case BAD_NETWORK -> {
        world.wires().setMischief(random.nextDouble(0.1));
        later(() -> world.wires().setMischief(0));
      }
      case FULL_DISK -> {
        node.disk().setFull(true);
        later(() -> node.disk().setFull(false));
      }
      case FAILING_SYNC -> {
        node.disk().setFailingSyncs(true);
        later(
            () -> {
              node.disk().setFailingSyncs(false);
              restartAfter(node, SimNode::crash);
            });
      }
      case ADD_NODE -> {
        if (!resized) {
          resized = true;
          world.addNewcomer().start();
        }
      }
      case DRAIN_NODE -> drain(node);
      case WIPE -> {
        backups.remove(node);
        restartAfter(node, SimNode::wipe);
      }
      case RESTORE -> {
        SimDisk backup = backups.putIfAbsent(node, node.disk().copy());
        if (backup != null) {
          restartAfter(node, n -> n.restore(backup));
        }
      }
      case FLIP_BITS -> damage(node, node.disk()::flipBit);
      case LOSE_FILE -> damage(node, node.disk()::lose);
    }
  }

  /** Only a node that was added is made up for by a drain, or F would fall below the victims. */
  private void drain(SimNode node) {
    if (world.consensus().state().cluster().active().size() > founders && !victims.contains(node)) {
      world.consensus().commit(new MemberCommand.SetPhase(node.id(), Member.Phase.DRAINING));
    }
  }

  private void damage(SimNode node, Consumer<String> action) {
    for (int i = random.nextInt(4); i >= 0 && !node.disk().names().isEmpty(); i--) {
      String name = pick(node.disk().names());
      LOG.info("  on {}", name);
      action.accept(name);
    }
    if (random.nextBoolean()) {
      restartAfter(node, SimNode::kill);
    }
  }

  private void restartAfter(SimNode node, Consumer<SimNode> action) {
    action.accept(node);
    later(node::start);
  }

  private void later(Runnable undo) {
    world.after(random.nextInt(random.nextBoolean() ? 200 : LONGEST_FAULT_MILLIS), undo);
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
