package winnow.door.bucket;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import winnow.base.bucket.ObjectStore;
import winnow.base.host.Setting;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Extent;
import winnow.cluster.ledger.Frozen;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Storage;
import winnow.cluster.ledger.Volumes;
import winnow.cluster.time.StampPage;
import winnow.door.backup.SavedStamps;
import winnow.door.bucket.SavedItem.Piece;

/**
 * Looks again at some of the older objects that a checkpoint rests on, and has the holders put back
 * what the store has lost. Each checkpoint takes one page of the list, so its cost is fixed.
 *
 * @param state at the checkpoint's cut
 */
record BucketScrub(
    PieceUploads.Context context,
    ObjectStore bucket,
    PieceHolder.Occasion occasion,
    LedgerState state,
    BooleanSupplier isNeeded) {
  /** The bucket lacks something that a restore needs. It reaches no client. */
  static final SqlState LOST = new SqlState("XX0B1");

  private static final int MOST_TAILS = 256;
  private static final int AT_ONCE = 16;

  static WinnowException lost(String what) {
    return new WinnowException(
        LOST,
        what + " is missing or damaged in the bucket, and the cluster cannot put it back",
        "Put it back, or set the storage to a new prefix.");
  }

  /**
   * Fails with {@link #LOST}, or gives the page at which the next checkpoint goes on.
   *
   * @param added what this checkpoint has uploaded
   */
  CompletableFuture<String> after(StoredCheckpoint before, List<Piece> added) {
    return page(before)
        .thenComposeAsync(
            page -> {
              List<SavedItem> items = new ArrayList<>(page.items());
              // Each try takes the same sample, or the next would clear the alarm of this one.
              Collections.shuffle(items, new SplittableRandom(before.number()));
              items.addAll(neededTails(before, added));
              items.removeIf(
                  item -> item instanceof Piece p && state.catalog().table(p.table()) == null);
              return checkAll(items).thenApply(_ -> page.before());
            },
            context.loop());
  }

  /**
   * Fails unless the store still has what a checkpoint adds. That may have been read back hours
   * ago, before an outage. A store that has lost one may have lost all, so the next try begins
   * anew.
   */
  CompletableFuture<?> confirm(List<Piece> added) {
    return inBatches(
        added,
        piece ->
            unlessLost(
                () -> check(piece, false),
                () -> {
                  context.savedSegments().clear();
                  throw HashedObjects.missingOrDamaged(piece.name());
                }));
  }

  private CompletableFuture<ItemPage> page(StoredCheckpoint before) {
    String hash = before.unscrubbed();
    return hash.isEmpty()
        ? completedFuture(before.page())
        : unlessLost(() -> HashedObjects.PAGES.read(bucket, hash), () -> failed("the page " + hash))
            .thenApply(ItemPage.FORMAT::open);
  }

  /** Some of the open extents', and all of those that have ended without a whole segment. */
  private List<Piece> neededTails(StoredCheckpoint before, List<Piece> added) {
    Set<Long> replaced =
        added.stream()
            .filter(piece -> piece.kind() == SavedItem.Kind.SEGMENT)
            .map(Piece::extent)
            .collect(Collectors.toSet());
    List<Piece> tails = new ArrayList<>(before.tails());
    Collections.shuffle(tails, new SplittableRandom(before.number()));
    List<Piece> needed = new ArrayList<>();
    int open = 0;
    for (Piece tail : tails) {
      boolean isOpen = state.extents().unfrozen().containsKey(tail.extent());
      if (isOpen ? open++ < MOST_TAILS : !replaced.contains(tail.extent())) {
        needed.add(tail);
      }
    }
    return needed;
  }

  /** All must have their sizes. The first ones, up to the setting's bytes, are read through. */
  private CompletableFuture<?> checkAll(List<SavedItem> items) {
    long unread = context.host().settings().getLong(Setting.STORAGE_SCRUB_BYTES);
    List<Supplier<CompletableFuture<?>>> checks = new ArrayList<>();
    for (SavedItem item : items) {
      boolean wholly = unread > 0;
      if (item instanceof Piece piece) {
        unread -= piece.bytes();
        checks.add(() -> unlessLost(() -> check(piece, wholly), () -> putBack(piece)));
      } else if (item instanceof SavedItem.StampPages pages) {
        unread -= (pages.to() - pages.from()) * StampPage.BYTES;
        checks.add(() -> unlessLost(() -> check(pages, wholly), () -> putBack(pages)));
      }
    }
    return inBatches(checks, Supplier::get);
  }

  private <T> CompletableFuture<?> inBatches(List<T> all, Function<T, CompletableFuture<?>> check) {
    CompletableFuture<?> done = completedFuture(true);
    for (List<T> some : Lists.partition(all, AT_ONCE)) {
      done =
          done.thenComposeAsync(
              _ ->
                  CompletableFuture.allOf(
                      some.stream().map(check).toArray(CompletableFuture[]::new)),
              context.loop());
    }
    return done;
  }

  private CompletableFuture<Boolean> check(Piece piece, boolean wholly) {
    CompletableFuture<Boolean> hasItsSize =
        bucket
            .read(piece.name(), piece.bytes() - 1, 2)
            .thenApply(end -> require(end.isPresent() && end.get().length == 1, piece.name()));
    return wholly
        ? hasItsSize
            .thenComposeAsync(
                _ -> context.holder().isSound(occasion, piece).exceptionally(this::passesUnread),
                context.loop())
            .thenApply(sound -> require(sound, piece.name()))
        : hasItsSize;
  }

  /**
   * A disk that has no room to read into must not stop checkpoints, nor end the doubt of a loss.
   */
  private boolean passesUnread(Throwable failure) {
    WinnowException cause = WinnowException.of(failure);
    if (!cause.state().equals(SqlState.DISK_FULL) || Storage.in(state).hasLoss()) {
      throw cause;
    }
    return true;
  }

  private CompletableFuture<Boolean> check(SavedItem.StampPages pages, boolean wholly) {
    String name = HashedObjects.TIMES.nameOf(pages.sha256());
    return wholly
        ? HashedObjects.TIMES.read(bucket, pages.sha256()).thenApply(_ -> true)
        : bucket.exists(name).thenApply(there -> require(there, name));
  }

  private static boolean require(boolean sound, String object) {
    if (!sound) {
      throw HashedObjects.missingOrDamaged(object);
    }
    return true;
  }

  private CompletableFuture<Boolean> putBack(Piece piece) {
    var uncached =
        new PieceUploads.Context(
            context.host(),
            context.ledger(),
            context.loop(),
            context.holder(),
            new HashMap<>(),
            context.setbacks());
    CompletableFuture<Boolean> isBack =
        new Volumes(context.host(), context.ledger())
            .segments(state, piece.table(), List.of(piece.extent()))
            .thenApply(archived -> rowsOf(piece, archived.get(piece.extent())))
            .thenComposeAsync(
                rows -> PieceUploads.run(uncached, occasion, rows, isNeeded), context.loop())
            .thenApply(made -> made.stream().anyMatch(one -> one.name().equals(piece.name())));
    return orLost(isBack, piece.name());
  }

  /** None if the cluster no longer has them in that form. */
  private List<WantedRows> rowsOf(Piece piece, @Nullable Frozen archived) {
    if (piece.kind() == SavedItem.Kind.TAIL) {
      Extent log = state.extents().unfrozen().get(piece.extent());
      return log == null
          ? List.of()
          : List.of(WantedRows.of(log, piece.firstRow(), piece.endRow()));
    }
    Frozen segment = state.extents().frozenOf(piece.table()).getOrDefault(piece.extent(), archived);
    long floor = piece.kind() == SavedItem.Kind.STUB ? Long.MAX_VALUE : 0;
    return segment == null ? List.of() : List.of(WantedRows.of(piece.table(), segment, floor));
  }

  private CompletableFuture<Boolean> putBack(SavedItem.StampPages pages) {
    return orLost(
        SavedStamps.of(context.host(), state, pages.from(), pages.to())
            .thenCompose(
                stamps -> context.persist(() -> HashedObjects.TIMES.write(bucket, stamps.seal())))
            .thenApply(pages.sha256()::equals),
        HashedObjects.TIMES.nameOf(pages.sha256()));
  }

  /** Whatever has kept it from coming back, no row may expire until a later try succeeds. */
  private static CompletableFuture<Boolean> orLost(
      CompletableFuture<Boolean> isBack, String object) {
    return isBack
        .exceptionally(_ -> false)
        .thenCompose(back -> back ? completedFuture(true) : failed("the object " + object));
  }

  private static <T> CompletableFuture<T> failed(String what) {
    return CompletableFuture.failedFuture(lost(what));
  }

  /** It looks twice, since a read can go wrong by itself. */
  private <T> CompletableFuture<T> unlessLost(
      Supplier<CompletableFuture<T>> look, Supplier<CompletableFuture<T>> otherwise) {
    return ifBad(ifBad(context.persist(look), () -> context.persist(look)), otherwise);
  }

  private <T> CompletableFuture<T> ifBad(
      CompletableFuture<T> first, Supplier<CompletableFuture<T>> next) {
    return first.exceptionallyComposeAsync(
        failure ->
            WinnowException.of(failure).state().equals(SqlState.BAD_FILE)
                ? next.get()
                : CompletableFuture.failedFuture(failure),
        context.loop());
  }
}
