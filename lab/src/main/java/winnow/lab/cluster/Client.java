package winnow.lab.cluster;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** One thread's connection, which moves to the next node after a failure. */
public final class Client implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofSeconds(90);
  private static final Duration PAUSE = Duration.ofMillis(50);

  /** Work that is safe to repeat. */
  public interface Call<T> {
    T on(Connection connection) throws SQLException;
  }

  private final Endpoints endpoints;
  private final int answerTimeoutSeconds;
  private final IntUnaryOperator nextNode;
  private final Tether tether = new Tether();
  private volatile int node;
  private volatile long calledNanos;
  private volatile boolean calling;
  private long failures;
  private @Nullable Connection connection;

  public Client(Endpoints endpoints, int firstNode, int answerTimeoutSeconds) {
    this(endpoints, firstNode, answerTimeoutSeconds, failed -> (failed + 1) % endpoints.size());
  }

  /** {@code nextNode} says where to go from a node that has failed. */
  public Client(
      Endpoints endpoints, int firstNode, int answerTimeoutSeconds, IntUnaryOperator nextNode) {
    this.nextNode = nextNode;
    this.endpoints = endpoints;
    this.node = Math.floorMod(firstNode, endpoints.size());
    this.answerTimeoutSeconds = answerTimeoutSeconds;
  }

  /** Whether the SQLSTATE says that the same statement may succeed later or elsewhere. */
  public static boolean isRetryable(SQLException failure) {
    return isRetryable(String.valueOf(failure.getSQLState()));
  }

  public static boolean isRetryable(String state) {
    return !state.equals("08P01") && state.matches("(08|40|53|57P|58).*");
  }

  /** A client for another thread, which starts this many nodes further on. */
  public Client beside(int nodes) {
    return new Client(endpoints, node + nodes, answerTimeoutSeconds, nextNode);
  }

  /** The node that the next call goes to. */
  public int node() {
    return node;
  }

  public long failures() {
    return failures;
  }

  /** How long the attempt in hand has taken, or 0. Any thread may ask. */
  public long waitedNanos() {
    return calling ? System.nanoTime() - calledNanos : 0;
  }

  /** Makes the attempt in hand fail as if its connection were lost. Any thread may call it. */
  public void interrupt() {
    tether.cut();
  }

  /** Makes one attempt. */
  public <T> T once(Call<T> call) throws SQLException {
    try {
      return attempt(call);
    } catch (SQLException failure) {
      failures++;
      moveOn();
      throw failure;
    }
  }

  private <T> T attempt(Call<T> call) throws SQLException {
    calledNanos = System.nanoTime();
    calling = true;
    try {
      if (connection == null) {
        connection = tether.connect(endpoints, node, answerTimeoutSeconds);
      }
      return call.on(connection);
    } finally {
      calling = false;
    }
  }

  /** Tries node after node, until one answers or the error is not worth a retry. */
  public <T> T retrying(Call<T> call) throws SQLException {
    return retrying(call, PATIENCE.toNanos());
  }

  /** The same, for as long as it takes. */
  public <T> T insisting(Call<T> call) throws SQLException {
    return retrying(call, Long.MAX_VALUE);
  }

  private <T> T retrying(Call<T> call, long patienceNanos) throws SQLException {
    long start = System.nanoTime();
    for (int attempt = 0; ; attempt++) {
      try {
        return once(call);
      } catch (SQLException failure) {
        if (!isRetryable(failure) || System.nanoTime() - start > patienceNanos) {
          throw failure;
        }
        Pause.millis(attempt == 0 ? 0 : PAUSE.toMillis());
      }
    }
  }

  public void execute(String sql) throws SQLException {
    retrying(
        open -> {
          Sql.execute(open, sql);
          return sql;
        });
  }

  public List<String> rows(String sql) throws SQLException {
    return retrying(open -> Sql.rows(open, sql));
  }

  public long number(String sql) throws SQLException {
    return retrying(open -> Sql.number(open, sql));
  }

  public void moveOn() {
    close();
    node = nextNode.applyAsInt(node);
  }

  public void moveTo(int other) {
    if (other != node) {
      close();
      node = other;
    }
  }

  /** The address of {@link #node}. */
  public String host() {
    return endpoints.hosts().get(node);
  }

  @Override
  public void close() {
    Connection old = connection;
    connection = null;
    if (old != null) {
      tether.cut();
      abandon(old);
    }
  }

  /** Closes a connection without waiting for its node. */
  public static void abandon(Connection connection) {
    try {
      connection.abort(Runnable::run);
    } catch (SQLException alreadyBroken) {
      // Nothing is left to release.
    }
  }
}
