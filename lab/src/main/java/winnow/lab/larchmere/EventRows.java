package winnow.lab.larchmere;

import java.util.Arrays;
import java.util.SplittableRandom;

/**
 * One feed's trades with their amendments and cancels, as CSV. Half of the amendments are of a
 * recent trade and half of any, and a fifth are cancels. It keeps a byte for each trade.
 */
public final class EventRows {
  private static final int RECENT_TRADES = 10_000;
  private static final int CANCEL_EVERY = 5;

  private final Workload workload;
  private final int feed;
  private final double amendedShare;
  private final SplittableRandom random;
  private final Trade trade = new Trade();
  private byte[] versions = new byte[1024];
  private volatile int trades;
  private long liveTrades;
  private long liveCents;

  public EventRows(Workload workload, int feed, double amendedShare) {
    this.workload = workload;
    this.feed = feed;
    this.amendedShare = amendedShare;
    this.random = new SplittableRandom(workload.bits(feed, 0, 9));
  }

  public static String createTable(String name, boolean versioned) {
    return "CREATE TABLE "
        + name
        + " (feed_id int, trade_id text, business_time timestamp, account text, symbol text,"
        + " side text, quantity bigint, price numeric(18,4), amount numeric(18,2), version int,"
        + " cancelled boolean, PRIMARY KEY (trade_id, version))"
        + (versioned ? " WITH (version_column = version, cancel_column = cancelled)" : "");
  }

  /** Appends so many new rows, and the usual share of resends. */
  public void append(int rows, Bytes out) {
    int made = trades;
    int resendEvery = workload.shape().resendEvery();
    for (int row = 0; row < rows; row++) {
      int ordinal = made > 0 && random.nextDouble() < amendedShare ? earlier(made) : made;
      if (ordinal == made || versions[ordinal] == Byte.MAX_VALUE) {
        ordinal = made++;
        versions = made > versions.length ? Arrays.copyOf(versions, 2 * made) : versions;
      } else {
        count(ordinal, -1);
      }
      versions[ordinal]++;
      count(ordinal, 1);
      write(ordinal, out);
      if (resendEvery > 0 && random.nextInt(resendEvery) == 0) {
        int repeated = earlier(made);
        fill(repeated);
        write(repeated, out);
      }
    }
    trades = made;
  }

  /** A trade that has been sent, in its first version. Safe from any thread. */
  public Trade anyTrade(SplittableRandom own) {
    return workload.winner(feed, own.nextInt(trades), new Trade());
  }

  /** How many of the trades sent are not cancelled. */
  public long liveTrades() {
    return liveTrades;
  }

  public long liveCents() {
    return liveCents;
  }

  private int earlier(int made) {
    return made - 1 - random.nextInt(random.nextBoolean() ? Math.min(made, RECENT_TRADES) : made);
  }

  private void count(int ordinal, int sign) {
    fill(ordinal);
    if (!isCancelled(ordinal)) {
      liveTrades += sign;
      liveCents += sign * trade.cents;
    }
  }

  private void fill(int ordinal) {
    workload.winner(feed, ordinal, trade);
    trade.quantity += versions[ordinal] - 1;
    Workload.priced(trade);
  }

  private boolean isCancelled(int ordinal) {
    return versions[ordinal] > 1
        && workload.bits(feed, ordinal, 10 + versions[ordinal]) % CANCEL_EVERY == 0;
  }

  private void write(int ordinal, Bytes out) {
    Way.CSV.encode(workload, trade, out);
    out.truncate(out.size() - 1);
    out.put(',').number(versions[ordinal]).put(',').put(isCancelled(ordinal) ? 't' : 'f').put('\n');
  }
}
