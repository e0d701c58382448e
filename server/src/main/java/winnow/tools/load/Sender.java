package winnow.tools.load;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.postgresql.util.PSQLException;
import org.postgresql.util.ServerErrorMessage;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.base.value.ByteSink;
import winnow.tools.client.Client;
import winnow.tools.files.Piece;

/**
 * Sends a file's rows in statements of a few megabytes, over two connections in turn. A statement
 * is sent while the one before it is being stored, but ends only once that is acknowledged, so the
 * first row of a key in the file wins.
 */
final class Sender implements AutoCloseable {
  private static final Duration STATEMENT_LIMIT = Duration.ofSeconds(30);

  private final Client client;
  private final Client twin;
  private final String target;
  private CompletableFuture<Long> acknowledged = CompletableFuture.completedFuture(0L);
  private CompletableFuture<Long> earlier = acknowledged;
  private int statements;
  private volatile long stored;
  private volatile long inDoubt;

  Sender(Client client, String target) {
    this.client = client;
    this.twin = client.twin();
    this.target = target;
  }

  /** How many rows have been acknowledged. */
  long stored() {
    return stored;
  }

  /** How many rows after those were sent whole, and may be stored though no answer said so. */
  long inDoubt() {
    return inDoubt;
  }

  void add(Piece piece) {
    WinnowException.await(earlier);
    Client free = statements++ % 2 == 0 ? client : twin;
    CompletableFuture<Long> before = acknowledged;
    earlier = before;
    acknowledged =
        CompletableFuture.supplyAsync(() -> send(free, piece, before), Thread::startVirtualThread);
  }

  /** Waits for the statements that are under way. The client's next read then shows them all. */
  @Override
  public void close() throws SQLException, IOException {
    try (twin) {
      WinnowException.await(acknowledged);
      if (statements > 0 && statements % 2 == 0) {
        twin.number("SELECT watermark()");
      }
    }
  }

  private long send(Client free, Piece piece, CompletableFuture<Long> before) {
    try {
      Client.Work<Long> copy = open -> copy(open, piece.text(), piece.lines().length, before);
      long sent;
      try {
        sent = free.once(copy);
      } catch (SQLException perhapsFromWaiting) {
        free.close();
        WinnowException.await(before);
        sent = free.retrying(copy);
      }
      stored = WinnowException.await(before) + sent;
      inDoubt = 0;
      return stored;
    } catch (SQLException refused) {
      throw inFileTerms(refused, piece);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** One try. Its refusal does not settle an earlier try that had no answer. */
  private long copy(Connection open, ByteSink text, int rowCount, CompletableFuture<Long> before)
      throws SQLException, IOException {
    AtomicBoolean ended = new AtomicBoolean();
    try {
      return Client.copyIn(open, target, endingAfter(before, text, ended), STATEMENT_LIMIT);
    } catch (SQLException failure) {
      if (ended.get() && !Client.isRefusal(failure)) {
        inDoubt = rowCount;
      }
      throw failure;
    }
  }

  /** The text, whose end comes only if and when the earlier statement succeeds. */
  private static InputStream endingAfter(
      CompletableFuture<Long> before, ByteSink text, AtomicBoolean ended) {
    return new ByteArrayInputStream(text.array(), 0, text.size()) {
      @Override
      public synchronized int read(byte[] into, int from, int length) {
        if (available() == 0) {
          WinnowException.await(before);
          ended.set(true);
        }
        return super.read(into, from, length);
      }
    };
  }

  private static WinnowException inFileTerms(SQLException refused, Piece piece) {
    ServerErrorMessage detail =
        refused instanceof PSQLException coded ? coded.getServerErrorMessage() : null;
    String message = String.valueOf(detail == null ? refused.getMessage() : detail.getMessage());
    return new WinnowException(
        new SqlState(String.valueOf(refused.getSQLState())),
        piece.inFileTerms(message),
        detail == null ? null : detail.getHint(),
        refused);
  }
}
