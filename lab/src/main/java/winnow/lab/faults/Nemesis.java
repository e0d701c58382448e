package winnow.lab.faults;

import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.random.RandomGenerator;
import winnow.lab.cluster.Folders;
import winnow.lab.cluster.Pause;
import winnow.lab.faults.Episode.Aim;
import winnow.lab.faults.Shim.Switch;

/** Applies one fault at a time, never more than the promises allow, and then puts things right. */
public final class Nemesis {
  private static final long SERVICE_PATIENCE_NANOS = 30_000_000_000L;
  private static final long FREEZE_PATIENCE_NANOS = 10_000_000_000L;

  private static final int CHAOS_STEPS = 20;
  private static final List<Fault> CHAOS_FAULTS =
      List.of(
          Fault.KILL,
          Fault.POWER_LOSS,
          Fault.PAUSE,
          Fault.ISOLATE,
          Fault.DEAF,
          Fault.MUTE,
          Fault.PARTIAL,
          Fault.SLOW_DISK);
  private static final int SMALLEST_CLUSTER = 3;
  private static final int MOST_RESIZED = 6;
  private static final long FLAP_MILLIS = 700;

  /** A rolling restart of more nodes takes too long, and chaos among more is spread too thin. */
  private static final int MOST_IN_TURN = 12;

  /** A node ended although nothing had struck it, as it does when an invariant breaks. */
  public static final class NodeStopped extends IllegalStateException {
    private static final long serialVersionUID = 1;

    NodeStopped(List<Integer> nodes) {
      super("nodes " + nodes + " stopped by themselves");
    }
  }

  private final Rig rig;
  private final RandomGenerator random;
  private final Scenarios scenarios;
  private final ZoneFaults zones;
  private final long holdMillis;
  private final LongPredicate servedSince;
  private final Consumer<String> log;

  /** Those that are still due before any comes again. */
  private final List<Slowness> slownesses = new ArrayList<>();

  private Runnable endStutter = () -> {};

  /**
   * {@code servedSince} says whether rows sent after some moment have been acknowledged and read.
   */
  public Nemesis(
      Rig rig,
      RandomGenerator random,
      long holdMillis,
      LongPredicate servedSince,
      Consumer<String> log) {
    this.rig = rig;
    this.random = random;
    this.holdMillis = holdMillis;
    this.servedSince = servedSince;
    this.log = log;
    scenarios = new Scenarios(rig, random, log);
    zones = new ZoneFaults(rig, log);
  }

  public boolean isPossible(Fault fault) throws SQLException {
    return switch (fault) {
      case GROW -> rig.spare() >= 0;
      case SHRINK, RESIZE -> rig.members().size() > SMALLEST_CLUSTER;
      case VOTER_CHANGE -> rig.tolerance() > 1;
      case KILL_ALL, POWER_LOSS_ALL, CLOCK_JUMP, LOSE_INDEX -> true;
      default -> rig.tolerance() > 0 && (!fault.strikesZone() || zones.isPossible(fault));
    };
  }

