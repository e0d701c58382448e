package winnow.lab.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import winnow.cluster.raft.log.NodePaths;

/** Node processes on loopback, driven only through the documented command line and pid files. */
public final class ProcessCluster implements AutoCloseable {
  /** The ports of one node lie this far apart. */
  public static final int PORT_STRIDE = 1000;

  private static final FreePorts FREE_PORTS = new FreePorts();

  private final Path dir;
  private final int port;
  private final Map<String, String> environment;
  private final Thread cleanUp = new Thread(this::killAll);
  private volatile int nodes;
  private List<String> launcher = command();
  private final Map<Integer, List<String>> launcherByNode = new ConcurrentHashMap<>();

  /** Starts nothing yet. The environment is added to that of every node. */
  public ProcessCluster(Path dir, int nodes, int port, Map<String, String> environment) {
    this.dir = dir.toAbsolutePath();
    this.nodes = nodes;
    this.port = port;
    this.environment = environment;
    Runtime.getRuntime().addShutdownHook(cleanUp);
  }

  /** Starts a small cluster on free ports. Settings are {@code name=value}. */
  public static ProcessCluster start(Path dir, int nodes, String... settings) throws IOException {
    return new ProcessCluster(dir, nodes, freePort(nodes), Map.of()).up("768m", List.of(settings));
  }

  /** A base port below the ephemeral range, with every port that the nodes need free. */
  public static int freePort(int nodes) {
    return FREE_PORTS.take(nodes);
  }

  /** Runs all commands, and so the nodes, by the {@code winnow} script of another build. */
  public void launchBy(Path script) {
    launcher = List.of(script.toAbsolutePath().toString());
  }

  /** Founds the cluster, or resumes it, and returns when it serves. */
  public ProcessCluster up(String memory, List<String> settings, String... options)
      throws IOException {
    List<String> words = new ArrayList<>(List.of("cluster", "up", "--dir=" + dir));
    words.addAll(List.of("--nodes=" + nodes, "--port=" + port, "--memory=" + memory));
    settings.forEach(setting -> words.add("--set=" + setting));
    words.addAll(List.of(options));
    winnow(words.toArray(String[]::new));
    return this;
  }

  /** Starts a node again, or adds the next one. */
  public void start(int node) throws IOException {
    nodes = Math.max(nodes, node + 1);
    winnow(
        launcherByNode.getOrDefault(node, launcher),
        "cluster",
        "start",
        "--dir=" + dir,
        "--node=" + node);
  }

  /** None may serve until a majority is there. */
  public void startTogether(Collection<Integer> some) {
    try (Crew crew = new Crew()) {
      crew.await(
          some.stream().map(node -> crew.start("start node " + node, () -> start(node))).toList());
    }
  }

  /** Has a node run another build from its next start on. The words start that build's command. */
  public void install(int node, List<String> build) {
    launcherByNode.put(node, build);
  }

  /**
   * Restarts a node in an orderly way, or with {@code zones} above 0 its whole zone, all by its
   * build.
   */
  public String restart(int node, int zones) throws IOException {
    String which = zones == 0 ? "--node=" + node : "--zone=zone-" + node % zones;
    return winnow(
        launcherByNode.getOrDefault(node, launcher), "cluster", "restart", "--dir=" + dir, which);
  }

  /** Runs a {@code winnow} command and returns its output. Fails unless it exits with 0. */
  public String winnow(String... arguments) throws IOException {
    return winnow(launcher, arguments);
  }

  private String winnow(List<String> build, String... arguments) throws IOException {
    return run(Stream.concat(build.stream(), Stream.of(arguments)).toList(), environment);
  }

