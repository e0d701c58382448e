package winnow.tools.backup;

import com.google.common.io.ByteSource;
import java.io.OutputStream;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import winnow.base.bucket.ObjectStore;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;

/**
 * A store for a restore, which only reads. Once it has answered, a read outlasts an outage of a
 * minute. Before that, silence more likely means a wrong endpoint.
 */
public final class PatientStore implements ObjectStore {
  private static final Duration PATIENCE = Duration.ofMinutes(1);
  private static final Executor LATER = CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS);

  private final ObjectStore store;
  private volatile boolean hasAnswered;

  /** Takes it over. */
  public PatientStore(ObjectStore store) {
    this.store = store;
  }

  @Override
  public CompletableFuture<Boolean> exists(String name) {
    return again(() -> store.exists(name));
  }

  @Override
  public CompletableFuture<Optional<byte[]>> read(String name) {
    return again(() -> store.read(name));
  }

  @Override
  public CompletableFuture<Optional<byte[]>> read(String name, long position, int length) {
    return again(() -> store.read(name, position, length));
  }

  @Override
  public CompletableFuture<Optional<String>> firstName(String start) {
    return again(() -> store.firstName(start));
  }

  /** It is tried once, since a stream cannot take back what it has got. */
  @Override
  public CompletableFuture<Boolean> copy(String name, OutputStream to) {
    return store.copy(name, to);
  }

  @Override
  public CompletableFuture<?> put(String name, ByteSource content) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<?> putIfAbsent(String name, byte[] content) {
    throw new UnsupportedOperationException();
  }

  private <T> CompletableFuture<T> again(Supplier<CompletableFuture<T>> read) {
    return until(System.nanoTime() + PATIENCE.toNanos(), read);
  }

  private <T> CompletableFuture<T> until(long endNanos, Supplier<CompletableFuture<T>> read) {
    return read.get()
        .whenComplete(
            (_, failure) -> {
              if (failure == null) {
                hasAnswered = true;
              }
            })
        .exceptionallyCompose(
            failure ->
                hasAnswered
                        && System.nanoTime() < endNanos
                        && WinnowException.of(failure).state().equals(SqlState.UNAVAILABLE)
                    ? CompletableFuture.runAsync(() -> {}, LATER)
                        .thenCompose(_ -> until(endNanos, read))
                    : CompletableFuture.failedFuture(failure));
  }

  @Override
  public void close() {
    store.close();
  }
}
