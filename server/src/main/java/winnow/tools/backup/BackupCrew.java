package winnow.tools.backup;

import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.tools.client.Client;
import winnow.tools.client.Progress;

/**
 * Does a list of tasks through all of a cluster's nodes at once. A task whose node fails, has no
 * room for it, or is marked down because it froze or was cut off, is done again through another.
 */
public final class BackupCrew implements AutoCloseable {
  /** As the number of jobs: two for each node. */
  public static final int BY_NODES = 0;

  private static final int MAX_JOBS = 512;
  private static final long TICK_MILLIS = 500;
  private static final String WHO = "SELECT cluster_id, id FROM sys.coverage, sys.nodes WHERE self";

  /** Connects to one node, as the user of the cluster's URL. */
  public interface Dialer {
    Connection connect(String hostAndPort) throws SQLException;
  }

  /** Work that is safe to do more than once. */
  public interface Task<T> {
    void run(Connection open, T item) throws SQLException, IOException;
  }

  /** A short statement or two that are safe to repeat. */
  public interface Question<T> {
    T ask(Connection open) throws SQLException;
  }

  /** Runs on the caller's thread now and then while the tasks do. */
  public interface Tick {
    void run() throws SQLException, IOException;
  }

  private record Node(
      long id, String address, boolean up, boolean writable, boolean voter, boolean leader) {}

  private final Client.Connector anyNode;
  private final Dialer dialer;
  private final int jobs;
  private final Client control;
  private final long cluster;
  private final Map<Connection, Long> nodeOf = new ConcurrentHashMap<>();
  private final Set<Long> shortOfRoom = ConcurrentHashMap.newKeySet();
  private final AtomicInteger workersDialed = new AtomicInteger();
  private final AtomicInteger controlsDialed = new AtomicInteger();

  /** A task that ran out of memory may have lost it to the others, so it runs again alone. */
  private final ReadWriteLock company = new ReentrantReadWriteLock(true);

  private volatile List<Node> usable = List.of();

  public BackupCrew(Client.Connector anyNode, Dialer dialer, int jobs)
      throws SQLException, IOException {
    this(anyNode, dialer, jobs, "UTC", List.of());
  }

  /** Its connections have this time zone, and these settings, written as after SET. */
  public BackupCrew(
      Client.Connector anyNode, Dialer dialer, int jobs, String zone, List<String> settings)
      throws SQLException, IOException {
    if (jobs < 0 || jobs > MAX_JOBS) {
      throw new WinnowException(SqlState.INVALID_PARAMETER, "--jobs is from 1 to " + MAX_JOBS);
    }
    this.anyNode = anyNode;
    this.dialer = dialer;
    control = new Client(this::connectControl, zone, settings);
    cluster = control.number("SELECT cluster_id FROM sys.coverage");
    // Even a node that is cut off knows where else to ask.
    usable = control.retrying(BackupCrew::nodes);
    watchNodes();
    this.jobs = jobs == BY_NODES ? Math.clamp(2L * usable.size(), 2, MAX_JOBS) : jobs;
  }

  /** For short statements, on the caller's thread. */
  Client control() {
    return control;
  }

  int jobs() {
    return jobs;
  }

  public <T> T ask(Question<T> question) throws SQLException, IOException {
    return control.retrying(question::ask);
  }

  /** Does the tasks with all its jobs, and shows how many are done. */
  public <T> void run(List<T> items, Task<T> task, Progress progress, LongSupplier rows)
      throws SQLException, IOException {
    AtomicInteger done = new AtomicInteger();
    try {
      run(
          items,
          jobs,
          (open, item) -> {
            task.run(open, item);
            done.incrementAndGet();
          },
          () -> progress.show("", (double) done.get() / items.size(), rows.getAsLong()));
    } finally {
      progress.clear();
    }
  }

  /** Starts the tasks in order, at most {@code atOnce} at a time. The first failure ends all. */
  public <T> void run(List<T> items, int atOnce, Task<T> task, Tick tick)
      throws SQLException, IOException {
    Queue<T> waiting = new ConcurrentLinkedQueue<>(items);
    AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
    CountDownLatch working = new CountDownLatch(Math.min(atOnce, items.size()));
    for (long left = working.getCount(); left > 0; left--) {
      Thread.ofPlatform()
          .daemon()
          .uncaughtExceptionHandler((_, thrown) -> fail(failure, thrown, working))
          .start(() -> work(waiting, task, failure, working));
    }
    try {
      while (!working.await(TICK_MILLIS, TimeUnit.MILLISECONDS) && failure.get() == null) {
        watchNodes();
        tick.run();
      }
    } catch (InterruptedException interrupt) {
      throw new WinnowException(SqlState.CANCELED, "interrupted", null, interrupt);
    } finally {
      waiting.clear();
    }
    switch (failure.get()) {
      case null -> {}
      case SQLException refused -> throw refused;
      case IOException io -> throw io;
      case Throwable other -> throw WinnowException.of(other);
    }
  }