  /** Strikes one node, or the largest minority, and returns when the cluster is whole again. */
  public Episode strike(Fault fault, Aim wanted, boolean minority)
      throws IOException, SQLException {
    // These faults strike nodes beside the wiped one, which together could exceed the promise.
    boolean tooMuch =
        fault == Fault.STALE_VOTE
            || fault == Fault.ROLLING_RESTART
            || fault == Fault.SHRINK
            || fault == Fault.RESIZE
            || fault == Fault.SLOW_NODE
            || fault == Fault.VOTER_CHANGE
            || fault.leavesNoMajority()
            || fault.strikesZone()
            || rig.tolerance() == 0;
    Aim aim = (wanted == Aim.REPAIR && tooMuch) || fault == Fault.INBOUND ? Aim.LEADER : wanted;
    requireNoneStopped(List.of());
    long began = System.nanoTime();
    List<Integer> victims = choose(fault, aim, minority);
    if (aim == Aim.REPAIR) {
      rig.wipe(victims.getFirst());
      rig.start(victims.subList(0, 1));
      Pause.millis(random.nextInt(500));
    }
    // After any wipe, since a copy from before it would be the folder of a retired member.
    if (fault == Fault.RESTORE) {
      for (int node : victims) {
        rig.backUp(node);
      }
      Pause.millis(Scenarios.STALE_MILLIS);
    }
    if (fault == Fault.STRAND) {
      zones.makeRoomForAllCopies(victims);
    }
    int leader = rig.leader();
    if (aim == Aim.FREEZE) {
      victims = withFreezing(victims, fault == Fault.RESTORE || fault.strikesZone());
    }
    log.accept(fault + " of " + victims + " at " + aim + "; the leader is " + leader);
    long struck = System.nanoTime();
    apply(fault, victims);
    long inForce = System.nanoTime();
    Pause.millis(Math.max(holdMillis, Scenarios.leastHoldMillis(fault)));
    while (fault.sparesMajority()
        && !servedSince.test(inForce)
        && System.nanoTime() - inForce < SERVICE_PATIENCE_NANOS) {
      Pause.millis(100);
    }
    if (fault == Fault.SLOW_NODE) {
      log.accept("  marked as lagging: " + rig.lagging());
    }
    long lifted = System.nanoTime();
    log.accept("  lifted");
    lift(fault, victims);
    rig.awaitRepair();
    if (fault == Fault.SLOW_NODE) {
      rig.awaitNoneLagging();
    }
    long healed = System.nanoTime();
    requireNoneStopped(fault.harmsDisk() ? victims : List.of());
    return new Episode(
        fault, aim, victims, victims.contains(leader), began, struck, inForce, lifted, healed);
  }

  /** Also finds a node that has since been killed or started again. */
  public void requireNoneStopped(List<Integer> harmed) throws IOException {
    List<Integer> stopped = rig.stops.unasked(harmed);
    if (!stopped.isEmpty()) {
      throw new NodeStopped(stopped);
    }
  }

  private void requireAllRunning(List<Integer> excused) {
    List<Integer> stopped = rig.stopped().stream().filter(node -> !excused.contains(node)).toList();
    if (!stopped.isEmpty()) {
      throw new NodeStopped(stopped);
    }
  }

  private List<Integer> choose(Fault fault, Aim aim, boolean minority) throws SQLException {
    List<Integer> nodes = new ArrayList<>(rig.members());
    Collections.shuffle(nodes, random);
    // In a large cluster, chance alone would seldom strike several voters.
    if (nodes.size() > MOST_IN_TURN && random.nextBoolean()) {
      List<Integer> voters = rig.voters();
      nodes.sort(Comparator.comparing(node -> !voters.contains(node)));
    }
    Integer leader = rig.leader();
    if (nodes.remove(/* element */ leader)) {
      nodes.add(
          aim == Aim.LEADER
              ? 0
              : aim == Aim.FOLLOWER ? nodes.size() : random.nextInt(nodes.size() + 1),
          leader);
    }
    if (fault.strikesZone()) {
      return zones.choose(fault, nodes);
    }
    int count =
        switch (fault) {
          case KILL_ALL,
              POWER_LOSS_ALL,
              LOSE_INDEX,
              STALE_VOTE,
              RESET,
              FULL_ELECTION,
              FORK,
              REFOUND,
              VOTER_CHANGE ->
              nodes.size();
          case ROLLING_RESTART, CHAOS -> Math.min(MOST_IN_TURN, nodes.size());
          case NO_MAJORITY -> nodes.size() - rig.tolerance();
          case SHRINK, GROW -> 1;
          case RESIZE -> Math.min(MOST_RESIZED, nodes.size() - SMALLEST_CLUSTER);
          default -> minority ? Math.max(1, rig.tolerance()) : 1;
        };
    return List.copyOf(nodes.subList(0, count));
  }

  /** Waits for a segment to be written. In a large cluster its writer becomes the first victim. */
  private List<Integer> withFreezing(List<Integer> victims, boolean prepared) {
    boolean any = !prepared && rig.members().size() > MOST_IN_TURN;
    long start = System.nanoTime();
    while (System.nanoTime() - start < FREEZE_PATIENCE_NANOS) {
      for (int node : any ? rig.members() : victims.subList(0, 1)) {
        if (rig.isFreezing(node)) {
          List<Integer> changed = new ArrayList<>(victims);
          changed.set(Math.max(0, changed.indexOf(node)), node);
          return List.copyOf(changed);
        }
      }
      Pause.millis(1);
    }
    log.accept("  saw no freeze to aim at");
    return victims;
  }

