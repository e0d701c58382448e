package winnow.cluster.lag;

import winnow.cluster.ledger.Member.LagCause;

/**
 * What a node makes others wait for.
 *
 * @param processorMillis how late a timer ran
 * @param diskMillis how long a small sync and an uncached read take
 * @param linkMillis a round trip to its quickest peer
 */
record Delays(double processorMillis, double diskMillis, double linkMillis) {
  static final Delays NONE = new Delays(0, 0, 0);

  double worstMillis() {
    return Math.max(processorMillis, Math.max(diskMillis, linkMillis));
  }

  /** A pause lengthens syncs and round trips too, so the processor need not be the worst. */
  LagCause cause() {
    if (2 * processorMillis >= worstMillis()) {
      return LagCause.PROCESSOR;
    }
    return diskMillis >= linkMillis ? LagCause.DISK : LagCause.NETWORK;
  }

  /** Moves this share of the way, from 0 to 1, to the newer ones. */
  Delays toward(Delays newer, double share) {
    return new Delays(
        processorMillis + share * (newer.processorMillis - processorMillis),
        diskMillis + share * (newer.diskMillis - diskMillis),
        linkMillis + share * (newer.linkMillis - linkMillis));
  }
}
