package winnow.tools.cli;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import winnow.base.host.LocalDisk;
import winnow.base.host.Presence;
import winnow.base.net.NettyNetwork;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.raft.restart.Absentees;
import winnow.node.LocalNames;
import winnow.node.NodeConfig;

/**
 * A cluster of processes on loopback. Its folder's {@code cluster.properties} remembers how they
 * were started, and that the cluster exists, so that an emptied node never founds a second one.
 */
final class LocalCluster {
  private static final String FILE = "cluster.properties";
  private static final int DEFAULT_PORT = 5433;
  private static final int MAX_SEEDS = 10;
  private static final int NODES_SHARING_ALL_CORES = 10;
  private static final Duration POLL = Duration.ofMillis(50);
  private static final Duration ASKING_PAUSE = Duration.ofSeconds(3);
  private static final Duration UP_PATIENCE = Duration.ofMinutes(5);
  private static final Duration STANDSTILL = Duration.ofSeconds(5);
  private static final Duration START_PATIENCE = Duration.ofSeconds(30);

  private final Path folder;
  private final Properties saved = new Properties();
  private List<String> forThisStart = List.of();

  private LocalCluster(Path folder) throws IOException {
    this.folder = folder.toRealPath();
    if (Presence.exists(folder.resolve(FILE))) {
      saved.load(new StringReader(Files.readString(folder.resolve(FILE))));
    }
  }

  static LocalCluster open(Path folder) throws IOException {
    if (!Presence.exists(folder.resolve(FILE))) {
      throw refusal(folder + " holds no cluster", "Start one with 'winnow cluster up'.");
    }
    return new LocalCluster(folder);
  }

  /** The cluster in this folder, or a new one. What is not given stays as it was. */
  static LocalCluster plan(
      Path folder,
      int nodes,
      @Nullable Integer port,
      @Nullable String memory,
      List<String> settings)
      throws IOException {
    if (nodes < 1 || nodes > NodeConfig.LINK_PORT_OFFSET) {
      throw refusal("--nodes takes 1 to " + NodeConfig.LINK_PORT_OFFSET, null);
    }
    LocalCluster cluster = new LocalCluster(Files.createDirectories(folder));
    if (nodes < cluster.nodes() && cluster.isFounded()) {
      throw refusal(
          "the cluster in " + folder + " has " + cluster.nodes() + " nodes",
          "To shrink it, run ALTER CLUSTER DRAIN NODE n while it serves, with n from winnow status.");
    }
    cluster.saved.setProperty("nodes", String.valueOf(nodes));
    if (port != null) {
      cluster.saved.setProperty("port", port.toString());
    }
    if (memory != null) {
      NodeJvm.megabytes(memory);
      cluster.saved.setProperty("memory", memory);
    }
    List<String> given = settings.stream().map(LocalCluster::nameOf).toList();
    Stream<String> kept = cluster.settings().stream().filter(old -> !given.contains(nameOf(old)));
    cluster.saved.setProperty(
        "settings", String.join(" ", lasting(Stream.concat(kept, settings.stream()))));
    cluster.forThisStart = settings.stream().filter(LocalCluster::isForOneStart).toList();
    return cluster;
  }

  void spreadOver(int zones) {
    if (zones < 1) {
      throw refusal("--zones takes 1 or more", null);
    }
    saved.setProperty("zones", String.valueOf(zones));
  }

  /** Empty if the cluster has no zones. */
  String zoneOf(int position) {
    String zones = saved.getProperty("zones");
    return zones == null ? "" : "zone-" + position % Integer.parseInt(zones);
  }

  /** Those that its nodes are started with. */
  List<String> settings() {
    List<String> all = lasting(Stream.of(saved.getProperty("settings", "").split(" ")));
    return Stream.concat(all.stream(), forThisStart.stream()).toList();
  }

  private static String nameOf(String setting) {
    return setting.split("=", 2)[0];
  }

  /** An earlier release may have saved one that no node accepts any more. */
  private static List<String> lasting(Stream<String> settings) {
    return settings
        .filter(setting -> SettingName.KNOWN.contains(nameOf(setting)) && !isForOneStart(setting))
        .toList();
  }

  /** Remembering it would let every later loss of entries go unnoticed. */
  private static boolean isForOneStart(String setting) {
    return setting.startsWith("ledger.accept_damage=");
  }

  String url(int node) {
    return "postgresql://winnow@" + address(node) + "/winnow";
  }

  String consoleUrl() {
    return "http://127.0.0.1:" + (port() + NodeConfig.HTTP_PORT_OFFSET);
  }