  /** The words that start a {@code winnow} command, in a list that may be added to. */
  public static List<String> command(String... arguments) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of("-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1"));
    // Nodes size themselves for the cores that this JVM counts, which may be a share of them.
    command.add("-XX:ActiveProcessorCount=" + Runtime.getRuntime().availableProcessors());
    command.addAll(NodePaths.jvmOptions());
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), "winnow.tools.cli.Main"));
    command.addAll(List.of(arguments));
    return command;
  }

  /** Runs any program and returns its output. Fails unless it exits with 0. */
  public static String run(List<String> command, Map<String, String> environment)
      throws IOException {
    ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
    builder.environment().putAll(environment);
    Process process = builder.start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    if (exitStatus(process) != 0) {
      throw new IOException(command.getFirst() + " failed: " + output);
    }
    return output;
  }

  public int nodes() {
    return nodes;
  }

  public Path dir() {
    return dir;
  }

  public Path folder(int node) {
    return dir.resolve("node-" + node);
  }

  public Endpoints endpoints() {
    return Endpoints.onLoopback(port, nodes);
  }

  public boolean listensForPeers(int node) {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port + PORT_STRIDE + node)) {
      return socket.isConnected();
    } catch (IOException refused) {
      return false;
    }
  }

  public Connection connect(int node) throws SQLException {
    return endpoints().connect(node);
  }

  /** The node's process, if it runs. A stale pid file names no process of ours. */
  public Optional<ProcessHandle> process(int node) {
    return processIn(folder(node));
  }

  /** The same, by the node's folder. */
  public static Optional<ProcessHandle> processIn(Path folder) {
    try {
      String pid = Files.readString(Path.of(folder + ".pid")).strip();
      return ProcessHandle.of(Long.parseLong(pid)).filter(process -> isNode(process, folder));
    } catch (IOException | NumberFormatException notStarted) {
      return Optional.empty();
    }
  }

  /** A dead node's id may have gone to a thread of another node. */
  private static boolean isNode(ProcessHandle process, Path folder) {
    try {
      // The JDK cuts a long command line short, and takes an unreaped process for a live one.
      return Files.readString(Path.of("/proc/" + process.pid(), "cmdline")).contains(folder + "\0");
    } catch (IOException noProcFolder) {
      return process.info().commandLine().orElse("").contains(folder + " ");
    }
  }

  /** Sends SIGKILL to all these nodes at once, and waits until they are gone. */
  public void kill(int... victims) {
    List<ProcessHandle> processes =
        IntStream.of(victims).mapToObj(this::process).flatMap(Optional::stream).toList();
    processes.forEach(ProcessHandle::destroyForcibly);
    processes.forEach(ProcessCluster::awaitEnd);
  }

  private static void awaitEnd(ProcessHandle process) {
    while (process.isAlive() && !waitsToBeReaped(process)) {
      Pause.millis(5);
    }
  }

  /**
   * Reaping can come long after the end. The last thread to end closes the sockets and files, and
   * only after it has freed the memory, so one thread alone does not show that they are closed.
   */
  private static boolean waitsToBeReaped(ProcessHandle process) {
    try {
      String status = Files.readString(Path.of("/proc/" + process.pid(), "status"));
      return status.contains("State:\tZ") && status.contains("Threads:\t1\n");
    } catch (IOException reapedOrNoProcFolder) {
      return false;
    }
  }

  public void killAll() {
    kill(IntStream.range(0, nodes).toArray());
  }

  public void pause(int node) {
    signal("STOP", node);
  }

  /** Also waits for its threads to end their system calls, so that its files stand still. */
  public void pauseWholly(int node) {
    pause(node);
    process(node).ifPresent(ProcessCluster::awaitStandstill);
  }

  private static void awaitStandstill(ProcessHandle process) {
    Path tasks = Path.of("/proc/" + process.pid(), "task");
    String[] threads = tasks.toFile().list();
    while (threads != null
        && Stream.of(threads).map(tasks::resolve).anyMatch(ProcessCluster::runs)) {
      Pause.millis(5);
    }
  }

  private static boolean runs(Path thread) {
    try {
      String stat = Files.readString(thread.resolve("stat"));
      return "RSD".indexOf(stat.charAt(stat.lastIndexOf(')') + 2)) >= 0;
    } catch (IOException ended) {
      return false;
    }
  }

  public void resume(int node) {
    signal("CONT", node);
  }

  /** Sends a signal, such as TERM, if the node runs. */
  public void signal(String name, int node) {
    Optional<ProcessHandle> process = process(node);
    try {
      if (process.isPresent()) {
        run(List.of("sh", "-c", "kill -" + name + " " + process.get().pid() + " || :"), Map.of());
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Not by onExit, which waits for the common pool. On two cores that has one thread. */
  private static int exitStatus(Process process) throws IOException {
    try {
      return process.waitFor();
    } catch (InterruptedException interrupt) {
      Thread.currentThread().interrupt();
      throw new IOException("interrupted", interrupt);
    }
  }

  /** Leaves the nodes running when this program ends. */
  public void detach() {
    Runtime.getRuntime().removeShutdownHook(cleanUp);
  }

  /** Kills the nodes. Their folders stay. */
  @Override
  public void close() {
    killAll();
    detach();
  }
}
