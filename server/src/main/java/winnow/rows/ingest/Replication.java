package winnow.rows.ingest;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Bookmark;
import winnow.rows.store.Append;
import winnow.rows.store.LogBlock;

/**
 * Carries one extent's blocks to all its holders. Full appends wait only for the {@link SlowStart}.
 * Only a few small ones are under way at once, and later blocks gather meanwhile, so slow holders
 * get fewer messages.
 */
final class Replication {
  private static final Logger LOG = LoggerFactory.getLogger(Replication.class);

  /** With one more block, a message still fits the buffers that the network pools. */
  private static final int APPEND_BYTES = 256 << 10;

  private static final int SMALL_APPENDS_AT_ONCE = 2;
  private static final long CALL_MILLIS = 5_000;
  private static final long LARGE_CALL_MILLIS = 60_000;
  private static final long DEAD_MILLIS = 2_500;
  private static final long RESEND_MILLIS = 10;
  private static final int MAX_LAG_IN_PATIENCES = 3;
  private static final int PATIENCE_WITH_LAST_RESORT = 8;
  private static final int PATIENCE_PER_SILENT_HOLDER = 4;
  private static final int TIMES_THE_OTHERS = 4;

  /** Hears of progress and of trouble. */
  interface Listener {
    void durable(int rows);

    void failed(int holder, String reason);
  }

  private static final class Sent {
    final Append append;
    final long bytes;
    final int endRow;
    final long sentMillis;
    final boolean small;
    boolean storedSomewhere;
    long firstStoredMillis;
    long lastStoredMillis;
    int copies;
    List<CompletableFuture<Append.Stored>> answers = List.of();

    Sent(Append append, long bytes, int endRow, long sentMillis, boolean small) {
      this.small = small;
      this.sentMillis = sentMillis;
      this.append = append;
      this.bytes = bytes;
      this.endRow = endRow;
    }
  }

  private static final class Link {
    final int holder;
    final int patienceFactor;
    int durableRows;
    long progressMillis;
    long repeatedMillis;
    boolean resending;

    Link(int holder, int patienceFactor, long nowMillis) {
      this.holder = holder;
      this.patienceFactor = patienceFactor;
      this.progressMillis = nowMillis;
      this.repeatedMillis = nowMillis;
    }
  }

  private final WriterContext context;
  private final Listener listener;
  private final List<Integer> holders;
  private final List<Link> links = new ArrayList<>();
  private final Deque<Sent> pending = new ArrayDeque<>();
  private final long table;
  private final boolean marker;
  private final Bookmark opening;
  private final Deque<byte[]> unsent = new ArrayDeque<>();
  private long unsentBytes;

  /** What has been added since nothing was unsent. Its parts go the way that suits the whole. */
  private long burstBytes;

  private long pendingBytes;
  private int placedRows;
  private int sentRows;
  private int smallPending;
  private boolean stopped;
  private boolean counted;

  Replication(
      WriterContext context,
      long table,
      long extent,
      List<Integer> holders,
      boolean marker,
      Listener listener) {
    this.table = table;
    this.marker = marker;
    this.opening = context.ledger().bookmark(extent);
    this.context = context;
    this.listener = listener;
    this.holders = holders;
    for (int holder : holders) {
      // A holder that was chosen although it is shunned has no replacement.
      int factor = context.holders().shuns(holder) ? PATIENCE_WITH_LAST_RESORT : 1;
      links.add(new Link(holder, factor, now()));
    }
  }

  /** Gives a block its place behind the others. It needs a {@link #flush} to be sent. */
  void add(byte[] encoded) {
    LogBlock block = new LogBlock(encoded, 0);
    block.place(opening.index(), placedRows);
    placedRows += block.rows();
    burstBytes = (unsent.isEmpty() ? 0 : burstBytes) + encoded.length;
    unsent.add(encoded);
    unsentBytes += encoded.length;
    if (unsentBytes >= APPEND_BYTES) {
      flush();
    }
  }

  /** Sends the blocks that were added, now or when an earlier append is stored. */
  void flush() {
    while (!unsent.isEmpty()) {
      boolean small = unsentBytes < APPEND_BYTES;
      long room = context.slowStart().mostBytes() - pendingBytes;
      if (room <= 0 || (small && smallPending == SMALL_APPENDS_AT_ONCE)) {
        return;
      }
      send(takeAppend(Math.min(room, APPEND_BYTES), small));
    }
  }