  /** Returns false if the nodes serve, but copies are still missing. */
  boolean up(@Nullable Integer tolerance) throws IOException {
    if (isFounded() && tolerance != null) {
      throw refusal("the cluster exists already", "Run ALTER CLUSTER SET TOLERATE n instead.");
    }
    save();
    Map<Integer, Process> launched = new LinkedHashMap<>();
    try {
      for (int i = 0; i < nodes(); i++) {
        if (node(i).process().isEmpty()) {
          launched.put(i, launch(i, i == 0 && !isFounded(), tolerance));
        }
      }
      int serving = -1;
      for (int i = 0; i < nodes(); i++) {
        if (awaitServing(i, launched, UP_PATIENCE)) {
          serving = i;
          saved.setProperty("founded", "true");
          save();
        } else if (node(i).process().isPresent()) {
          throw node(i).failure("does not serve");
        }
      }
      int asked = serving;
      boolean settled = asked >= 0 && awaitSettled(asked);
      // Copying takes as long as there are rows, and must not be cut short.
      if (!settled && (asked < 0 || !coverage(asked, "missing_copies > 0"))) {
        throw node(Math.max(0, asked)).failure("does not see the cluster settle");
      }
      return settled;
    } catch (IOException | RuntimeException failure) {
      launched.values().forEach(Process::destroyForcibly);
      throw failure;
    }
  }

  /** Starts one node, and says how it is doing. */
  String start(int position) throws IOException {
    if (position < 0 || position > nodes()) {
      throw refusal("--node takes 0 to " + nodes() + ", the last to add a node", null);
    }
    String name = LocalNames.of(position);
    boolean added = position == nodes();
    if (added) {
      saved.setProperty("nodes", String.valueOf(position + 1));
      save();
    }
    Process process = node(position).process().isEmpty() ? launch(position, false, null) : null;
    if (2 * running() > nodes()) {
      Absentees awaited = awaitServingOrAbsentees(position, process);
      Map<Integer, Process> launched = process == null ? Map.of() : Map.of(position, process);
      if (awaitServing(position, launched, Duration.ZERO)) {
        return name + (added ? " was added, and" : "") + " serves at " + url(position);
      } else if (process != null && !process.isAlive()) {
        return name + " has been retired. Empty its folder to join as a new member.";
      } else if (awaited != null) {
        return name
            + " runs, but does not serve yet. "
            + awaited.describe()
            + "\nNot running: "
            + String.join(", ", stopped());
      }
    }
    return name + " runs, and will serve once enough of the voters are back.";
  }

  /** Starts these nodes together, and returns when they serve. */
  void resume(List<Integer> positions) throws IOException {
    Map<Integer, Process> launched = new LinkedHashMap<>();
    for (int position : positions) {
      launched.put(position, launch(position, false, null));
    }
    for (int position : positions) {
      if (!awaitServing(position, launched, UP_PATIENCE)) {
        throw node(position).failure("does not serve");
      }
    }
  }

  /** Null unless the node waits for others while some are not even running. */
  private @Nullable Absentees awaitServingOrAbsentees(int position, @Nullable Process process)
      throws IOException {
    BooleanSupplier decided = () -> listens(position) || (process != null && !process.isAlive());
    long deadline = System.nanoTime() + START_PATIENCE.toNanos();
    while (!poll(decided, ASKING_PAUSE) && System.nanoTime() < deadline) {
      try (NettyNetwork network = GiveUpCommand.network(null)) {
        Absentees awaited = GiveUpCommand.ask(network, address(position), List.of());
        if (awaited.isNotable() && running() < nodes()) {
          return awaited;
        }
      } catch (WinnowException _) {
        // It is still starting.
      }
    }
    return null;
  }

  private int running() throws IOException {
    return nodes() - stopped().size();
  }

  private List<String> stopped() throws IOException {
    List<String> names = new ArrayList<>();
    for (int i = 0; i < nodes(); i++) {
      if (node(i).process().isEmpty()) {
        names.add(LocalNames.of(i));
      }
    }
    return names;
  }

  /** Kills the nodes, which loses nothing, and returns how many were running. */
  int down() throws IOException {
    List<ProcessHandle> processes = new ArrayList<>();
    for (int i = 0; i < nodes(); i++) {
      node(i).process().ifPresent(processes::add);
    }
    processes.forEach(ProcessHandle::destroyForcibly);
    for (int i = 0; i < nodes(); i++) {
      int position = i;
      poll(() -> !listens(position), START_PATIENCE);
      node(i).forgetProcess();
    }
    return processes.size();
  }

