package winnow.query.projection;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.overlay.Routes;

/**
 * The reads that a keeper is serving, by the ids that their coordinators gave them. One ends when
 * all its rows are sent, when it is closed, when its coordinator is gone, or when that has stopped
 * waiting for its last call. For the keeper's loop.
 */
final class ServedReads {
  /** How often it looks at reads that are being answered, and at the others. */
  private static final long BUSY_MILLIS = 50;

  private static final long IDLE_MILLIS = 2000;

  /** A node that has only just been heard from is not gone, whatever the ledger says. */
  private static final long HEARD_MILLIS = 400;

  /** A keeper that has answered no read for so long may be stuck, and not just have a queue. */
  private static final long STUCK_MILLIS = 2000;

  /** A keeper that has kept a reader for the one time warns all of its readers for the other. */
  private static final long SLOW_MILLIS = 1000;

  private static final long WARNING_MILLIS = 5000;

  private static final int REMEMBERED = 1024;

  private final Keeper keeper;

  /** A read without pages leaves it on the thread that has its rows. */
  private final Map<Long, ServedRead> reads = new ConcurrentHashMap<>();

  /** A read's start may come after its end, or be repeated. */
  private final Cache<Long, Boolean> closed =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(REMEMBERED).build();

  private boolean isWatching;
  private long slowUntilMillis = Long.MIN_VALUE;
  private volatile long servedMillis = Long.MIN_VALUE / 2;

  ServedReads(Keeper keeper) {
    this.keeper = keeper;
    keeper.host().meters().gauge("winnow.query.groups.open", reads, Map::size);
    keeper.loop().every(IDLE_MILLIS, this::look);
  }

  CompletableFuture<GroupMessages.Opened> open(
      int coordinator,
      GroupMessages.Open open,
      Function<ServedRead, CompletableFuture<GroupMessages.Opened>> begin) {
    ServedRead same = reads.get(open.read());
    if (same != null) {
      return same.opened;
    } else if (closed.getIfPresent(open.read()) != null) {
      throw closedRefusal();
    }
    ServedRead read = new ServedRead(keeper, open.read(), coordinator, open);
    reads.put(read.id, read);
    watch();
    var _ =
        read.answer(() -> begin.apply(read))
            .whenComplete(
                (opened, failure) -> {
                  if (failure != null || !opened.hasPages()) {
                    end(read);
                  }
                  if (failure != null) {
                    read.opened.completeExceptionally(failure);
                  } else {
                    servedMillis = keeper.nowMillis();
                    read.opened.complete(opened);
                  }
                });
    warnIfSlow(read);
    return read.opened;
  }

  CompletableFuture<GroupMessages.Fetched> fetch(GroupMessages.Fetch fetch) {
    ServedRead read = reads.get(fetch.read());
    if (read == null) {
      throw closedRefusal();
    }
    watch();
    return read.answer(() -> read.fetch(fetch));
  }

  /** Whether it has this read, and has lately answered another. */
  boolean isInHand(long id) {
    return reads.containsKey(id) && keeper.nowMillis() - servedMillis < STUCK_MILLIS;
  }

  private static WinnowException closedRefusal() {
    return new WinnowException(SqlState.UNAVAILABLE, "the read of kept groups has been closed");
  }

  void close(long id) {
    closed.put(id, true);
    ServedRead read = reads.get(id);
    if (read != null) {
      end(read);
    }
  }

  private void end(ServedRead read) {
    reads.remove(read.id, read);
    read.stop.raise();
  }

  private void watch() {
    if (!isWatching) {
      isWatching = true;
      keeper
          .loop()
          .after(
              keeper.host().patience().forSize(BUSY_MILLIS),
              () -> {
                isWatching = false;
                look();
              });
    }
  }

  private void look() {
    for (ServedRead read : reads.values()) {
      long silentMillis = keeper.nowMillis() - read.calledMillis;
      if (silentMillis >= KeeperCalls.CALL_TIMEOUT_MILLIS
          || (silentMillis >= HEARD_MILLIS && read.isAnswering() && isGone(read.coordinator))) {
        end(read);
      } else if (read.isAnswering()) {
        watch();
        if (read.isBusy()) {
          keeper.host().network().send(read.coordinator, new GroupMessages.Busy(read.id));
        } else if (silentMillis >= SLOW_MILLIS && !read.opened.isDone()) {
          slowUntilMillis = keeper.nowMillis() + WARNING_MILLIS;
          warnIfSlow(read);
        }
      }
    }
  }

  /**
   * Each of hundreds of coordinators asks seldom, so each would find out anew, by waiting. By then
   * the next keeper would have merged the run that ends at the reader's watermark.
   */
  private void warnIfSlow(ServedRead read) {
    if (keeper.nowMillis() < slowUntilMillis
        && !read.isWarned
        && !read.opened.isDone()
        && keeper.host().patience().isLargeCluster()) {
      read.isWarned = true;
      keeper.host().network().send(read.coordinator, new GroupMessages.Slow(read.id));
    }
  }

  private boolean isGone(int node) {
    return node != keeper.ledger().self()
        && !Routes.seemsUp(keeper.ledger().state().cluster(), keeper.host().network(), node);
  }
}
