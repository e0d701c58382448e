package winnow.rows.store;

import java.util.concurrent.CompletableFuture;
import winnow.base.bucket.ObjectStore;
import winnow.cluster.ledger.Storage;

/** A node's way to the bucket that a storage names. Safe from any thread. */
public interface Buckets {
  /** It stays this one's to close. */
  CompletableFuture<ObjectStore> open(Storage storage);
}
