package winnow.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import winnow.base.host.Message;
import winnow.base.host.Settings;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.ledger.Command;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.ShardCommand;
import winnow.cluster.overlay.SpareVoters;

/** Real ledgers on loopback, with cuts between them. */
public final class TestCluster implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  public final List<TestNode> nodes = new CopyOnWriteArrayList<>();
  final List<Throwable> broken = new CopyOnWriteArrayList<>();
  volatile Settings settings;

  /** Calls by address to these get no answer. Calls to a member still do. */
  final List<String> silentAddresses = new CopyOnWriteArrayList<>();

  /**
   * Without them a restored node knows only its folder, as after a restore of its whole machine.
   */
  volatile boolean keepsVoterRecords;

  /** As if each node died just before it recorded a change of voters that it had applied. */
  volatile boolean recordsNothingApplied;

  private final Path folder;
  private volatile BiPredicate<Integer, Message> muted = (_, _) -> false;
  private volatile BiPredicate<Integer, Integer> cut = (_, _) -> false;

  /** One node, not started. */
  TestCluster(Path folder, Map<String, String> settings) {
    this.folder = folder;
    this.settings = new Settings(settings);
    nodes.add(new TestNode(this, folder.resolve("node-0"), ""));
  }

  /** Starts all nodes at once, and waits for their voters. */
  public TestCluster(Path folder, int size, int tolerance, Map<String, String> settings) {
    this(folder, settings);
    node(0).start(List.of(), new RaftLedger.Founding(tolerance));
    for (int i = 1; i < size; i++) {
      add("");
    }
    nodes.forEach(TestNode::ledger);
    awaitState(
        node(0),
        s ->
            s.cluster().active().size() == size
                && s.cluster().hasItsVoters()
                && s.cluster().voters().size() >= SpareVoters.wantedVoters(s.cluster()));
  }

  TestCluster(Path folder, int size) {
    this(folder, size, Cluster.AUTOMATIC, Map.of());
  }

  public TestNode node(int index) {
    return nodes.get(index);
  }

  public TestNode add(String zone) {
    TestNode node = new TestNode(this, folder.resolve("node-" + nodes.size()), zone);
    node.start(links(), null);
    nodes.add(node);
    return node;
  }

  List<String> links() {
    return nodes.stream().map(TestNode::link).toList();
  }

  /** A node that a majority backs as leader. */
  public TestNode leader() {
    TestNode[] found = new TestNode[1];
    await(
        "a leader",
        () -> {
          List<TestNode> leaders =
              nodes.stream().filter(node -> node.serves() && node.ledger().leads()).toList();
          found[0] = leaders.size() == 1 ? leaders.getFirst() : null;
          return found[0] != null;
        });
    return found[0];
  }

  public List<TestNode> others(TestNode... excepted) {
    return nodes.stream().filter(node -> !List.of(excepted).contains(node)).toList();
  }

  boolean isCut(int from, int to) {
    return cut.test(from, to);
  }

  public void cut(BiPredicate<Integer, Integer> fromTo) {
    cut = fromTo;
  }

  public void isolate(TestNode node) {
    int id = node.id();
    cut((from, to) -> from == id || to == id);
  }

  /** Loses one kind of message from one member. */
  void mute(int member, Class<? extends Message> kind) {
    muted = (from, message) -> from == member && kind.isInstance(message);
  }

  public void muteAll(Class<? extends Message> kind) {
    muted = (_, message) -> kind.isInstance(message);
  }

  void mute(BiPredicate<Integer, Message> fromAndMessage) {
    muted = fromAndMessage;
  }

  boolean isMuted(int from, Message message) {
    return muted.test(from, message);
  }

  public void heal() {
    muted = (_, _) -> false;
    cut((_, _) -> false);
  }

  /** A change that is rejected unless it follows the one before, and that shows in the state. */
  static Command nextChange(LedgerState state) {
    return new ShardCommand.Remap(state.keyMap().version(), state.keyMap().ranges(), List.of());
  }

  /** Commits some changes, and returns the version that every later read must show. */
  public static long write(TestNode node, int changes) {
    for (int i = 0; i < changes; i++) {
      retry(() -> node.ledger().read().thenCompose(s -> node.ledger().propose(nextChange(s))));
    }
    return version(node);
  }

  static long version(TestNode node) {
    return retry(node.ledger()::read).keyMap().version();
  }

  public static <T> T retry(Supplier<CompletableFuture<T>> call) {
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    while (true) {
      try {
        return WinnowException.await(call.get());
      } catch (WinnowException failure) {
        if (!failure.state().equals(SqlState.UNAVAILABLE) || System.nanoTime() > deadline) {
          throw failure;
        }
      }
    }
  }

  public static LedgerState awaitState(TestNode node, Predicate<LedgerState> test) {
    return WinnowException.await(node.ledger().await(test, PATIENCE.toMillis()));
  }

  static void await(String what, BooleanSupplier condition) {
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(System.nanoTime() < deadline).as("waiting for " + what).isTrue();
      LockSupport.parkNanos(5_000_000);
    }
  }

  @Override
  public void close() {
    nodes.parallelStream().forEach(TestNode::stop);
    assertThat(broken).isEmpty();
    nodes.forEach(TestNode::awaitLastTasks);
  }
}
