package winnow.lab.faults;

import java.util.List;

/**
 * One fault, as it happened. Times are {@link System#nanoTime}'s.
 *
 * @param began when the cluster stopped being healthy, which is earlier than {@code struck} when
 *     the fault needed preparing
 * @param inForce when all of the fault had been applied
 * @param lifted when undoing it began
 * @param healed when every node and copy was back
 */
public record Episode(
    Fault fault,
    Aim aim,
    List<Integer> victims,
    boolean hitLeader,
    long began,
    long struck,
    long inForce,
    long lifted,
    long healed) {
  /** Where and when a fault strikes. */
  public enum Aim {
    FOLLOWER,
    LEADER,
    /** A node that is writing a segment at that moment. */
    FREEZE,
    /** While a wiped node's copies are being restored. */
    REPAIR
  }

  /** Stands for a fault that the cluster never came back from. */
  public static Episode neverHealed(long began) {
    long now = System.nanoTime();
    return new Episode(Fault.CHAOS, Aim.FOLLOWER, List.of(), false, began, began, began, now, now);
  }

  @Override
  public String toString() {
    return victims.isEmpty()
        ? "the last fault, never healed"
        : fault
            + " of "
            + (victims.size() > 7 ? victims.size() + " nodes" : victims)
            + (hitLeader ? "*" : "")
            + " at "
            + aim;
  }
}