  private void apply(Fault fault, List<Integer> victims) throws IOException, SQLException {
    switch (fault) {
      case KILL, KILL_ALL, NO_MAJORITY -> rig.kill(victims);
      case LOSE_INDEX -> {
        rig.kill(victims);
        for (int node : victims) {
          Folders.delete(rig.cluster.folder(node).resolve("keys"));
        }
      }
      case PAUSE, PAUSE_ZONE -> victims.forEach(rig.cluster::pause);
      case POWER_LOSS, POWER_LOSS_ALL -> losePower(victims);
      case ISOLATE, SPLIT, DEAF, MUTE, PARTIAL ->
          victims.forEach(node -> partition(fault, node, victims));
      case CUT_ZONE -> apply(Fault.SPLIT, victims);
      case DESTROY_ZONE -> zones.destroy(victims);
      case STRAND -> {
        zones.strandFirst(victims);
        zones.destroy(victims);
      }
      case LAG -> {
        int leader = rig.leader();
        victims.forEach(node -> rig.network.delay(leader, node, random.nextInt(50, 300)));
      }
      case RESET -> {
        for (int i = 0; i < 10; i++) {
          rig.network.hangUp();
          Pause.millis(random.nextInt(400));
        }
      }
      case WIPE, RESTORE -> replaceDisks(fault, victims);
      case INBOUND -> victims.forEach(rig.network::dropCallsTo);
      case STALE_VOTE -> scenarios.staleVote();
      case FULL_ELECTION -> scenarios.electionOnFullDisks();
      case FORK -> scenarios.fork();
      case REFOUND -> scenarios.refound();
      case VOTER_CHANGE -> new VoterChanges(rig, random, log).run();
      case CHAOS -> chaos(victims);
      case FLIP_BITS, DELETE_FILES -> damage(victims, fault == Fault.DELETE_FILES);
      case SLOW_DISK -> set(victims, Switch.DISK_DELAY_MILLIS, 50L << random.nextInt(7));
      case SLOW_NODE -> slow(victims);
      case FULL_DISK -> set(victims, Switch.DISK_FULL, 1);
      case FAILED_SYNC -> set(victims, Switch.SYNC_FAILS, 1);
      case CLOCK_JUMP ->
          set(victims, Switch.CLOCK_SHIFT_SECONDS, random.nextLong(-200_000, 200_000));
      case ROLLING_RESTART -> roll(victims);
      case GROW -> {
        for (int i = 0; i < Rig.SPARE_NODES && rig.spare() >= 0; i++) {
          rig.add(List.of(rig.spare()));
        }
      }
      case SHRINK, RESIZE -> rig.drain(victims);
      case STOP -> rig.stop(victims);
      case FLAP -> endStutter = flap(victims)::close;
    }
  }

  private Stutter flap(List<Integer> victims) {
    List<Integer> peers = rig.members().stream().filter(node -> !victims.contains(node)).toList();
    return new Stutter(
        victims,
        node -> peers.forEach(peer -> rig.network.cut(node, peer)),
        FLAP_MILLIS,
        node -> peers.forEach(peer -> rig.network.mend(node, peer)),
        FLAP_MILLIS);
  }

  private void slow(List<Integer> victims) {
    if (slownesses.isEmpty()) {
      slownesses.addAll(List.of(Slowness.values()));
      Collections.shuffle(slownesses, random);
    }
    Slowness way = slownesses.removeLast();
    log.accept("  " + way);
    endStutter = way.inflict(rig, victims);
  }

  private void chaos(List<Integer> members) throws IOException, SQLException {
    for (int step = 0; step < CHAOS_STEPS; step++) {
      List<Integer> some =
          members.stream()
              .filter(_ -> random.nextInt(members.size()) < 1 + random.nextInt(2))
              .toList();
      Fault fault = CHAOS_FAULTS.get(random.nextInt(CHAOS_FAULTS.size()));
      log.accept("  " + fault + " of " + some);
      apply(fault, some);
      Pause.millis(random.nextInt(1500));
      if (random.nextBoolean()) {
        log.accept("  undone");
        rig.network.heal();
        members.forEach(rig.cluster::resume);
        set(members, Switch.DISK_DELAY_MILLIS, 0);
        rig.launch(rig.stopped());
        Pause.millis(random.nextInt(3000));
      }
    }
  }

