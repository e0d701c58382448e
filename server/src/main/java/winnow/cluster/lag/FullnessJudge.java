package winnow.cluster.lag;

import java.util.OptionalInt;

/**
 * Decides whether a node is full: it stays busy, while most of its peers have room. Loads are the
 * percentages of their cores' time that the processes use.
 */
final class FullnessJudge {
  /** On a virtual machine, the kernel and the host may take most of the other half. */
  private static final int FULL_PERCENT = 50;

  /** Below this, it has room for the work that it was spared. */
  private static final int ROOMY_PERCENT = 33;

  private static final double LEAD_FACTOR = 1.5;
  private static final long PROOF_MILLIS = 6_000;
  private static final long LONGEST_STEP_MILLIS = 2_000;
  private static final long LEAST_STAY_MILLIS = 60_000;
  private static final long MOST_STAY_MILLIS = 960_000;
  private static final int RELAPSE_FACTOR = 4;

  private boolean isFull;
  private long evidenceMillis;
  private long notedMillis;
  private long changedMillis;
  private long stayMillis;

  FullnessJudge(long nowMillis) {
    notedMillis = nowMillis;
  }

  boolean isFull() {
    return isFull;
  }

  /**
   * @param peersPercent a load that most of its peers do not pass, or none if too few have told
   */
  void note(int percent, OptionalInt peersPercent, long nowMillis) {
    long stepMillis = Math.min(LONGEST_STEP_MILLIS, nowMillis - notedMillis);
    notedMillis = nowMillis;
    boolean standsOut = peersPercent.isPresent() && standsOut(percent, peersPercent.getAsInt());
    evidenceMillis =
        Math.clamp(evidenceMillis + (standsOut ? stepMillis : -stepMillis), 0, PROOF_MILLIS);
    long unchangedMillis = nowMillis - changedMillis;
    if (!isFull && evidenceMillis == PROOF_MILLIS) {
      // One that is full only with that work seems well as soon as it is spared.
      long longerMillis = unchangedMillis < stayMillis ? RELAPSE_FACTOR * stayMillis : 0;
      stayMillis = Math.clamp(longerMillis, LEAST_STAY_MILLIS, MOST_STAY_MILLIS);
      isFull = true;
      changedMillis = nowMillis;
    } else if (isFull && evidenceMillis == 0 && unchangedMillis >= stayMillis) {
      isFull = false;
      changedMillis = nowMillis;
    }
  }

  private boolean standsOut(int percent, int peersPercent) {
    return isFull
        ? percent >= ROOMY_PERCENT && percent > peersPercent
        : percent >= FULL_PERCENT
            && peersPercent < FULL_PERCENT
            && percent >= LEAD_FACTOR * peersPercent;
  }
}
