package winnow.tools.client;

import java.io.IOException;
import java.sql.SQLException;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Reads the next piece of some input on a second thread while the caller works on the last. */
public final class ReadAhead<T> implements AutoCloseable {
  private final ExecutorService thread = Executors.newSingleThreadExecutor();
  private final Callable<T> reader;
  private Future<T> next;

  /** The reader is called once more than {@link #next}, so it must bear a call past the end. */
  public ReadAhead(Callable<T> reader) {
    this.reader = reader;
    this.next = thread.submit(reader);
  }

  public T next() throws IOException, SQLException {
    T piece = await(next);
    next = thread.submit(reader);
    return piece;
  }

  /** Another thread's result, or what that thread threw. */
  public static <T> T await(Future<T> result) throws IOException, SQLException {
    try {
      return result.get();
    } catch (ExecutionException failure) {
      switch (failure.getCause()) {
        case IOException cause -> throw cause;
        case SQLException cause -> throw cause;
        case RuntimeException cause -> throw cause;
        case null, default -> throw new IllegalStateException(failure);
      }
    } catch (InterruptedException interrupt) {
      Thread.currentThread().interrupt();
      throw new IOException("interrupted", interrupt);
    }
  }

  /** Waits for the reader, so that its input can be closed. */
  @Override
  public void close() {
    thread.close();
  }
}
