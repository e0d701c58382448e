package winnow.door.bucket;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import winnow.base.bucket.ObjectStore;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Ledger;

/**
 * A bucket's checkpoints, numbered from 1. Each number is written once, and only by a cluster whose
 * history has the checkpoint before. So of two copies of a cluster, one gets to go on.
 */
public record CheckpointChain(ObjectStore bucket) {
  /** Names count down, so that a listing begins with the newest. */
  private static final long COUNTDOWN = 1_000_000_000_000L;

  private static final String FOLDER = "checkpoints/";

  /** Where a chain ends: its highest number, and the newest checkpoint that can be read. */
  record End(long number, StoredCheckpoint sound) {}

  static String nameOf(long number) {
    return FOLDER + (COUNTDOWN - number) + "-" + number;
  }

  /** The highest number, or 0. */
  public CompletableFuture<Long> newest() {
    return bucket
        .firstName(FOLDER + "9")
        .thenCompose(name -> lastFrom(name.map(CheckpointChain::numberOf).orElse(0L)));
  }

  private static long numberOf(String name) {
    if (!name.matches(FOLDER + "[0-9]{12}-[0-9]{1,12}")) {
      throw new WinnowException(
          SqlState.WRONG_STATE, "the bucket has an object " + name + " that is no checkpoint");
    }
    return Long.parseLong(name.substring(name.indexOf('-') + 1));
  }

  private CompletableFuture<Long> lastFrom(long known) {
    return bucket
        .exists(nameOf(known + 1))
        .thenCompose(more -> more ? lastFrom(known + 1) : completedFuture(known));
  }

  /** Empty if it is missing or damaged. */
  public CompletableFuture<Optional<StoredCheckpoint>> read(long number) {
    return bucket
        .read(nameOf(number))
        .thenApply(
            found ->
                found.flatMap(CheckpointChain::open).filter(opened -> opened.number() == number));
  }

  private static Optional<StoredCheckpoint> open(byte[] bytes) {
    try {
      return Optional.of(StoredCheckpoint.FORMAT.open(bytes));
    } catch (WinnowException failure) {
      if (!failure.state().equals(SqlState.DATA_CORRUPTED)) {
        throw failure;
      }
      return Optional.empty();
    }
  }

  /**
   * The end that this cluster may add to. Fails with WRONG_STATE if that is another history's.
   *
   * @param recorded the last number that the ledger has. Later ones may have been damaged on their
   *     way, and are then passed over, since nothing rests on them.
   */
  CompletableFuture<End> ownEnd(Ledger ledger, long recorded) {
    return newest()
        .thenCompose(listed -> listed < recorded ? lastFrom(recorded) : completedFuture(listed))
        .thenCompose(
            number ->
                soundUpTo(number, recorded)
                    .thenCompose(sound -> requireOwn(ledger, sound))
                    .thenApply(sound -> new End(number, sound)));
  }

  private CompletableFuture<StoredCheckpoint> soundUpTo(long number, long recorded) {
    if (number == 0) {
      return completedFuture(StoredCheckpoint.NONE);
    }
    // It looks twice, since a read can go wrong by itself.
    return read(number)
        .thenCompose(first -> first.isPresent() ? completedFuture(first) : read(number))
        .thenCompose(
            found -> {
              if (found.isEmpty() && number <= recorded) {
                throw BucketScrub.lost("checkpoint " + number);
              }
              return found
                  .map(CompletableFuture::completedFuture)
                  .orElseGet(() -> soundUpTo(number - 1, recorded));
            });
  }

  /** A newer leader may have written it, so this node first catches up. */
  private static CompletableFuture<StoredCheckpoint> requireOwn(
      Ledger ledger, StoredCheckpoint found) {
    return ledger
        .read()
        .thenApply(
            state -> {
              if (found.number() > 0 && found.cut().cluster() != state.cluster().id()) {
                throw foreign(found, "another cluster");
              }
              if (found.number() > 0 && !ledger.includes(found.bookmark())) {
                throw foreign(found, "a copy of this cluster, or a past that it has lost");
              }
              return found;
            });
  }

  private static WinnowException foreign(StoredCheckpoint found, String whose) {
    return new WinnowException(
        SqlState.WRONG_STATE,
        "checkpoint " + found.number() + " in the bucket is of " + whose,
        "Set the storage to a new prefix.");
  }

  /** Succeeds only if the bucket then has this very checkpoint. */
  CompletableFuture<?> append(StoredCheckpoint next) {
    String name = nameOf(next.number());
    byte[] sealed = StoredCheckpoint.FORMAT.seal(next);
    return bucket
        .putIfAbsent(name, sealed)
        .thenCompose(_ -> bucket.read(name))
        .thenAccept(
            found -> {
              if (!Arrays.equals(found.orElse(null), sealed)) {
                throw new WinnowException(
                    SqlState.UNAVAILABLE,
                    "checkpoint " + next.number() + " does not read back as it was written");
              }
            });
  }
}
