package winnow.lab.faults;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import winnow.lab.cluster.Client;
import winnow.lab.cluster.Crew;
import winnow.lab.cluster.LaterBuild;
import winnow.lab.cluster.Pause;
import winnow.lab.cluster.ProcessCluster;

/**
 * Takes a cluster to a {@link LaterBuild}, back, and forward again, a node or a zone at a time, and
 * finalizes the upgrade. Faults strike during the restarts, and after each.
 */
public final class Upgrade {
  private static final long LOG_PATIENCE_NANOS = 60_000_000_000L;

  /** So that each restart lasts long enough for rows to be written and read. */
  private static final int AFTER_RESTART_MILLIS = 2000;

  /** Strikes a fault, and returns when the cluster is whole again. */
  public interface Blow {
    void strike() throws IOException, SQLException;
  }

  private final Rig rig;
  private final int zones;
  private final RandomGenerator random;
  private final Blow blow;
  private final Consumer<Episode> episodes;
  private final Consumer<String> log;
  private final List<String> earlier = ProcessCluster.command();
  private final List<String> later;

  /**
   * @param zones as the cluster was started with; 0 for none
   */
  public Upgrade(
      Rig rig,
      int zones,
      RandomGenerator random,
      Blow blow,
      Consumer<Episode> episodes,
      Consumer<String> log)
      throws IOException {
    this.rig = rig;
    this.zones = zones;
    this.random = random;
    this.blow = blow;
    this.episodes = episodes;
    this.log = log;
    later = LaterBuild.make(rig.cluster.dir().resolve("later-build"));
  }

  /** Each round of restarts needs the members to stay the same. */
  public static boolean allows(Fault fault) {
    return fault != Fault.GROW
        && fault != Fault.SHRINK
        && fault != Fault.RESIZE
        && fault != Fault.VOTER_CHANGE
        && fault != Fault.STRAND;
  }

  public void run() throws IOException, SQLException {
    long level = level();
    roll(later);
    awaitInEveryLog(LaterBuild.HELD_BACK);
    roll(earlier);
    roll(later);
    for (int node : rig.members()) {
      require(!hasLogged(node, "in use"), "node " + node + " used a new feature too early");
    }
    require(level() == level, "the level rose unasked");
    log.accept("Finalizing");
    finalizeUpgrade();
    require(level() == level + 1, "the level did not rise");
    awaitInEveryLog(LaterBuild.IN_USE);
    blow.strike();
    tryToGoBack();
    blow.strike();
  }

  private void roll(List<String> build) throws IOException, SQLException {
    List<List<Integer>> turns =
        new ArrayList<>(
            rig.members().stream()
                .collect(
                    Collectors.groupingBy(
                        node -> zones == 0 ? node : node % zones,
                        TreeMap::new,
                        Collectors.toList()))
                .values());
    Collections.shuffle(turns, random);

    for (List<Integer> turn : turns) {
      log.accept(
          "Restarting "
              + turn
              + " with the "
              + (build.equals(later) ? "later" : "earlier")
              + " build; the leader is "
              + rig.leader());
      turn.forEach(node -> rig.cluster.install(node, build));
      asEpisode(turn, () -> restart(turn));
      if (!turn.equals(turns.getLast())) {
        requireFinalizingRefused();
      }
      blow.strike();
    }
  }

  private void asEpisode(List<Integer> victims, Blow step) throws IOException, SQLException {
    boolean hitLeader = victims.contains(rig.leader());
    long began = System.nanoTime();
    step.strike();
    Pause.millis(AFTER_RESTART_MILLIS);
    long lifted = System.nanoTime();
    rig.awaitRepair();
    episodes.accept(
        new Episode(
            Fault.ROLLING_RESTART,
            hitLeader ? Episode.Aim.LEADER : Episode.Aim.FOLLOWER,
            victims,
            hitLeader,
            began,
            began,
            began,
            lifted,
            System.nanoTime()));
  }

  private void restart(List<Integer> turn) throws IOException {
    try (Crew crew = new Crew()) {
      CompletableFuture<?> restarted =
          crew.start(
              "restart",
              () -> log.accept("  " + rig.cluster.restart(turn.getFirst(), zones).strip()));
      Pause.millis(random.nextInt(1000, 5000));
      disturb(turn);
      crew.await(List.of(restarted));
    }
  }

  /** Never so that more than F nodes, or more than one zone, are away. */
  private void disturb(List<Integer> turn) throws IOException {
    if (random.nextBoolean()) {
      log.accept("  all connections break");
      rig.network.hangUp();
      return;
    }
    List<Integer> members = rig.members();
    List<Integer> candidates = turn.size() < rig.tolerance() ? members : turn;
    int victim = candidates.get(random.nextInt(candidates.size()));
    log.accept("  " + victim + " is cut off");
    for (int peer : members) {
      if (peer != victim) {
        rig.network.block(victim, peer);
        rig.network.block(peer, victim);
      }
    }
    Pause.millis(random.nextInt(500, 3000));
    rig.network.heal();
  }

  private void requireFinalizingRefused() throws SQLException {
    try {
      finalizeUpgrade();
    } catch (SQLException refused) {
      if ("55000".equals(refused.getSQLState())) {
        return;
      }
      throw refused;
    }
    throw new IllegalStateException("the upgrade was finalized while a node ran the earlier build");
  }

  /** The earlier build must stop, whether its folder tells it the level or its peers do. */
  private void tryToGoBack() throws IOException, SQLException {
    int node = rig.members().get(random.nextInt(rig.members().size()));
    log.accept("Starting " + node + " with the earlier build, twice");
    asEpisode(
        List.of(node),
        () -> {
          rig.kill(List.of(node));
          rig.cluster.install(node, earlier);
          requireStartRefused(node);
          Files.delete(rig.cluster.folder(node).resolve("level"));
          requireStartRefused(node);
          rig.cluster.install(node, later);
          rig.start(List.of(node));
        });
  }

  private void requireStartRefused(int node) throws IOException {
    try {
      rig.cluster.start(node);
    } catch (IOException refused) {
      if (String.valueOf(refused.getMessage())
          .strip()
          .endsWith("with the release that the others run.")) {
        return;
      }
      throw refused;
    }
    throw new IllegalStateException("the earlier build runs in a finalized cluster");
  }

  private void finalizeUpgrade() throws SQLException {
    try (Client client = rig.operator()) {
      client.execute("ALTER CLUSTER FINALIZE UPGRADE");
    }
  }

  private long level() throws SQLException {
    try (Client client = rig.operator()) {
      return client.number("SELECT level FROM sys.coverage");
    }
  }

  private void awaitInEveryLog(String words) throws IOException {
    long start = System.nanoTime();
    for (int node : rig.members()) {
      while (!hasLogged(node, words)) {
        require(
            System.nanoTime() - start < LOG_PATIENCE_NANOS,
            "node " + node + " has not logged " + words);
        Pause.millis(200);
      }
    }
  }

  private boolean hasLogged(int node, String words) throws IOException {
    return Files.readAllLines(rig.stops.log(node), StandardCharsets.ISO_8859_1).stream()
        .anyMatch(line -> line.contains("New features") && line.contains(words));
  }

  private static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new IllegalStateException(otherwise);
    }
  }
}
