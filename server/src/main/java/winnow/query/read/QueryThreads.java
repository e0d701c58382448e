package winnow.query.read;

import java.util.List;
import java.util.function.IntSupplier;
import winnow.base.host.Host;
import winnow.base.host.Setting;
import winnow.base.net.Addresses;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Member;

/**
 * How many threads one kind of a query's work may use now. While no rows arrive that is all cores.
 * Otherwise it is half of this node's part of its machine, and a quarter while the feeds need much
 * of the processor: a lower rank does not keep scans from taking their caches and memory. A setting
 * fixes the number. Safe from any thread.
 */
public final class QueryThreads implements IntSupplier {
  /** Taking in this many rows a second costs a core about a hundredth of its time. */
  private static final long QUIET_ROWS_PER_CORE = 2000;

  private static final long HEAVY_ROWS_PER_CORE = 20_000;
  private static final int LEAST_THREADS = 2;
  private static final long SAMPLE_MILLIS = 100;

  /** A feed's pause between two batches does not count as quiet. */
  private static final long QUIET_MILLIS = 2000;

  private record Sample(
      long millis, long watermark, long fedMillis, long heavyMillis, int threads) {}

  private final Host host;
  private final Ledger ledger;
  private final Setting setting;
  private final int most;
  private volatile Sample last;

  public QueryThreads(Host host, Ledger ledger, Setting setting, int most) {
    this.host = host;
    this.ledger = ledger;
    this.setting = setting;
    this.most = most;
    long now = host.nowMillis();
    this.last = new Sample(now, ledger.state().watermark(), now, now - QUIET_MILLIS, usual());
  }

  /** For what must be settled once: as for a node that has its machine to itself, and is fed. */
  public int usual() {
    return threadsOn(host.cores() / 2);
  }

  private int threadsOn(int cores) {
    int threads = Math.min(most, Math.max(cores, Math.min(LEAST_THREADS, host.cores())));
    return Math.max(1, host.settings().getInt(setting, threads));
  }

  @Override
  public int getAsInt() {
    long now = host.nowMillis();
    if (now - last.millis >= SAMPLE_MILLIS) {
      last = sampleAfter(last, now);
    }
    return last.threads;
  }

  private Sample sampleAfter(Sample before, long now) {
    LedgerState state = ledger.state();
    List<Member> members = state.cluster().active();
    int ownCores = Math.max(1, host.cores() / nodesHere(state.cluster()));
    // An overloaded cluster covers few rows, so those that wait count too.
    long rowsPerSecond =
        Math.max(
            (state.watermark() - before.watermark) * 1000 / Math.max(1, now - before.millis),
            state.order().numbered() - state.watermark());
    long perCore = rowsPerSecond / ((long) ownCores * Math.max(1, members.size()));
    long fedMillis = perCore > QUIET_ROWS_PER_CORE ? now : before.fedMillis;
    long heavyMillis = perCore > HEAVY_ROWS_PER_CORE ? now : before.heavyMillis;
    int cores =
        now - heavyMillis < QUIET_MILLIS
            ? ownCores / 4
            : now - fedMillis < QUIET_MILLIS ? ownCores / 2 : host.cores();
    return new Sample(now, state.watermark(), fedMillis, heavyMillis, threadsOn(cores));
  }

  /** Only a machine of many cores has any to divide, so others need not look. */
  private int nodesHere(Cluster cluster) {
    if (host.cores() <= 2 * LEAST_THREADS) {
      return 1;
    }
    String own =
        cluster.active().stream()
            .filter(member -> member.id() == ledger.self())
            .map(QueryThreads::machineOf)
            .findAny()
            .orElse("");
    return (int)
        Math.max(
            1, cluster.active().stream().map(QueryThreads::machineOf).filter(own::equals).count());
  }

  private static String machineOf(Member member) {
    return Addresses.host(member.place().link());
  }
}
