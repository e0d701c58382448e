package winnow.node;

import com.google.common.reflect.Reflection;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import winnow.base.host.Disk;
import winnow.base.host.DiskRoom;
import winnow.base.host.Host;
import winnow.base.host.LocalDisk;
import winnow.base.host.Machine;
import winnow.base.host.Network;
import winnow.base.host.Settings;
import winnow.base.net.NettyNetwork;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.ledger.Command;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.raft.RaftLedger;
import winnow.door.session.socket.Door;
import winnow.lab.cluster.Endpoints;
import winnow.lab.cluster.ProcessCluster;

/**
 * A whole node inside the test's process, with a real ledger, disk and sockets. It starts in a
 * fraction of a second, on code that earlier tests have warmed up. A test that kills a node, fills
 * its heap or needs several nodes takes a {@link ProcessCluster}.
 */
public final class EmbeddedNode implements AutoCloseable {
  /** The heap of a node that {@link ProcessCluster#start} starts, so that the budgets are equal. */
  private static final long HEAP_BYTES = 440 << 20;

  private final int port = ProcessCluster.freePort(1);
  private final List<Throwable> brokenInvariants = new CopyOnWriteArrayList<>();
  private final NettyNetwork network;
  private final Machine machine;
  private final RaftLedger ledger;
  private final Node.Serving serving;

  private EmbeddedNode(Path folder, Settings settings, UnaryOperator<Host> change)
      throws IOException {
    this(folder, settings, change, UnaryOperator.identity());
  }

  private EmbeddedNode(
      Path folder,
      Settings settings,
      UnaryOperator<Host> change,
      UnaryOperator<Ledger> changeLedger)
      throws IOException {
    NodeConfig config =
        new NodeConfig(
            folder,
            "127.0.0.1:" + port,
            "127.0.0.1",
            List.of(),
            "",
            OptionalInt.of(Cluster.AUTOMATIC),
            null,
            settings);
    PrometheusMeterRegistry meters = MeterHelp.registry();
    network = new NettyNetwork(config.listenAt(NodeConfig.LINK_PORT_OFFSET), null, meters);
    machine =
        new Machine(
            new LocalDisk(folder), network, settings, meters, brokenInvariants::add, HEAP_BYTES);
    ledger = LedgerStart.of(config, machine, network);
    serving = Node.serve(config, change.apply(machine), changeLedger.apply(ledger), null, () -> {});
  }

  /** Founds a cluster of one. Settings are {@code name=value}. */
  public static EmbeddedNode start(Path dir, String... settings) throws IOException {
    Map<String, String> values =
        Stream.of(settings)
            .map(setting -> setting.split("=", 2))
            .collect(Collectors.toMap(pair -> pair[0], pair -> pair[1]));
    return new EmbeddedNode(dir.resolve("node-0"), new Settings(values), UnaryOperator.identity());
  }

  /** One whose time of day is this, in milliseconds. */
  public static EmbeddedNode startWithClock(Path dir, LongSupplier clock) throws IOException {
    return new EmbeddedNode(
        dir.resolve("node-0"),
        new Settings(Map.of()),
        real -> answering(Host.class, real, "wallMillis", clock::getAsLong));
  }

  /** One whose disk says that this much is free. */
  public static EmbeddedNode startWithFreeBytes(
      Path dir, LongSupplier free, Map<String, String> settings) throws IOException {
    return new EmbeddedNode(
        dir.resolve("node-0"),
        new Settings(settings),
        real -> {
          Disk disk = answering(Disk.class, real.disk(), "freeBytes", free::getAsLong);
          DiskRoom room = DiskRoom.of(disk, real.settings());
          return answering(
              Host.class, answering(Host.class, real, "disk", () -> disk), "room", () -> room);
        });
  }

  /** One whose services use what this makes of its network. */
  public static EmbeddedNode startWithNetwork(
      Path dir, UnaryOperator<Network> change, Map<String, String> settings) throws IOException {
    return new EmbeddedNode(
        dir.resolve("node-0"),
        new Settings(settings),
        real -> {
          Network network = change.apply(real.network());
          return answering(Host.class, real, "network", () -> network);
        });
  }

  /** One whose services get this in place of the newest state that it has applied. */
  public static EmbeddedNode startWithState(
      Path dir, UnaryOperator<LedgerState> shown, Map<String, String> settings) throws IOException {
    return new EmbeddedNode(
        dir.resolve("node-0"),
        new Settings(settings),
        UnaryOperator.identity(),
        real -> answering(Ledger.class, real, "state", () -> shown.apply(real.state())));
  }

  /** One whose services propose through this, which is given the real ledger. */
  public static EmbeddedNode startWithProposals(
      Path dir, BiFunction<Ledger, Command, CompletableFuture<Long>> propose) throws IOException {
    return new EmbeddedNode(
        dir.resolve("node-0"),
        new Settings(Map.of()),
        UnaryOperator.identity(),
        real ->
            answeringCalls(
                Ledger.class, real, "propose", given -> propose.apply(real, (Command) given[0])));
  }

  /** The real thing, but for the answer of one method. */
  private static <T> T answering(Class<T> type, T real, String name, Supplier<Object> answer) {
    return answeringCalls(type, real, name, _ -> answer.get());
  }

  private static <T> T answeringCalls(
      Class<T> type, T real, String name, Function<Object[], Object> answer) {
    return Reflection.newProxy(
        type,
        (_, method, arguments) -> {
          try {
            return method.getName().equals(name)
                ? answer.apply(arguments)
                : method.invoke(real, arguments);
          } catch (InvocationTargetException failure) {
            throw failure.getCause();
          }
        });
  }

  /** For entries that no statement makes. */
  public Ledger ledger() {
    return ledger;
  }

  /** The qualified names of the system tables, from which all of the catalog's views read. */
  public List<String> listings() {
    return serving.listings().stream().map(table -> table.schema() + "." + table.name()).toList();
  }

  public Endpoints endpoints() {
    return Endpoints.onLoopback(port, 1);
  }

  /** As {@link Endpoints#connect(int)}: every number leads to this node. */
  public Connection connect(int node) throws SQLException {
    return endpoints().connect(node);
  }

  /** Fails if the node met anything that would have stopped its process. */
  @Override
  public void close() {
    List<Throwable> broken = List.copyOf(brokenInvariants);
    serving.doors().forEach(Door::close);
    ledger.close();
    machine.close();
    machine.awaitClosed();
    network.close();
    if (!broken.isEmpty()) {
      throw new AssertionError("broken invariants: " + broken, broken.getFirst());
    }
  }
}
