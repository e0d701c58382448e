package winnow.door.bucket;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import winnow.base.bucket.BucketAddress;
import winnow.base.bucket.BucketKeys;
import winnow.base.bucket.BucketProbe;
import winnow.base.bucket.ObjectStore;
import winnow.base.bucket.S3Bucket;
import winnow.base.host.Host;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.Storage;
import winnow.door.definition.StorageDefinition;
import winnow.rows.store.Buckets;

/** Connects a node to real stores: to its storage, and to one that an admin is about to set. */
public final class S3Buckets implements Buckets {
  private static final Executor OWN_THREAD =
      task -> Thread.ofPlatform().name("bucket-link").daemon().start(task);

  private final Host host;
  private final Ledger ledger;
  private final SecretKeeper secrets;
  private final Map<Long, CompletableFuture<ObjectStore>> links = new HashMap<>();

  private S3Buckets(Host host, Ledger ledger, SecretKeeper secrets) {
    this.host = host;
    this.ledger = ledger;
    this.secrets = secrets;
  }

  public static S3Buckets start(Host host, Ledger ledger, SecretKeeper secrets) {
    S3Buckets buckets = new S3Buckets(host, ledger, secrets);
    host.network()
        .serve(
            StorageDefinition.Admit.class,
            Runnable::run,
            (_, asked) -> CompletableFuture.supplyAsync(() -> buckets.admit(asked), OWN_THREAD));
    return buckets;
  }

  @Override
  public synchronized CompletableFuture<ObjectStore> open(Storage storage) {
    for (long id : List.copyOf(links.keySet())) {
      if (id != storage.id() && !isInUse(id)) {
        var _ = Objects.requireNonNull(links.remove(id)).thenAccept(ObjectStore::close);
      }
    }
    links.values().removeIf(CompletableFuture::isCompletedExceptionally);
    return links.computeIfAbsent(
        storage.id(), _ -> CompletableFuture.supplyAsync(() -> connect(storage), OWN_THREAD));
  }

  private boolean isInUse(long id) {
    Storage set = ledger.state().storage();
    return set != null && (set.id() == id || set.coldSource().id() == id);
  }

  private ObjectStore connect(Storage storage) {
    Storage.Keys sealed = storage.keys();
    return new S3Bucket(
        storage.address(),
        sealed == null ? BucketKeys.in(System.getenv()) : BucketKeys.split(secrets.unseal(sealed)));
  }

  /** A prefix that has this cluster's checkpoints is taken up where they end. */
  private Storage admit(StorageDefinition.Admit asked) {
    BucketKeys given = asked.keys();
    BucketKeys keys = given == null ? BucketKeys.in(System.getenv()) : given;
    try (ObjectStore bucket = new S3Bucket(asked.address(), keys)) {
      BucketProbe.run(bucket);
      StoredCheckpoint last =
          WinnowException.await(new CheckpointChain(bucket).ownEnd(ledger, 0)).sound();
      Storage admitted =
          new Storage(
              asked.id(),
              asked.address(),
              given == null ? null : secrets.seal(given.joined()),
              last.number() == 0 ? Storage.Saved.none(host.wallMillis()) : last.summary(),
              null);
      Storage old = ledger.state().storage();
      return old != null && alsoRead(keys, asked.address(), old.coldSource())
          ? admitted.lendingKeysTo(old.coldSource())
          : admitted;
    }
  }

  /** The old keys may have been revoked. New ones are shown to no other endpoint than their own. */
  private static boolean alsoRead(BucketKeys keys, BucketAddress own, Storage source) {
    if (source.last().number() == 0
        || !own.endpoint().equals(source.address().endpoint())
        || own.url().equals(source.address().url())) {
      return false;
    }
    try (ObjectStore bucket = new S3Bucket(source.address(), keys)) {
      return WinnowException.await(new CheckpointChain(bucket).read(source.last().number()))
          .isPresent();
    } catch (WinnowException refused) {
      return false;
    }
  }
}
