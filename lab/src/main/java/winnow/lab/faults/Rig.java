package winnow.lab.faults;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ListMultimap;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import winnow.lab.cluster.Client;
import winnow.lab.cluster.Crew;
import winnow.lab.cluster.Endpoints;
import winnow.lab.cluster.Folders;
import winnow.lab.cluster.Pause;
import winnow.lab.cluster.ProcessCluster;
import winnow.lab.cluster.SystemTables;

/** A cluster whose network, disks and clocks can be made to fail, and what an operator can do. */
public final class Rig implements AutoCloseable {
  /** How many nodes may be added to the first ones. */
  static final int SPARE_NODES = 2;

  static final int MAX_TOLERANCE = 4;
  private static final String LAGGING = " FROM sys.nodes WHERE lagging <> ''";
  private static final long REPAIR_PATIENCE_NANOS = 120_000_000_000L;

  final ProcessCluster cluster;
  final Shim shim;
  final Switchboard network;
  final Stops stops;
  private final Endpoints endpoints;
  private final List<Integer> members;
  private int wantedTolerance = MAX_TOLERANCE;

  public Rig(Path dir, int nodes, int port, String memory, List<String> settings, String... options)
      throws IOException {
    shim = new Shim(dir.toRealPath());
    network = new Switchboard(port);
    cluster =
        new ProcessCluster(dir.toRealPath(), nodes, port, shim.environment(port, network.port()));
    endpoints = Endpoints.onLoopback(port, nodes + SPARE_NODES);
    members = new ArrayList<>(IntStream.range(0, nodes).boxed().toList());
    stops = new Stops(cluster, members);
    cluster.up(memory, settings, options);
  }

  /** Every node that there is or may come to be. */
  public Endpoints endpoints() {
    return endpoints;
  }

  public ProcessCluster cluster() {
    return cluster;
  }

  public List<Integer> members() {
    return List.copyOf(members);
  }

  /** F: the largest minority, unless {@link #tolerate} has lowered it. */
  int tolerance() {
    return tolerance(members.size());
  }

  int tolerance(int nodes) {
    return Math.min(wantedTolerance, (nodes - 1) / 2);
  }

  /** {@link #MAX_TOLERANCE} is what a new cluster has. */
  void tolerate(int wanted) throws SQLException {
    try (Client client = operator()) {
      client.execute("ALTER CLUSTER SET TOLERATE " + wanted);
    }
    wantedTolerance = wanted;
  }

  int leader() throws SQLException {
    return SystemTables.leader(endpoints);
  }

  List<Integer> voters() throws SQLException {
    try (Client client = operator()) {
      List<String> addresses = client.rows("SELECT \"sql\" FROM sys.nodes WHERE voter");
      return members.stream().filter(n -> addresses.contains(endpoints.hosts().get(n))).toList();
    }
  }

  /** These members by their zones, in the same order. */
  ListMultimap<String, Integer> byZone(List<Integer> nodes) throws SQLException {
    ImmutableListMultimap.Builder<String, Integer> zones = ImmutableListMultimap.builder();
    try (Client client = operator()) {
      for (int node : nodes) {
        zones.put(client.rows("SELECT zone" + unretired(node)).getFirst(), node);
      }
    }
    return zones.build();
  }

  /** The nodes that are marked as lagging, with the causes. */
  Map<Integer, String> lagging() throws SQLException {
    Map<Integer, String> causes = new TreeMap<>();
    try (Client client = operator()) {
      client.number("SELECT watermark()");
      for (String row : client.rows("SELECT \"sql\" || ' ' || lagging" + LAGGING)) {
        int space = row.indexOf(' ');
        causes.put(endpoints.hosts().indexOf(row.substring(0, space)), row.substring(space + 1));
      }
    }
    return causes;
  }

  void awaitNoneLagging() throws SQLException {
    try (Client client = operator()) {
      await(client, "lagging nodes to be taken back", "SELECT count(*)" + LAGGING);
    }
  }

  boolean isFreezing(int node) {
    // Finished logs wait in the same folder to be reused, and are no sign of a freeze.
    String[] drafts =
        cluster
            .folder(node)
            .resolve("drafts")
            .toFile()
            .list((_, name) -> !name.startsWith("spare-"));
    return drafts != null && drafts.length > 0;
  }

  List<Integer> stopped() {
    return members.stream().filter(node -> cluster.process(node).isEmpty()).toList();
  }

  void kill(Collection<Integer> nodes) {
    stops.ending(nodes);
    cluster.kill(nodes.stream().mapToInt(node -> node).toArray());
  }

  /** Stops the nodes in order, and waits until they have ended. */
  void stop(List<Integer> nodes) throws SQLException {
    stops.ending(nodes);
    nodes.forEach(node -> cluster.signal("TERM", node));
    try (Client client = operator()) {
      await(client, "nodes " + nodes + " to stop", () -> stopped().containsAll(nodes));
    }
  }

  void wipe(int node) throws IOException {
    kill(List.of(node));
    Folders.delete(cluster.folder(node));
    Files.createDirectories(cluster.folder(node));
    shim.forgetWrites(node);
  }

  void start(Collection<Integer> nodes) throws IOException {
    stops.starting(nodes);
    cluster.startTogether(nodes);
  }

  /** Starts nodes without waiting for them to serve. Returns once they listen for their peers. */
  void launch(List<Integer> nodes) {
    stops.starting(nodes);
    Crew crew = new Crew();
    nodes.forEach(node -> crew.start("start node " + node, () -> cluster.start(node)));
    long start = System.nanoTime();
    while (!nodes.stream().allMatch(cluster::listensForPeers)) {
      if (System.nanoTime() - start > REPAIR_PATIENCE_NANOS) {
        throw new IllegalStateException("some of the nodes " + nodes + " do not start");
      }
      Pause.millis(20);
    }
  }