  private <T> void work(
      Queue<T> waiting,
      Task<T> task,
      AtomicReference<@Nullable Throwable> failure,
      CountDownLatch working) {
    try (Client client = control.watchedTwin(this::connectWorker)) {
      for (T next = waiting.poll(); next != null; next = waiting.poll()) {
        T item = next;
        Client.Work<Boolean> work =
            open -> {
              Long node = nodeOf.get(open);
              try {
                task.run(open, item);
                return true;
              } catch (SQLException failed) {
                if (node != null && Client.lacksRoom(failed)) {
                  shortOfRoom.add(node);
                }
                throw failed;
              }
            };
        try {
          holding(company.readLock(), client, work);
        } catch (SQLException failed) {
          if (jobs == 1 || !SqlState.OUT_OF_MEMORY.code().equals(failed.getSQLState())) {
            throw failed;
          }
          holding(company.writeLock(), client, work);
        }
      }
      working.countDown();
    } catch (SQLException | IOException failed) {
      fail(failure, failed, working);
    }
  }

  private static void holding(Lock lock, Client client, Client.Work<Boolean> work)
      throws SQLException, IOException {
    lock.lock();
    try {
      client.retrying(work);
    } finally {
      lock.unlock();
    }
  }

  private static void fail(
      AtomicReference<@Nullable Throwable> first, Throwable failure, CountDownLatch working) {
    first.compareAndSet(null, failure);
    working.countDown();
  }

  private Connection connectControl() throws SQLException {
    return usable.isEmpty() ? anyNode.connect() : connectInTurn(controlsDialed);
  }

  /** A single task stays with the hosts that the user named, unless it fails there. */
  private Connection connectWorker() throws SQLException {
    return jobs == 1 && workersDialed.compareAndSet(0, 1)
        ? identified(anyNode.connect())
        : connectInTurn(workersDialed);
  }

  /** Behind a proxy or a tunnel, a node's own address may lead nowhere, or to another cluster. */
  private Connection connectInTurn(AtomicInteger dialed) throws SQLException {
    List<Node> roomy = usable.stream().filter(node -> !shortOfRoom.contains(node.id)).toList();
    List<Node> nodes = roomy.isEmpty() ? usable : roomy;
    try {
      return identified(dialer.connect(nodes.get(dialed.getAndIncrement() % nodes.size()).address));
    } catch (SQLException outOfReach) {
      return identified(anyNode.connect());
    }
  }

  private Connection identified(Connection open) throws SQLException {
    try {
      int usual = open.getNetworkTimeout();
      open.setNetworkTimeout(Runnable::run, Client.SILENCE_MILLIS);
      for (long[] who :
          Client.query(open, WHO, row -> new long[] {row.getLong(1), row.getLong(2)})) {
        if (who[0] == cluster) {
          open.setNetworkTimeout(Runnable::run, usual);
          nodeOf.put(open, who[1]);
          return open;
        }
      }
      throw new SQLException("the hosts belong to different clusters", SqlState.WRONG_STATE.code());
    } catch (SQLException failure) {
      open.abort(Runnable::run);
      throw failure;
    }
  }

  /** A frozen node sends no error, so its connections are broken once the others miss it. */
  private void watchNodes() throws SQLException, IOException {
    List<Node> living = control.retrying(BackupCrew::living);
    // Sorting and grouping may need a node's disk.
    List<Node> writable = living.stream().filter(Node::writable).toList();
    usable = writable.isEmpty() ? living : writable;
    List<Long> ids = living.stream().map(Node::id).toList();
    for (Connection open : List.copyOf(nodeOf.keySet())) {
      if (open.isClosed() || !ids.contains(nodeOf.get(open))) {
        open.abort(Runnable::run);
        nodeOf.remove(open);
      }
    }
  }

  /** A node that is cut off answers too, but takes all others for down. */
  private static List<Node> living(Connection open) throws SQLException {
    List<Node> all = nodes(open);
    List<Node> up = all.stream().filter(Node::up).toList();
    if (up.stream().noneMatch(Node::leader)
        || 2 * up.stream().filter(Node::voter).count()
            <= all.stream().filter(Node::voter).count()) {
      throw new SQLException("this node cannot reach a majority", SqlState.UNAVAILABLE.code());
    }
    return up;
  }

  /** In an order that differs between processes. */
  private static List<Node> nodes(Connection open) throws SQLException {
    List<Node> nodes =
        Client.query(
            open,
            "SELECT id, sql, up, writable, voter, leader FROM sys.nodes ORDER BY id",
            row ->
                new Node(
                    row.getLong(1),
                    row.getString(2),
                    row.getBoolean(3),
                    row.getBoolean(4),
                    row.getBoolean(5),
                    row.getBoolean(6)));
    Collections.rotate(nodes, (int) ProcessHandle.current().pid());
    return nodes;
  }

  @Override
  public void close() throws SQLException {
    control.close();
    for (Connection open : nodeOf.keySet()) {
      open.abort(Runnable::run);
    }
  }
}
