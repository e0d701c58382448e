package winnow.files;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.postgresql.util.PSQLException;
import org.postgresql.util.ServerErrorMessage;
import winnow.files.Records.Line;
import winnow.row.SqlState;
import winnow.row.WinnowException;
import winnow.value.ByteSink;

/**
 * Sends a file's rows in statements of a few megabytes. One statement is under way while the next
 * is put together, and never two, so that the first row of a key in the file wins.
 */
final class Sender {
  private static final int STATEMENT_BYTES = 8 << 20;
  private static final Duration STATEMENT_LIMIT = Duration.ofSeconds(30);
  private static final Pattern PLACE =
      Pattern.compile("(?s)(.*) \\(COPY .*, line (\\d+)(, column .*)?\\)");

  private final Client client;
  private final String target;
  private final RowEncoder encoder;
  private ByteSink rows = new ByteSink(1 << 16);
  private long[] lines = new long[1 << 10];
  private int count;
  private CompletableFuture<Long> acknowledged = CompletableFuture.completedFuture(0L);
  private volatile long stored;

  Sender(Client client, String target, RowEncoder encoder) {
    this.client = client;
    this.target = target;
    this.encoder = encoder;
  }

  /** How many rows have been acknowledged. */
  long stored() {
    return stored;
  }

  void add(Line line) {
    encoder.write(line, rows);
    lines = count < lines.length ? lines : Arrays.copyOf(lines, 2 * count);
    lines[count++] = line.line();
    if (rows.size() >= STATEMENT_BYTES) {
      flush();
    }
  }

  void flush() {
    await();
    ByteSink full = rows;
    long[] numbers = Arrays.copyOf(lines, count);
    rows = new ByteSink(full.array().length);
    count = 0;
    long before = stored;
    acknowledged =
        CompletableFuture.supplyAsync(
            () -> send(full, numbers, before), Thread::startVirtualThread);
  }

  /** Waits for the statement that is under way. */
  void await() {
    WinnowException.await(acknowledged);
  }

  private long send(ByteSink text, long[] numbers, long before) {
    try {
      stored =
          before
              + client.retrying(
                  open ->
                      Client.copyIn(
                          open,
                          target,
                          new ByteArrayInputStream(text.array(), 0, text.size()),
                          STATEMENT_LIMIT));
      return stored;
    } catch (SQLException refused) {
      throw inFileTerms(refused, numbers);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** The server counts the lines of the statement, and the user those of the file. */
  private static WinnowException inFileTerms(SQLException refused, long[] numbers) {
    ServerErrorMessage detail =
        refused instanceof PSQLException coded ? coded.getServerErrorMessage() : null;
    String message = String.valueOf(detail == null ? refused.getMessage() : detail.getMessage());
    Matcher place = PLACE.matcher(message);
    if (place.matches()) {
      String column = place.group(3) == null ? "" : place.group(3);
      message =
          "line " + numbers[Integer.parseInt(place.group(2)) - 1] + column + ": " + place.group(1);
    }
    return new WinnowException(
        new SqlState(String.valueOf(refused.getSQLState())),
        message,
        detail == null ? null : detail.getHint(),
        refused);
  }
}
