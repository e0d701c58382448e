package winnow.base.bucket;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Optional;
import java.util.UUID;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;

/** Tries all that a backup and a restore need of a store. It leaves one small object there. */
public final class BucketProbe {
  private static final byte[] FIRST = "the first write".getBytes(UTF_8);
  private static final byte[] SECOND = "the second write".getBytes(UTF_8);

  private BucketProbe() {}

  /** Blocks, and fails with what the store lacks. */
  public static void run(ObjectStore bucket) {
    String name = "probes/" + UUID.randomUUID();
    WinnowException.await(bucket.putIfAbsent(name, FIRST));
    require(is(WinnowException.await(bucket.read(name)), FIRST), "does not give back what it gets");
    WinnowException.await(bucket.putIfAbsent(name, SECOND));
    require(
        is(WinnowException.await(bucket.read(name)), FIRST),
        "lacks conditional writes: it replaced an object in spite of If-None-Match");
    require(
        is(WinnowException.await(bucket.read(name, 2, 5)), Arrays.copyOfRange(FIRST, 2, 7)),
        "does not read ranges");
    require(
        WinnowException.await(bucket.firstName(name)).isPresent(), "does not list what it gets");
  }

  private static boolean is(Optional<byte[]> found, byte[] expected) {
    return Arrays.equals(found.orElse(null), expected);
  }

  private static void require(boolean condition, String otherwise) {
    if (!condition) {
      throw new WinnowException(SqlState.NOT_SUPPORTED, "the store " + otherwise);
    }
  }
}
