package winnow.cluster.ledger;

import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;
import winnow.base.net.Addresses;

/**
 * The members, and how many of them may be lost. Whoever walks or counts members takes one of these
 * sets, each of which is in the order of the ids.
 *
 * @param chosenTolerance F as set by {@code --tolerate}, or {@link #AUTOMATIC}
 * @param members all that have ever joined. Only those who keep the membership need the retired.
 * @param unretired those that may serve clients, as one that is still joining does
 * @param counted those that may hold rows or keys: active or draining. They are the cluster's size.
 * @param active those that get new copies and votes, and that set F
 */
public record Cluster(
    long id,
    long hashSeed,
    int chosenTolerance,
    TreePMap<Integer, Member> members,
    Seats seats,
    List<Member> unretired,
    List<Member> counted,
    List<Member> active) {
  public static final int AUTOMATIC = -1;
  public static final Cluster UNFOUNDED =
      new Cluster(0, 0, AUTOMATIC, TreePMap.empty(), Seats.NONE);
  private static final int MAX_AUTOMATIC_TOLERANCE = 4;
  private static final int USUAL_COPIES = 3;
  private static final int MEMBERS_PER_LAGGARD = 10;

  public Cluster(
      long id, long hashSeed, int chosenTolerance, TreePMap<Integer, Member> members, Seats seats) {
    this(
        id,
        hashSeed,
        chosenTolerance,
        members,
        seats,
        select(members, member -> member.phase() != Member.Phase.RETIRED),
        select(members, Member::counts),
        select(members, member -> member.phase() == Member.Phase.ACTIVE));
  }

  private static List<Member> select(TreePMap<Integer, Member> members, Predicate<Member> wanted) {
    return members.values().stream().filter(wanted).toList();
  }

  record Stored(
      long id,
      long hashSeed,
      int chosenTolerance,
      TreePMap<Integer, Member> members,
      Seats seats) {}

  static Cluster fromWire(Stored stored) {
    return new Cluster(
        stored.id, stored.hashSeed, stored.chosenTolerance, stored.members, stored.seats);
  }

  Stored toWire() {
    return new Stored(id, hashSeed, chosenTolerance, members, seats);
  }

  public @Nullable Member member(int memberId) {
    return members.get(memberId);
  }

  /** The members that have yet to become active. */
  public List<Member> joining() {
    return unretired.stream().filter(member -> !member.counts()).toList();
  }

  /** The members that went down before they became active, and so have never held anything. */
  public List<Member> failedNewcomers() {
    return unretired.stream().filter(Member::isFailedNewcomer).toList();
  }

  /** The members that are down and may hold something, as one that is still joining does not. */
  public List<Integer> missing() {
    return counted.stream().filter(member -> !member.up()).map(Member::id).toList();
  }

  /** The ids of those that can be asked: they are neither down nor retired. */
  public List<Integer> up() {
    return unretired.stream().filter(Member::up).map(Member::id).toList();
  }

  /** How many have ever joined. It is no size, but shows that another has come. */
  public int joins() {
    return members.size();
  }

  /** A cheap test, which may say no although they are equal. */
  public boolean sharesMembersWith(Cluster other) {
    return members == other.members;
  }

  public boolean isRetired(int id) {
    Member member = member(id);
    return member != null && member.phase() == Member.Phase.RETIRED;
  }

  public boolean isUp(int memberId) {
    Member member = members.get(memberId);
    return member != null && member.up() && member.phase() != Member.Phase.RETIRED;
  }

  /**
   * Whether a member is up, but nobody should wait for it: it is much slower than its peers, is
   * restarting, or is busy with leading.
   */
  public boolean lags(int memberId) {
    Member member = members.get(memberId);
    return member != null
        && ((member.lagging() != null && member.lagging() != Member.LagCause.FULL)
            || member.restarting())
        && isUp(memberId);
  }

  /**
   * Whether a member's cores stay busy while most others have room. It does not {@link #lags lag},
   * and keeps its rows and keys. Others only take the work for which they have the data already.
   */
  public boolean isFull(int memberId) {
    Member member = members.get(memberId);
    return member != null && member.lagging() == Member.LagCause.FULL;
  }

  /** Whether there is room for such a mark. A tenth may be full, besides those that lag. */
  public boolean mayMark(int memberId, Member.LagCause cause) {
    return cause != Member.LagCause.FULL
        ? mayLag(memberId)
        : active.stream()
                .filter(other -> other.id() != memberId && other.up() && isFull(other.id()))
                .count()
            < active.size() / MEMBERS_PER_LAGGARD;
  }

  /** Whether a member lags for another cause than that it leads. It should then not lead. */
  public boolean isSlow(int memberId) {
    Member member = members.get(memberId);
    return member != null && (member.slowness() != null || member.restarting()) && isUp(memberId);
  }

  public boolean isRestarting(int memberId) {
    Member member = members.get(memberId);
    return member != null && member.restarting();
  }

  /**
   * Whether half of the nodes would be left to do this one's work. Not so when all are told to
   * stop.
   */
  public boolean mayGoRound(int memberId) {
    return 2
            * active.stream().filter(other -> other.id() != memberId && !other.restarting()).count()
        >= active.size();
  }

  /**
   * Whether there is room to mark this member as lagging: for F, or a tenth of a large cluster.
   * Their work goes to the others, who must not be overwhelmed in turn.
   */
  public boolean mayLag(int memberId) {
    return active.stream()
            .filter(other -> other.id() != memberId && other.up() && other.slowness() != null)
            .count()
        < Math.max(tolerance(), active.size() / MEMBERS_PER_LAGGARD);
  }

  /** Of the members that have told theirs, or the largest long if none has. */
  public long smallestHeapBytes() {
    return unretired.stream()
        .filter(member -> member.heapBytes() > 0)
        .mapToLong(Member::heapBytes)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** F: how many nodes may be lost for good. */
  public int tolerance() {
    int minority = Math.max(0, (active().size() - 1) / 2);
    return Math.min(
        minority, chosenTolerance == AUTOMATIC ? MAX_AUTOMATIC_TOLERANCE : chosenTolerance);
  }

  /** How many copies rows and key shards get when enough nodes are up. F + 1 is the least. */
  public int copies() {
    return Math.max(tolerance() + 1, Math.min(USUAL_COPIES, active().size()));
  }

  /** The ids of the members that vote, in order. */
  public List<Integer> voters() {
    return members.values().stream().filter(Member::voter).map(Member::id).toList();
  }

  /** A large cluster has some more, which are spare. */
  public int leastVoters() {
    return 2 * tolerance() + 1;
  }

  /** Whether enough active members vote for the ledger to outlive any F of them. */
  public boolean hasItsVoters() {
    return active().stream().filter(Member::voter).count() >= leastVoters();
  }

  /** How many active members have the same host in their address as this one, and at least 1. */
  public int nodesOnMachineOf(int id) {
    Member member = member(id);
    String here = member == null ? "" : Addresses.host(member.place().link());
    return (int)
        Math.max(
            1,
            active().stream().filter(m -> Addresses.host(m.place().link()).equals(here)).count());
  }

  public Cluster with(Member member) {
    return new Cluster(id, hashSeed, chosenTolerance, members.plus(member.id(), member), seats);
  }

  public Cluster with(Seats changed) {
    return new Cluster(id, hashSeed, chosenTolerance, members, changed);
  }

  public boolean hasRoomFor(int id, Member.Lack wanted) {
    Member member = member(id);
    return member != null && member.hasRoomFor(wanted);
  }
}