  private void set(List<Integer> nodes, Switch which, long value) {
    nodes.forEach(node -> rig.shim.set(node, which, value));
  }

  private void losePower(List<Integer> victims) throws IOException {
    // A slow disk for the last moment widens the gap between a write and its sync.
    set(victims, Switch.DISK_DELAY_MILLIS, 60);
    Pause.millis(300);
    rig.kill(victims);
    set(victims, Switch.DISK_DELAY_MILLIS, 0);
    long lost = 0;
    for (int node : victims) {
      lost += rig.shim.dropUnsyncedWrites(node, rig.cluster.folder(node), random);
    }
    log.accept("  " + lost + " unsynced bytes are lost");
  }

  private void partition(Fault fault, int victim, List<Integer> victims) {
    List<Integer> peers = new ArrayList<>(rig.members());
    peers.removeIf(peer -> peer == victim || (fault == Fault.SPLIT && victims.contains(peer)));
    Collections.shuffle(peers, random);
    List<Integer> lost =
        fault == Fault.PARTIAL ? peers.subList(0, random.nextInt(1, peers.size())) : peers;
    log.accept(
        "  " + victim + " loses " + (lost.size() > MOST_IN_TURN ? lost.size() + " peers" : lost));
    for (int peer : lost) {
      if (fault != Fault.DEAF) {
        rig.network.block(victim, peer);
      }
      if (fault != Fault.MUTE) {
        rig.network.block(peer, victim);
      }
    }
  }

  private void replaceDisks(Fault fault, List<Integer> victims) throws IOException {
    rig.kill(victims);
    for (int node : victims) {
      if (fault == Fault.WIPE) {
        rig.wipe(node);
      } else {
        rig.restore(node);
      }
    }
    rig.start(victims);
  }

  /** Damage is tried on the running node, and again on one that has forgotten its caches. */
  private void damage(List<Integer> victims, boolean delete) throws IOException {
    for (int node : victims) {
      log.accept(
          "  harmed " + Damage.apply(rig.cluster.folder(node), delete, random) + " of " + node);
    }
    Pause.millis(holdMillis / 2);
    rig.kill(victims);
    for (int node : victims) {
      try {
        rig.start(List.of(node));
      } catch (CompletionException refused) {
        log.accept("  node " + node + " refuses to start");
      }
    }
  }

  private void roll(List<Integer> nodes) throws IOException, SQLException {
    for (int node : nodes) {
      rig.stops.ending(List.of(node));
      rig.cluster.signal("TERM", node);
      Pause.millis(500);
      rig.cluster.kill(node);
      rig.launch(List.of(node));
      rig.awaitSettled();
    }
  }

  private void lift(Fault fault, List<Integer> victims) throws IOException, SQLException {
    for (Switch which : Switch.values()) {
      set(victims, which, 0);
    }
    if ((fault.sparesMajority() || fault == Fault.FULL_ELECTION)
        && !fault.harmsDisk()
        && !fault.destroysZone()
        && fault != Fault.KILL
        && fault != Fault.STOP
        && fault != Fault.POWER_LOSS) {
      requireAllRunning(List.of());
    }
    requireAllRunning(victims);
    rig.network.heal();
    switch (fault) {
      case PAUSE, PAUSE_ZONE, CHAOS -> victims.forEach(rig.cluster::resume);
      case SLOW_NODE, FLAP -> endStutter.run();
      case RESIZE -> rig.add(victims);
      case FAILED_SYNC -> losePower(victims);
      case REFOUND -> rig.wipe(rig.members().getFirst());
      case FLIP_BITS, DELETE_FILES -> {
        // Damage that nobody has come across yet would add to the next fault's, past any promise.
        for (int node : victims) {
          rig.wipe(node);
        }
      }
      default -> {}
    }
    rig.start(rig.stopped());
    if (fault == Fault.STRAND) {
      rig.tolerate(Rig.MAX_TOLERANCE);
    }
  }
}