  /** Kills every node, and starts this one as it ran before, but emptied and with --found. */
  void refound(int node) throws IOException {
    Path process = Path.of("/proc/" + cluster.process(node).orElseThrow().pid());
    List<String> words =
        new ArrayList<>(List.of(Files.readString(process.resolve("cmdline")).split("\0")));
    words.removeIf(word -> word.startsWith("--join=") || word.equals("--found"));
    words.add("--found");
    ProcessBuilder builder = new ProcessBuilder(words).redirectErrorStream(true);
    builder.redirectOutput(ProcessBuilder.Redirect.appendTo(stops.log(node).toFile()));
    for (String variable : Files.readString(process.resolve("environ")).split("\0")) {
      builder.environment().put(variable.split("=", 2)[0], variable.split("=", 2)[1]);
    }
    kill(members);
    wipe(node);
    // It may refuse and end, so it is not counted as one that is meant to run.
    Files.writeString(cluster.dir().resolve("node-" + node + ".pid"), builder.start().pid() + "\n");
  }

  void backUp(int node) throws IOException {
    cluster.pauseWholly(node);
    Folders.delete(backup(node));
    Folders.copy(cluster.folder(node), backup(node));
    cluster.resume(node);
  }

  void restore(int node) throws IOException {
    kill(List.of(node));
    Folders.delete(cluster.folder(node));
    Files.move(backup(node), cluster.folder(node));
    shim.forgetWrites(node);
  }

  private Path backup(int node) {
    return cluster.dir().resolve("backup-" + node);
  }

  /** A node that is not a member, or -1 if there is no room for one. */
  int spare() {
    return IntStream.range(0, endpoints.size())
        .filter(node -> !members.contains(node))
        .findFirst()
        .orElse(-1);
  }

  void add(List<Integer> nodes) throws IOException {
    members.addAll(nodes);
    start(nodes);
  }

  void beginJoin(int node) {
    members.add(node);
    launch(List.of(node));
  }

  void drain(List<Integer> nodes) throws IOException, SQLException {
    for (int node : nodes) {
      beginDrain(node);
    }
    for (int node : nodes) {
      endDrain(node);
    }
  }

  void beginDrain(int node) throws SQLException {
    members.remove(Integer.valueOf(node));
    stops.ending(List.of(node));
    try (Client client = operator()) {
      client.execute("ALTER CLUSTER DRAIN NODE " + client.number("SELECT id" + unretired(node)));
    }
  }

  /** Waits until the node has been retired and has ended, and empties its folder. */
  void endDrain(int node) throws IOException, SQLException {
    try (Client client = operator()) {
      await(client, "node " + node + " to drain", () -> cluster.process(node).isEmpty());
      client.number("SELECT watermark()");
      if (client.number("SELECT count(*)" + unretired(node)) > 0) {
        stops.endedEarly(node);
      }
      await(client, "node " + node + " to be retired", "SELECT count(*)" + unretired(node));
    }
    wipe(node);
  }

  private String unretired(int node) {
    return " FROM sys.nodes WHERE phase <> 'retired' AND \"sql\" = '"
        + endpoints.hosts().get(node)
        + "'";
  }

  /** Waits as an operator does who trusts {@code settled}, and asks no node whether it serves. */
  void awaitSettled() throws SQLException {
    try (Client client = operator()) {
      client.number("SELECT watermark()");
      await(
          client,
          "a node to join",
          "SELECT " + members.size() + " - count(*) FROM sys.nodes WHERE phase = 'active'");
      await(client, "settled", "SELECT count(*) FROM sys.coverage WHERE NOT settled");
    }
  }

  /** Waits until the cluster says that it could again lose its largest minority. */
  void awaitRepair() throws SQLException {
    // The others may count a node as up while it is still starting, and cannot vote yet.
    for (int node : members) {
      List<String> own = List.of(endpoints.hosts().get(node));
      try (Client client = new Client(new Endpoints(own, "winnow", "", "winnow", ""), 0, 5)) {
        client.number("SELECT watermark()");
      }
    }
    try (Client client = operator()) {
      // The sys tables show what one node knows. This brings it up to date first.
      client.number("SELECT watermark()");
      await(
          client,
          "every node",
          "SELECT "
              + members.size()
              + " - count(*) FROM sys.nodes WHERE up AND writable AND phase = 'active'");
      await(
          client,
          "the voters",
          "SELECT "
              + (2 * tolerance() + 1)
              + " - count(*) FROM sys.nodes WHERE voter AND phase = 'active'");
      await(
          client,
          "missing copies",
          "SELECT count(*) FROM sys.coverage WHERE missing_copies > 0 OR NOT settled");
      await(client, "nodes to catch up", "SELECT count(*) FROM sys.nodes WHERE up AND restarting");
    }
  }

  Client operator() {
    return new Client(endpoints, members.getFirst(), 5);
  }

  private static void await(Client client, String what, String shortfall) throws SQLException {
    await(client, what, () -> client.number(shortfall) <= 0);
  }

  private interface Condition {
    boolean holds() throws SQLException;
  }

  private static void await(Client client, String what, Condition condition) throws SQLException {
    long start = System.nanoTime();
    while (!condition.holds()) {
      if (System.nanoTime() - start > REPAIR_PATIENCE_NANOS) {
        throw new IllegalStateException(
            "waited two minutes for "
                + what
                + ": "
                + client.rows("SELECT * FROM sys.nodes")
                + client.rows("SELECT * FROM sys.coverage"));
      }
      Pause.millis(200);
    }
  }

  @Override
  public void close() throws IOException {
    cluster.close();
    network.close();
  }
}
