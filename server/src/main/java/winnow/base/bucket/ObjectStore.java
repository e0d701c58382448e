package winnow.base.bucket;

import com.google.common.io.ByteSource;
import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * The objects under one prefix of a bucket, by the rest of their names. Safe from any thread. No
 * call blocks, and futures complete on any thread. They fail with UNAVAILABLE if trying again may
 * help. A write that has failed may still take effect, also much later.
 */
public interface ObjectStore extends AutoCloseable {
  /** Writes an object, in place of any of that name. The content may be read more than once. */
  CompletableFuture<?> put(String name, ByteSource content);

  /**
   * Writes an object unless one has that name. An answer can get lost and the request be repeated,
   * so only a read tells whose bytes are there.
   */
  CompletableFuture<?> putIfAbsent(String name, byte[] content);

  CompletableFuture<Boolean> exists(String name);

  /** Copies a whole object. False if there is none. */
  CompletableFuture<Boolean> copy(String name, OutputStream to);

  /** Some bytes of an object: fewer or none if it is too short, and none if it is missing. */
  CompletableFuture<Optional<byte[]>> read(String name, long position, int length);

  /** The same, for a caller that has to tell a slow answer from none. */
  default CompletableFuture<Optional<byte[]>> read(
      String name, long position, int length, Runnable onBytes) {
    return read(name, position, length);
  }

  /** The least of the names that begin so. The newest objects may be left out. */
  CompletableFuture<Optional<String>> firstName(String start);

  default CompletableFuture<Optional<byte[]>> read(String name) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    return copy(name, bytes)
        .thenApply(found -> Optional.of(bytes.toByteArray()).filter(_ -> found));
  }

  @Override
  default void close() {}
}
