package winnow.base.row;

import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;

/** A coded error. It crosses the network whole, and reaches the client with its SQLSTATE. */
public final class WinnowException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final String code;
  private final @Nullable String hint;

  public WinnowException(SqlState state, String message) {
    this(state, message, null, null);
  }

  public WinnowException(SqlState state, String message, @Nullable String hint) {
    this(state, message, hint, null);
  }

  public WinnowException(
      SqlState state, String message, @Nullable String hint, @Nullable Throwable cause) {
    super(message, cause);
    this.code = state.code();
    this.hint = hint;
  }

  /** The coded form of any failure, with the wrappers of futures removed. */
  public static WinnowException of(Throwable failure) {
    if ((failure instanceof CompletionException || failure instanceof ExecutionException)
        && failure.getCause() != null) {
      return of(failure.getCause());
    }
    if (failure instanceof WinnowException coded) {
      return coded;
    }
    SqlState state =
        failure instanceof UncheckedIOException ? SqlState.IO_ERROR : SqlState.INTERNAL;
    return new WinnowException(state, failure.toString(), null, failure);
  }

  /** Waits for a result. Never call it on a loop. An interrupt cancels the wait. */
  public static <T> T await(CompletableFuture<T> future) {
    try {
      long start = System.nanoTime();
      T result = future.get();
      Effort.waited(System.nanoTime() - start);
      return result;
    } catch (ExecutionException failure) {
      throw of(failure);
    } catch (InterruptedException interrupt) {
      throw new WinnowException(SqlState.CANCELED, "canceling statement", null, interrupt);
    }
  }

  public SqlState state() {
    return new SqlState(code);
  }

  public @Nullable String hint() {
    return hint;
  }

  @Override
  public String getMessage() {
    return String.valueOf(super.getMessage());
  }
}
