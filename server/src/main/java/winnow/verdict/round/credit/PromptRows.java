package winnow.verdict.round.credit;

import java.util.concurrent.CompletableFuture;
import winnow.base.host.Host;
import winnow.base.host.Request;
import winnow.base.host.Setting;
import winnow.cluster.ledger.Member;

/**
 * How many rows the shards are expected to judge in the promised time. All of them may be old keys,
 * so as a rule they are as few as the shards could read from their disks in time.
 *
 * <p>In a small cluster that is less than a fast load has under way. But an old key in the page
 * cache costs only about eight new ones. So while every node finds its indexes there, the limit is
 * a {@link Credit}. Safe from any thread.
 */
public final class PromptRows {
  /** Asks a node whether all its key indexes seem to be in the page cache. */
  public record AskCached() implements Request<Boolean> {}

  static final long ASK_MILLIS = 250;
  static final long TRUST_MILLIS = 1_000;

  /** Answers rest on samples, which a partly cached index passes now and then. */
  static final long DOUBT_MILLIS = 10_000;

  /** Shards may be this many times slower than a cold disk, and early answers still be true. */
  static final int MARGIN = 10;

  private final Host host;

  /**
   * At 8, a warm statement of a fast load takes 28 to 60 ms, and not 80. It is 1 by default, since
   * a cache that empties just as keys turn old then breaks the 5 s promise. Raise it where the
   * indexes always fit the page cache. See journal/feeds-on-a-full-disk-queue.md.
   */
  private final long widening;

  private final Credit credit = new Credit();
  private volatile long cachedUntilMillis = Long.MIN_VALUE;
  private volatile long askAtMillis = Long.MIN_VALUE;

  PromptRows(Host host) {
    this.host = host;
    widening = host.settings().getLong(Setting.ORDER_BACKLOG_WIDENING);
  }

  /** How many rows beyond the watermark may be acknowledged before their verdicts. */
  long earlyAt(long watermark, Terms terms) {
    return at(watermark, terms) / MARGIN;
  }

  long at(long watermark, Terms terms) {
    long cold = terms.coldRows();
    if (widening <= 1 || terms.pace().large()) {
      return cold;
    }
    long rows;
    boolean asks;
    synchronized (this) {
      long now = host.nowMillis();
      rows = Math.clamp(credit.keys(watermark, now, 1, terms), cold, widening * cold);
      asks = rows > cold && now >= askAtMillis;
      if (asks) {
        askAtMillis = Long.MAX_VALUE;
      }
    }
    if (asks) {
      ask(terms);
    }
    return host.nowMillis() < cachedUntilMillis ? rows : cold;
  }

  private void ask(Terms terms) {
    long askedMillis = host.nowMillis();
    CompletableFuture<Boolean> all = CompletableFuture.completedFuture(true);
    for (Member member : terms.cluster().members().values()) {
      if (terms.cluster().isUp(member.id())) {
        var answer = host.network().call(member.id(), new AskCached(), TRUST_MILLIS);
        all = all.thenCombine(answer, Boolean::logicalAnd);
      }
    }
    all.whenComplete(
        (cached, failure) -> {
          if (failure == null) {
            cachedUntilMillis = cached ? askedMillis + TRUST_MILLIS : Long.MIN_VALUE;
          }
          askAtMillis = askedMillis + (failure == null && !cached ? DOUBT_MILLIS : ASK_MILLIS);
        });
  }
}