  /** Takes the first unsent blocks, until they have this many bytes. */
  private Sent takeAppend(long wantedBytes, boolean small) {
    List<byte[]> blocks = new ArrayList<>();
    long bytes = 0;
    while (bytes < wantedBytes && !unsent.isEmpty()) {
      byte[] block = unsent.removeFirst();
      blocks.add(block);
      bytes += block.length;
      sentRows += new LogBlock(block, 0).rows();
    }
    unsentBytes -= bytes;
    return new Sent(new Append(table, opening, blocks, marker), bytes, sentRows, now(), small);
  }

  private void send(Sent sent) {
    smallPending += sent.small ? 1 : 0;
    pending.add(sent);
    pendingBytes += sent.bytes;
    countSelf();
    var answers =
        context.host().network().callAll(holders, sent.append, burstBytes, timeoutMillis());
    sent.answers = answers;
    AtomicInteger awaited = new AtomicInteger(links.size());
    for (int i = 0; i < links.size(); i++) {
      await(links.get(i), sent, answers.get(i), awaited);
    }
  }

  /** Ignores all further answers, and lets the network know that they are not wanted. */
  void stop() {
    stopped = true;
    pending.forEach(sent -> sent.answers.forEach(answer -> answer.cancel(false)));
    pending.clear();
    countSelf();
  }

  private void countSelf() {
    if (counted == pending.isEmpty()) {
      counted = !counted;
      context.deadlines().countAppending(counted ? 1 : -1);
    }
  }

  /**
   * Slowness is measured against the other holders, so that general overload blames nobody. Being
   * behind just one of several proves less, since the writer's own copy is nearly always first.
   */
  void blameLaggards() {
    Sent oldest = pending.peekFirst();
    if (oldest != null && isLargeCluster()) {
      blameSilent(oldest);
    }
    if (stopped || oldest == null || !oldest.storedSomewhere) {
      return;
    }
    List<Link> behind = links.stream().filter(link -> link.durableRows < oldest.endRow).toList();
    boolean fewBehind = 2 * behind.size() <= links.size();
    long lag = now() - oldest.firstStoredMillis;
    for (Link link : behind) {
      long patience = link.patienceFactor * context.holders().patienceMillis();
      long silence = Math.min(lag, now() - link.progressMillis);
      boolean stuck = fewBehind && silence > patience;
      boolean farBehind = lag > MAX_LAG_IN_PATIENCES * patience;
      if (isLargeCluster()
          ? (stuck && standsOut(oldest, silence)) || (farBehind && seemsDead(link, silence))
          : stuck || farBehind || wasSilent(link, silence)) {
        blame(link.holder, "it is " + lag + " ms behind");
      } else if (!isLargeCluster() && !context.deadlines().isCrowded()) {
        repeatIfLost(link, silence);
      }
    }
  }

  /** The knock may be stuck behind rows on their way to a holder that is busy storing them. */
  private void blameSilent(Sent oldest) {
    List<Integer> silent = context.holders().silent().among(holders, oldest.sentMillis);
    for (Link link : links) {
      if (link.patienceFactor > 1 || link.durableRows >= oldest.endRow) {
        continue;
      }
      if (context.host().network().isCutOff(link.holder)) {
        blame(link.holder, "its zone is silent");
      } else if (silent.contains(link.holder)
          && now() - link.progressMillis > context.holders().patienceMillis()) {
        blame(link.holder, "it answers no knock, and the other holders do");
      }
    }
  }

  /**
   * Whether silence means a fault in a large cluster. A flood begins before any average shows it,
   * so the time that the other holders took for this very append counts too. A failover would send
   * its rows once more, to nodes that are as busy.
   */
  private boolean standsOut(Sent sent, long silenceMillis) {
    return context.holders().isCalm()
        && silenceMillis > context.host().patience().strainMillis()
        && silenceMillis > TIMES_THE_OTHERS * (sent.lastStoredMillis - sent.sentMillis);
  }

  /**
   * A lost append or answer must not get a sound holder shunned. The last append is enough, since
   * its answer tells of any gap. The waits double, so a holder that is only slow gets few.
   */
  private void repeatIfLost(Link link, long silenceMillis) {
    long waitMillis = Math.max(context.limits().slowMillis(), silenceMillis) / 2;
    if (!stopped && Math.min(silenceMillis, now() - link.repeatedMillis) >= waitMillis) {
      link.repeatedMillis = now();
      call(link, pending.getLast());
    }
  }

