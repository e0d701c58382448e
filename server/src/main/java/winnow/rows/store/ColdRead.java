package winnow.rows.store;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import winnow.base.host.Loop;
import winnow.base.row.SeqMap;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.LedgerState;
import winnow.rows.segment.ColdBytes;
import winnow.rows.segment.Rows;
import winnow.rows.segment.Segment;

/**
 * One {@link Store#withColdRows read} that may meet cold rows. It goes in waves: an attempt asks
 * for all the bytes that it finds missing, and the next begins when those have come. No thread
 * waits for the bucket, and what has come stays in the cache until the read ends.
 */
final class ColdRead<T> implements Store {
  static final String OUT_OF_REACH = "cold rows cannot be read now: ";

  /** Once nothing has come to this node for so long, a read waits for only one wave. */
  private static final long SILENCE_MILLIS = 4_000;

  private static final long MOST_MILLIS = 15_000;

  /** An attempt is also what notices a cancel. */
  private static final long LONGEST_WAVE_MILLIS = 500;

  private static final long PAUSE_MILLIS = 50;
  private static final int MOST_SETBACKS = 4;

  /** One row takes so many. After them a miss takes its neighbours along, more in each wave. */
  private static final int EXACT_WAVES = 3;

  private static final int MOST_NEIGHBOURS = 64;

  private record Whole(Copy stub, Rows rows) implements Copy {
    @Override
    public SeqMap seqs() {
      return stub.seqs();
    }

    @Override
    public RoaringBitmap losers() {
      return stub.losers();
    }

    @Override
    public ComparedLosers compared() {
      return stub.compared();
    }

    @Override
    public void close() {
      stub.close();
    }
  }

  private final class Pinned implements ColdBytes {
    private final CachedObject object;

    Pinned(CachedObject object) {
      this.object = object;
    }

    @Override
    public boolean has(long start, long end) {
      for (int page = CachedObject.pageOf(start);
          start < end && page < CachedObject.pageAfter(end);
          page++) {
        if (!object.has(page)) {
          return false;
        }
      }
      return true;
    }

    @Override
    public void require(long[] bounds) {
      BitSet pages = new BitSet();
      for (int i = 0; i < bounds.length; i += 2) {
        if (!has(bounds[i], bounds[i + 1])) {
          pages.set(CachedObject.pageOf(bounds[i]), CachedObject.pageAfter(bounds[i + 1]));
        }
      }
      if (!pages.isEmpty()) {
        throw ask(object, pages);
      }
    }

    @Override
    public void read(long position, byte[] into, int length) {
      try {
        if (object.read(position, into, length)) {
          return;
        }
      } catch (UncheckedIOException failure) {
        object.forget(position, position + length);
        throw noteBadBytes(WinnowException.of(failure));
      }
      int first = CachedObject.pageOf(position);
      int end = Math.max(CachedObject.pageAfter(position + length), first + neighbours());
      BitSet pages = new BitSet();
      pages.set(first, Math.min(end, CachedObject.pageAfter(object.sizeBytes)));
      throw ask(object, pages);
    }

    @Override
    public long aheadBytes() {
      return cache.waveBytes() / 2;
    }

    @Override
    public WinnowException reject(long start, long end) {
      object.forget(start, end);
      return noteBadBytes(RangeFetcher.damaged(object.id));
    }
  }

  private final Store local;
  private final ColdCache cache;
  private final Function<Store, CompletableFuture<T>> attempt;
  private final Predicate<T> isOfUse;
  private final Executor again;
  private final long startMillis;
  private final CompletableFuture<T> result = new CompletableFuture<>();

  // Guarded by this.
  private final Map<FileId, CachedObject> pinned = new LinkedHashMap<>();

  @SuppressWarnings("UndefinedEquals") // A request is itself alone, and their order has to repeat.
  private final Set<CompletableFuture<?>> awaited = new LinkedHashSet<>();

  private @Nullable WinnowException badBytes;
  private boolean hasMissed;
  private long askedBytes;
  private int waves;
  private int setbacks;

  ColdRead(
      Store local,
      ColdCache cache,
      Function<Store, CompletableFuture<T>> attempt,
      Predicate<T> isOfUse,
      Executor again) {
    this.local = local;
    this.cache = cache;
    this.attempt = attempt;
    this.isOfUse = isOfUse;
    this.again = again;
    startMillis = cache.nowMillis();
  }

  CompletableFuture<T> start() {
    run();
    return result;
  }

  /** Whatever the ledger says is cold: bytes that pass the stub's checksums are right. */
  @Override
  public Copy open(LedgerState state, long table, long extent) {
    Copy copy = local.open(state, table, extent);
    return copy.rows() instanceof Segment stub
            && stub.isStub()
            && cache.isLive(table, stub.stubEnd())
        ? new Whole(copy, stub.with(pin(FileId.segment(table, extent, stub.checksum()), stub)))
        : copy;
  }

