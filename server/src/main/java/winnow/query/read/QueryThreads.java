package winnow.query.read;

import java.util.function.IntSupplier;
import winnow.base.host.Host;
import winnow.base.host.Setting;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;

/**
 * How many threads one kind of a query's work may use now: half the cores while rows arrive, since
 * feeds have threads of their own, and all of them otherwise. A setting fixes the number. Safe from
 * any thread.
 */
public final class QueryThreads implements IntSupplier {
  /** Taking in this many rows a second costs a core a few hundredths of its time. */
  private static final long QUIET_ROWS_PER_CORE = 2000;

  private static final long SAMPLE_MILLIS = 100;

  /** A feed's pause between two batches does not count as quiet. */
  private static final long QUIET_MILLIS = 2000;

  private record Sample(long millis, long watermark, long busyMillis) {}

  private final Host host;
  private final Ledger ledger;
  private final int whileFed;
  private final int whileQuiet;
  private volatile Sample last;

  public QueryThreads(Host host, Ledger ledger, Setting setting, int most) {
    this.host = host;
    this.ledger = ledger;
    int half = Math.max(Math.min(2, host.cores()), host.cores() / 2);
    this.whileFed = Math.max(1, host.settings().getInt(setting, Math.min(half, most)));
    this.whileQuiet = Math.max(1, host.settings().getInt(setting, Math.min(host.cores(), most)));
    this.last = new Sample(host.nowMillis(), 0, host.nowMillis());
  }

  public int whileFed() {
    return whileFed;
  }

  @Override
  public int getAsInt() {
    Sample sample = last;
    long now = host.nowMillis();
    if (now - sample.millis >= SAMPLE_MILLIS) {
      LedgerState state = ledger.state();
      long cores = (long) host.cores() * state.cluster().active().size();
      boolean fed =
          state.watermark() - sample.watermark
              > QUIET_ROWS_PER_CORE * cores * (now - sample.millis) / 1000;
      // An overloaded cluster covers few rows too.
      fed |= state.order().numbered() - state.watermark() > QUIET_ROWS_PER_CORE * cores / 10;
      sample = new Sample(now, state.watermark(), fed ? now : sample.busyMillis);
      last = sample;
    }
    return now - sample.busyMillis < QUIET_MILLIS ? whileFed : whileQuiet;
  }
}