  private Process launch(int position, boolean found, @Nullable Integer tolerance)
      throws IOException {
    if (listens(position)) {
      throw refusal("port " + (port() + position) + " is in use", "Choose another with --port.");
    }
    List<String> options = new ArrayList<>(List.of("--listen=" + address(position)));
    if (found) {
      options.add("--found");
      if (tolerance != null) {
        options.add("--tolerate=" + tolerance);
      }
    } else if (nodes() > 1) {
      options.add(
          IntStream.range(0, nodes())
              .filter(i -> i != position)
              .limit(MAX_SEEDS)
              .mapToObj(this::address)
              .collect(Collectors.joining(",", "--join=", "")));
    }
    if (!zoneOf(position).isEmpty()) {
      options.add("--zone=" + zoneOf(position));
    }
    settings().forEach(setting -> options.add("--set=" + setting));
    int cores = Runtime.getRuntime().availableProcessors();
    int share = nodes() <= NODES_SHARING_ALL_CORES ? cores : Math.max(2, 2 * cores / nodes());
    String memory = saved.getProperty("memory", NodeJvm.DEFAULT_MEMORY);
    return node(position).launch(NodeJvm.command(memory, share), options);
  }

  /**
   * False at the timeout, or when the node ended because it was drained. Fails as soon as any of
   * those that were launched has, since this one may be waiting for it.
   */
  private boolean awaitServing(int position, Map<Integer, Process> launched, Duration patience)
      throws IOException {
    Process own = launched.get(position);
    poll(
        () ->
            listens(position)
                || (own != null && !own.isAlive())
                || launched.values().stream().anyMatch(LocalCluster::hasFailed),
        patience);
    for (Map.Entry<Integer, Process> one : launched.entrySet()) {
      if (hasFailed(one.getValue())) {
        throw node(one.getKey()).failure("stopped");
      }
    }
    return listens(position);
  }

  private static boolean hasFailed(Process process) {
    return !process.isAlive() && process.exitValue() != 0;
  }

  boolean listens(int position) {
    try (Socket _ = new Socket(InetAddress.getLoopbackAddress(), port() + position)) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  /**
   * Copies that no holder can give stay missing, so the wait ends once their count stands still.
   */
  private boolean awaitSettled(int position) {
    long deadline = System.nanoTime() + UP_PATIENCE.toNanos();
    long before = 0;
    while (!poll(() -> coverage(position, "settled"), STANDSTILL)) {
      long missing =
          number(position, "CASE WHEN numbered > 0 AND repairing = 0 THEN missing_copies END");
      if ((missing > 0 && missing == before) || System.nanoTime() > deadline) {
        return false;
      }
      before = missing;
    }
    return true;
  }

  private boolean coverage(int position, String condition) {
    return number(position, "CASE WHEN " + condition + " THEN 1 END") > 0;
  }

  /** Of {@code sys.coverage}. Zero for NULL, and if the node does not answer. */
  private long number(int position, String expression) {
    try (Connection connection = new Endpoint(url(position)).connect();
        Statement statement = connection.createStatement();
        ResultSet coverage =
            statement.executeQuery("SELECT " + expression + " FROM sys.coverage")) {
      return coverage.next() ? coverage.getLong(1) : 0;
    } catch (SQLException _) {
      return 0;
    }
  }

  static boolean poll(BooleanSupplier condition, Duration patience) {
    long deadline = System.nanoTime() + patience.toNanos();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() > deadline) {
        return false;
      }
      Uninterruptibles.sleepUninterruptibly(POLL);
    }
    return true;
  }

  private void save() throws IOException {
    StringWriter text = new StringWriter();
    saved.setProperty("version", "1");
    saved.store(text, null);
    new LocalDisk(folder).replace(FILE, text.toString().getBytes(StandardCharsets.UTF_8));
  }

  private boolean isFounded() {
    return saved.containsKey("founded");
  }

  int nodes() {
    return Integer.parseInt(saved.getProperty("nodes", "0"));
  }

  private int port() {
    return Integer.parseInt(saved.getProperty("port", String.valueOf(DEFAULT_PORT)));
  }

  private String address(int position) {
    return "127.0.0.1:" + (port() + position);
  }

  LocalNode node(int position) {
    return new LocalNode(folder, position);
  }

  private static WinnowException refusal(String message, @Nullable String hint) {
    return new WinnowException(SqlState.INVALID_PARAMETER, message, hint);
  }
}
