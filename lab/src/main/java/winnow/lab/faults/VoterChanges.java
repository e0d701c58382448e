package winnow.lab.faults;

import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import winnow.lab.cluster.Pause;

/**
 * Changes the voters in each way that an operator can, and strikes during each change. It ends with
 * the members and the F that it began with.
 */
record VoterChanges(Rig rig, RandomGenerator random, Consumer<String> log) {
  private static final int NOBODY = -1;
  private static final int BLOWS = 2;

  /** A change of voters takes about this long. */
  private static final int CHANGE_MILLIS = 300;

  private static final int LONGEST_BLOW_MILLIS = 3000;

  private enum Blow {
    CUT,
    DEAF,
    MUTE,
    KILL,
    /** To a copy from before the change. */
    RESTORE
  }

  /** Returns once the cluster has been told, which is before the voters have changed. */
  private interface Order {
    void give() throws IOException, SQLException;
  }

  void run() throws IOException, SQLException {
    boolean raisesFirst = random.nextBoolean();
    tolerate(rig.tolerance() - 1);
    if (raisesFirst) {
      tolerate(Rig.MAX_TOLERANCE);
    }
    int spare = rig.spare();
    if (spare >= 0) {
      join(spare);
    }
    List<Integer> voters = rig.voters().stream().filter(node -> node != spare).toList();
    int leader = rig.leader();
    int voter =
        leader != spare && random.nextBoolean()
            ? leader
            : voters.get(random.nextInt(voters.size()));
    drain(voter);
    if (!raisesFirst) {
      tolerate(Rig.MAX_TOLERANCE);
    }
    if (spare >= 0) {
      drain(spare);
    }
    join(voter);
  }

  private void tolerate(int wanted) throws IOException, SQLException {
    int victims = Math.min(rig.tolerance(), wanted);
    change("SET TOLERATE " + wanted, victims, NOBODY, () -> rig.tolerate(wanted));
  }

  private void join(int node) throws IOException, SQLException {
    change("joining " + node, rig.tolerance(), NOBODY, () -> rig.beginJoin(node));
  }

  private void drain(int node) throws IOException, SQLException {
    int victims = rig.tolerance(rig.members().size() - 1);
    change("draining " + node, victims, node, () -> rig.beginDrain(node));
  }

  /** {@code count} is the lower of F before and after. All blows hit the same nodes. */
  private void change(String name, int count, int leaver, Order order)
      throws IOException, SQLException {
    List<Integer> victims = choose(count);
    // A node that has been retired meanwhile would not start again.
    List<Integer> staying = victims.stream().filter(node -> node != leaver).toList();
    log.accept("  " + name);
    for (int node : staying) {
      rig.backUp(node);
    }
    boolean orderFirst = random.nextInt(3) > 0;
    if (orderFirst) {
      order.give();
      Pause.millis(random.nextInt(1 + (CHANGE_MILLIS >> random.nextInt(4))));
    }
    List<Blow> blows = new ArrayList<>(List.of(Blow.values()));
    Collections.shuffle(blows, random);
    for (Blow blow : blows.subList(0, BLOWS)) {
      deal(blow, blow == Blow.KILL || blow == Blow.RESTORE ? staying : victims);
      if (!orderFirst && blow == blows.getFirst()) {
        order.give();
      }
      Pause.millis(random.nextInt(LONGEST_BLOW_MILLIS));
      rig.network.heal();
      rig.launch(staying.stream().filter(rig.stopped()::contains).toList());
      Pause.millis(random.nextInt(CHANGE_MILLIS));
    }
    if (leaver != NOBODY) {
      rig.endDrain(leaver);
    }
    rig.awaitSettled();
  }

  /** Voters before others, and half of the time the leader first. */
  private List<Integer> choose(int count) throws SQLException {
    List<Integer> nodes = new ArrayList<>(rig.members());
    Collections.shuffle(nodes, random);
    List<Integer> voters = rig.voters();
    int first = random.nextBoolean() ? rig.leader() : NOBODY;
    nodes.sort(Comparator.comparingInt(node -> node == first ? 0 : voters.contains(node) ? 1 : 2));
    return nodes.subList(0, count);
  }

  private void deal(Blow blow, List<Integer> victims) throws IOException {
    log.accept("    " + blow + " of " + victims);
    for (int node : victims) {
      switch (blow) {
        case KILL -> rig.kill(List.of(node));
        case RESTORE -> rig.restore(node);
        case CUT, DEAF, MUTE -> {
          for (int peer = 0; peer < rig.endpoints().size(); peer++) {
            if (peer != node && blow != Blow.DEAF) {
              rig.network.block(node, peer);
            }
            if (peer != node && blow != Blow.MUTE) {
              rig.network.block(peer, node);
            }
          }
        }
      }
    }
  }
}
