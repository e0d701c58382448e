package winnow.door.bucket;

import com.google.common.hash.Hashing;
import com.google.common.io.ByteSource;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import winnow.base.bucket.ObjectStore;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;

/** The kinds of small objects that are named by their SHA-256. */
public enum HashedObjects {
  PAGES,
  TIMES;

  static String hashOf(byte[] content) {
    return Hashing.sha256().hashBytes(content).toString();
  }

  /** Writes one and reads it back. Gives its hash. */
  CompletableFuture<String> write(ObjectStore bucket, byte[] content) {
    String hash = hashOf(content);
    return bucket
        .put(nameOf(hash), ByteSource.wrap(content))
        .thenCompose(_ -> read(bucket, hash))
        .thenApply(_ -> hash);
  }

  public CompletableFuture<byte[]> read(ObjectStore bucket, String hash) {
    return bucket
        .read(nameOf(hash))
        .thenApply(
            found ->
                found
                    .filter(content -> hashOf(content).equals(hash))
                    .orElseThrow(() -> missingOrDamaged(nameOf(hash))));
  }

  public static WinnowException missingOrDamaged(String object) {
    return new WinnowException(
        SqlState.BAD_FILE, "the object " + object + " is missing or damaged in the bucket");
  }

  String nameOf(String hash) {
    return name().toLowerCase(Locale.ROOT) + "/" + hash;
  }
}