  @Override
  public void reportDamage(long table, long extent) {
    local.reportDamage(table, extent);
  }

  private synchronized ColdBytes pin(FileId id, Segment stub) {
    return new Pinned(
        pinned.computeIfAbsent(id, _ -> cache.pin(this, id, stub.wholeBytes(), stub.stubEnd())));
  }

  private synchronized int neighbours() {
    int more = 1 << (2 * Math.clamp(waves - EXACT_WAVES + 1, 0, 3));
    return Math.clamp(
        cache.waveBytes() / CachedObject.PAGE_BYTES, 1, Math.min(more, MOST_NEIGHBOURS));
  }

  private synchronized WinnowException ask(CachedObject object, BitSet pages) {
    if (askedBytes < cache.waveBytes()) {
      askedBytes += cache.fetch(this, object, pages, awaited);
    }
    return noteMiss();
  }

  private synchronized WinnowException noteBadBytes(WinnowException cause) {
    badBytes = cause;
    return noteMiss();
  }

  private synchronized WinnowException noteMiss() {
    hasMissed = true;
    return new WinnowException(ColdBytes.NOT_FETCHED, "cold rows are on their way");
  }

  private void run() {
    var _ =
        CompletableFuture.<Store>completedFuture(this)
            .thenCompose(attempt)
            .whenComplete(
                (value, failure) -> {
                  if (failure != null && !ColdBytes.areAwaited(failure)) {
                    fail(WinnowException.of(failure));
                  } else if (failure == null && (!hasMissed() || isOfUse.test(value))) {
                    leave();
                    result.complete(value);
                  } else {
                    awaitWave();
                  }
                });
  }

  private synchronized boolean hasMissed() {
    return hasMissed;
  }

  private void awaitWave() {
    List<CompletableFuture<?>> requests;
    synchronized (this) {
      requests = new ArrayList<>(awaited);
    }
    Loop loop = cache.loop();
    CompletableFuture<Boolean> over = new CompletableFuture<>();
    Loop.Timer timer =
        loop.after(
            requests.isEmpty() ? PAUSE_MILLIS : LONGEST_WAVE_MILLIS, () -> over.complete(true));
    if (!requests.isEmpty()) {
      endAfter(requests.iterator(), over);
    }
    var _ =
        over.thenRun(
            () -> {
              timer.cancel();
              try {
                long pauseMillis = endWave(requests);
                if (pauseMillis == 0) {
                  again.execute(this::run);
                } else {
                  loop.after(pauseMillis, () -> again.execute(this::run));
                }
              } catch (WinnowException refusal) {
                fail(refusal);
              }
            });
  }

  /** It waits for one at a time, since what each wave hangs on a request stays until that ends. */
  private static void endAfter(
      Iterator<CompletableFuture<?>> requests, CompletableFuture<Boolean> wave) {
    while (requests.hasNext() && !wave.isDone()) {
      CompletableFuture<?> request = requests.next();
      if (!request.isDone()) {
        var _ = request.whenComplete((_, _) -> endAfter(requests, wave));
        return;
      }
    }
    wave.complete(true);
  }

  /** Gives the pause before the next attempt, or throws if there is to be none. */
  private synchronized long endWave(List<CompletableFuture<?>> requests) {
    WinnowException setback = badBytes;
    if (requests.stream()
        .noneMatch(request -> request.state() == CompletableFuture.State.SUCCESS)) {
      for (CompletableFuture<?> request : requests) {
        setback =
            request.isCompletedExceptionally()
                ? WinnowException.of(request.exceptionNow())
                : setback;
      }
    }
    if (setback != null && ++setbacks >= MOST_SETBACKS) {
      throw setback.state().equals(SqlState.DATA_CORRUPTED)
          ? setback
          : outOfReach(setback.getMessage());
    }
    long now = cache.nowMillis();
    if (cache.silenceMillis() >= SILENCE_MILLIS) {
      throw outOfReach("the store does not answer");
    } else if (now - startMillis >= MOST_MILLIS) {
      throw outOfReach("the store is slow, or other reads fill the cache");
    }
    awaited.removeIf(CompletableFuture::isDone);
    if (awaited.isEmpty()) {
      waves += requests.isEmpty() || setback != null ? 0 : 1;
      askedBytes = 0;
    }
    hasMissed = false;
    badBytes = null;
    return setback == null ? 0 : PAUSE_MILLIS << setbacks;
  }

  private static WinnowException outOfReach(String reason) {
    return new WinnowException(
        SqlState.UNAVAILABLE, OUT_OF_REACH + reason, "Try again. sys.storage names the bucket.");
  }

  private void fail(WinnowException failure) {
    leave();
    result.completeExceptionally(failure);
  }

  private synchronized void leave() {
    if (!pinned.isEmpty()) {
      cache.leave(this, pinned.values());
      pinned.clear();
    }
  }
}