  /**
   * A holder that has given this node no sign for a second, as after an election that it missed,
   * does not get the whole time anew for each append.
   */
  private boolean wasSilent(Link link, long silenceMillis) {
    return link.patienceFactor == 1
        && silenceMillis > context.holders().patienceMillis() / PATIENCE_PER_SILENT_HOLDER
        && context.host().network().suspects(link.holder);
  }

  /** Among hundreds some are always slow, and a failover is more work for all of them. */
  private boolean seemsDead(Link link, long silenceMillis) {
    return context.host().network().suspects(link.holder)
        || silenceMillis > context.host().patience().millis(DEAD_MILLIS);
  }

  private boolean isLargeCluster() {
    return context.host().patience().isLargeCluster();
  }

  private void call(Link link, Sent sent) {
    var answer = context.host().network().call(link.holder, sent.append, timeoutMillis());
    await(link, sent, answer, new AtomicInteger(1));
  }

  private long timeoutMillis() {
    return isLargeCluster() || context.deadlines().isCrowded()
        ? LARGE_CALL_MILLIS
        : context.host().patience().millis(CALL_MILLIS);
  }

  /** A good answer wakes the loop only if it is the last of those {@code awaited} together. */
  private void await(
      Link link, Sent sent, CompletableFuture<Append.Stored> answer, AtomicInteger awaited) {
    Mailbox mailbox = context.mailbox();
    var _ =
        answer.whenComplete(
            (stored, failure) -> {
              long millis = now();
              mailbox.post(
                  failure == null
                      ? () -> answered(link, sent, stored, millis)
                      : () -> failed(link, sent, failure));
              if (awaited.decrementAndGet() == 0
                  || failure != null
                  || stored.rows() < sent.endRow) {
                mailbox.wake();
              }
            });
  }

  private void failed(Link link, Sent sent, Throwable failure) {
    if (awaits(link, sent)) {
      blame(link.holder, WinnowException.of(failure).getMessage());
    }
  }

  private void blame(int holder, String reason) {
    LOG.warn("Closing extent {} because of node {}: {}", opening.index(), holder, reason);
    context.host().meters().counter("winnow.ingest.failovers").increment();
    context.holders().shun(holder);
    listener.failed(holder, reason);
  }

  private boolean awaits(Link link, Sent sent) {
    return !stopped && link.durableRows < sent.endRow;
  }

  private void answered(Link link, Sent sent, Append.Stored stored, long millis) {
    if (!awaits(link, sent)) {
      return;
    }
    if (stored.rows() >= sent.endRow) {
      advance(link, stored.rows(), millis);
    } else if (!link.resending) {
      link.resending = true;
      context.loop().after(RESEND_MILLIS, () -> resend(link));
    }
  }

  private void resend(Link link) {
    link.resending = false;
    for (Sent sent : pending) {
      if (sent.endRow > link.durableRows) {
        call(link, sent);
      }
    }
  }

  private void advance(Link link, int rows, long millis) {
    int earlierRows = link.durableRows;
    link.durableRows = rows;
    link.progressMillis = millis;
    for (Sent sent : pending) {
      if (sent.endRow > earlierRows && sent.endRow <= rows) {
        sent.lastStoredMillis = millis;
        if (++sent.copies == links.size() / 2 + 1) {
          context.host().patience().noteAppend(millis - sent.sentMillis);
        }
      }
      if (sent.endRow <= rows && !sent.storedSomewhere) {
        context.deadlines().noteStored(sent.sentMillis);
        sent.storedSomewhere = true;
        sent.firstStoredMillis = link.progressMillis;
      }
    }
    int everywhere = rows;
    for (Link other : links) {
      everywhere = Math.min(everywhere, other.durableRows);
    }
    int before = pending.size();
    while (!pending.isEmpty() && pending.getFirst().endRow <= everywhere) {
      Sent stored = pending.removeFirst();
      smallPending -= stored.small ? 1 : 0;
      pendingBytes -= stored.bytes;
      context.slowStart().stored(stored.bytes);
      context.holders().noteLag(millis - stored.firstStoredMillis);
      context.waits().durable().record(now() - stored.sentMillis, MILLISECONDS);
    }
    if (pending.size() < before) {
      flush();
      countSelf();
      listener.durable(everywhere);
    }
  }

  private long now() {
    return context.host().nowMillis();
  }
}
