package winnow.cluster.ledger;

import java.util.Locale;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A node of the cluster.
 *
 * @param id from 1 up, never reused
 * @param identity a random number kept on the node's disk; an empty disk has a new one
 * @param up false while the leader has not heard from it, or its disk has long hung; a hint, on
 *     which safety never rests
 * @param writable false while its disk is full or failing, or it lacks rows it should hold
 * @param lagging null unless it is much slower than its peers. Others then go round it where they
 *     can. It too is only a hint.
 * @param restarting from when it is told to stop until it has started again and caught up. Others
 *     go round it as if it lagged.
 * @param diskBroken whether its disk has long failed every write, and not for lack of space. Its
 *     copies are then made anew elsewhere.
 * @param lack what its disk has no room for, or null
 * @param heapBytes 0 until it has said
 */
public record Member(
    int id,
    long identity,
    Place place,
    Phase phase,
    boolean up,
    boolean writable,
    boolean voter,
    @Nullable LagCause lagging,
    boolean restarting,
    boolean diskBroken,
    @Nullable Lack lack,
    long heapBytes) {
  /** One that does not lag. */
  public Member(
      int id,
      long identity,
      Place place,
      Phase phase,
      boolean up,
      boolean writable,
      boolean voter) {
    this(id, identity, place, phase, up, writable, voter, null, false, false, null, 0);
  }

  /** Where a node is. Addresses are HOST:PORT, and the zone is empty if none was named. */
  public record Place(String sql, String link, String http, String zone) {
    /** This place, in the zone of an earlier one unless it names its own. */
    public Place orInZoneOf(Place earlier) {
      return zone.isEmpty() ? new Place(sql, link, http, earlier.zone) : this;
    }
  }

  public enum Phase {
    /** Has yet to show that it serves and that its disk works. It counts for nothing. */
    JOINING,
    ACTIVE,
    /** Still serves what it has, while that moves to other nodes. */
    DRAINING,
    /** Gone for good, with its data. */
    RETIRED
  }

  /** The part of a machine that makes it lag. */
  public enum LagCause {
    /** It pauses, or is short of processor time. */
    PROCESSOR,
    DISK,
    NETWORK,
    /** Nothing is wrong with it, but leading a large cluster keeps it busy. */
    LEADING,
    /** It keeps up, but has no time to spare: see {@link Cluster#isFull}. */
    FULL;

    public String word() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** What a disk has no room for. Each includes those before it. */
  public enum Lack {
    KEY_RANGES,
    COPIES,
    ROWS,
    KEYS,
    ANYTHING
  }

  /** Whether it is among the {@linkplain Cluster#counted counted} members. */
  public boolean counts() {
    return phase == Phase.ACTIVE || phase == Phase.DRAINING;
  }

  public boolean isFailedNewcomer() {
    return phase == Phase.JOINING && !up;
  }

  /** What is wrong with its machine, if it is marked for another cause than its work. */
  public @Nullable LagCause slowness() {
    return lagging == LagCause.LEADING || lagging == LagCause.FULL ? null : lagging;
  }

  Member at(Place changed) {
    return edited(next -> next.place = changed);
  }

  Member in(Phase changed) {
    return edited(next -> next.phase = changed);
  }

  Member withUp(boolean changed) {
    return edited(next -> next.up = changed);
  }

  Member withWritable(boolean changed) {
    return edited(next -> next.writable = changed);
  }

  Member withVote(boolean changed) {
    return edited(next -> next.voter = changed);
  }

  Member withLagging(@Nullable LagCause changed) {
    return edited(next -> next.lagging = changed);
  }

  Member withRestarting(boolean changed) {
    return edited(next -> next.restarting = changed);
  }

  Member withDiskBroken(boolean changed) {
    return edited(next -> next.diskBroken = changed);
  }

  Member withLack(@Nullable Lack changed) {
    return edited(next -> next.lack = changed);
  }

  Member withHeap(long changed) {
    return edited(next -> next.heapBytes = changed);
  }

  private Member edited(Consumer<Draft> edit) {
    Draft next = new Draft(this);
    edit.accept(next);
    return new Member(
        id,
        identity,
        next.place,
        next.phase,
        next.up,
        next.writable,
        next.voter,
        next.lagging,
        next.restarting,
        next.diskBroken,
        next.lack,
        next.heapBytes);
  }

  /** The parts that can change. */
  private static final class Draft {
    Place place;
    Phase phase;
    boolean up;
    boolean writable;
    boolean voter;
    @Nullable LagCause lagging;
    boolean restarting;
    boolean diskBroken;
    @Nullable Lack lack;
    long heapBytes;

    Draft(Member old) {
      place = old.place;
      phase = old.phase;
      up = old.up;
      writable = old.writable;
      voter = old.voter;
      lagging = old.lagging;
      restarting = old.restarting;
      diskBroken = old.diskBroken;
      lack = old.lack;
      heapBytes = old.heapBytes;
    }
  }

  public boolean hasRoomFor(Lack wanted) {
    return lack == null || lack.compareTo(wanted) < 0;
  }

  /** Whether what frees room may be put here, which a disk that is too full for rows allows. */
  public boolean takesWhatFreesRoom() {
    return takesCopies()
        || (phase == Phase.ACTIVE && up && !hasRoomFor(Lack.ROWS) && hasRoomFor(Lack.ANYTHING));
  }

  /** Whether new rows may be put here, and other copies as far as it {@link #hasRoomFor} them. */
  public boolean takesCopies() {
    return phase == Phase.ACTIVE && up && writable;
  }
}
