package winnow.cluster.lag;

import winnow.base.host.Host;

/** Tells a node that has too much to do from one that is slow. */
final class ProcessorLoad {
  private static final long SPAN_MILLIS = 1_000;
  private static final int BUSY_PERCENT = 60;

  /** The kernel and the host take as much again for a leader's many small messages. */
  private static final int LEADER_BUSY_PERCENT = 33;

  private final Host host;
  private volatile int percent;
  private long measuredMillis;
  private long busyMicros;

  ProcessorLoad(Host host) {
    this.host = host;
    measuredMillis = host.nowMillis();
    busyMicros = host.busyMicros();
  }

  void measure() {
    long spanMillis = host.nowMillis() - measuredMillis;
    if (spanMillis >= SPAN_MILLIS) {
      long usedMicros = host.busyMicros() - busyMicros;
      percent = (int) (usedMicros / 10 / spanMillis);
      measuredMillis += spanMillis;
      busyMicros += usedMicros;
    }
  }

  /** How much of its cores' time the node used in about the last second. Safe from any thread. */
  int percent() {
    return percent;
  }

  boolean isTooBusyToLeadAndWork() {
    return percent >= LEADER_BUSY_PERCENT;
  }

  /**
   * Whether the node is busy, and not several times as busy as its peers. Handing them its work
   * would then only pass the overload on. A node that pauses or is starved gets little processor
   * time, and so is never busy.
   */
  boolean isOverload(int peersPercent) {
    return percent >= BUSY_PERCENT && percent <= LagJudge.PEER_FACTOR * peersPercent;
  }
}
