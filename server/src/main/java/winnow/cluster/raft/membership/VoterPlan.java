package winnow.cluster.raft.membership;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.ledger.Member;
import winnow.cluster.overlay.Seating;
import winnow.cluster.overlay.SpareVoters;
import winnow.cluster.overlay.ZoneRule;
import winnow.cluster.raft.log.Voters;

/**
 * The way to 2F + 1 healthy voters and the {@link SpareVoters}, spread over the zones. A voter that
 * is away keeps its vote if moving it would break the {@link ZoneRule}, since its zone may return
 * as another is lost.
 *
 * @param away voters that have long been silent, and others that lately failed to become voters
 * @param silent voters that are not answering just now
 */
public record VoterPlan(Cluster cluster, int leader, Set<Integer> away, Set<Integer> silent) {
  /**
   * Adds or drops one voter, and as a rule adds first. A leader that Ratis elects in the middle of
   * a change goes by the new voters at once, so every majority of those must meet every majority of
   * the old.
   */
  public List<Integer> step(List<Integer> voters) {
    List<Integer> aim = next(voters);
    // With both a lost voter and its heir, a majority would take one more of the same machines.
    // Without either, it still takes F + 1.
    Optional<Integer> lost =
        voters.stream().filter(id -> !aim.contains(id) && isLost(id)).findFirst();
    if (lost.isPresent() && voters.size() == SpareVoters.wantedVoters(cluster)) {
      return voters.stream().filter(id -> id != lost.get().intValue()).toList();
    }
    return aim.stream()
        .filter(id -> !voters.contains(id))
        .findFirst()
        .map(added -> Stream.concat(voters.stream(), Stream.of(added)).sorted().toList())
        .orElse(aim);
  }

  /**
   * The next aim: to add all that are missing, or else to replace all that are retired, or else to
   * drop or replace one. The same list if there is nothing to do.
   */
  List<Integer> next(List<Integer> voters) {
    List<Integer> next = new ArrayList<>(voters);
    int wanted = SpareVoters.wantedVoters(cluster);
    for (int missing = wanted - voters.size(); missing > 0; missing--) {
      bestCandidate(next).ifPresent(candidate -> next.add(candidate.id()));
    }
    for (int voter : voters) {
      if (member(voter).phase() == Member.Phase.RETIRED && next.size() <= wanted) {
        bestCandidate(next).ifPresent(candidate -> next.set(next.indexOf(voter), candidate.id()));
      }
    }
    if (next.equals(voters) && voters.size() > wanted) {
      next.remove(Integer.valueOf(worstFirst(voters).getFirst().id()));
    } else if (next.equals(voters) && voters.size() == wanted) {
      replaceOne(next);
    }
    boolean works = Voters.of(next).hasMajority(this::answers);
    return works ? next.stream().sorted().toList() : voters;
  }

  /** Replaces the worst voter for which there is a better one. */
  private void replaceOne(List<Integer> voters) {
    List<Member> ranked = worstFirst(voters);
    Stream<Member> unfit = ranked.stream().filter(voter -> !isFit(voter));
    for (Member leaving :
        Stream.concat(unfit, ranked.stream().filter(this::isFit).limit(1)).toList()) {
      Optional<Member> heir = bestCandidate(voters, member -> maySucceed(leaving, member, voters));
      if (heir.isPresent()
          && (!isFit(leaving) || inZone(voters, heir.get()) + 1 < inZone(voters, leaving))) {
        voters.set(voters.indexOf(leaving.id()), heir.get().id());
        return;
      }
    }
  }

  private boolean maySucceed(Member leaving, Member heir, List<Integer> voters) {
    return heir.place().zone().equals(leaving.place().zone()) || hasRoom(voters, heir);
  }

  private boolean hasRoom(List<Integer> voters, Member candidate) {
    return ZoneRule.of(cluster).hasRoomForVote(candidate.place().zone(), voters);
  }

  private Optional<Member> bestCandidate(List<Integer> voters) {
    return bestCandidate(voters, _ -> true);
  }

  private Optional<Member> bestCandidate(List<Integer> voters, Predicate<Member> allowed) {
    return cluster.active().stream()
        .filter(member -> isFit(member) && member.up() && !voters.contains(member.id()))
        .filter(allowed)
        .min(
            Comparator.comparing((Member member) -> !hasRoom(voters, member))
                .thenComparingLong(member -> inZone(voters, member))
                .thenComparing(member -> !member.writable())
                .thenComparing(member -> member.slowness() != null)
                .thenComparingInt(Member::id));
  }

  private List<Member> worstFirst(List<Integer> voters) {
    ZoneRule rule = ZoneRule.of(cluster);
    // A retired voter's heir may have found no room, and must not be the one to leave again.
    boolean byZone = voters.stream().noneMatch(cluster::isRetired);
    return voters.stream()
        .map(this::member)
        .sorted(
            Comparator.comparing(
                    (Member member) ->
                        byZone && rule.hasTooManyVotes(member.place().zone(), voters))
                .thenComparing(member -> !isFit(member))
                .thenComparing(member -> !isFit(member) && !answers(member.id()))
                .thenComparingLong(member -> inZone(voters, member))
                .thenComparing(member -> !answers(member.id()))
                .thenComparing(member -> member.id() != leader)
                .thenComparingInt(Member::id)
                .reversed())
        .toList();
  }

  /**
   * Whether its log counts as lost already: an operator has given it up and it has not come back,
   * or a later member has joined at its address.
   */
  private boolean isLost(int id) {
    String link = member(id).place().link();
    return cluster.isRetired(id)
        && (silent.contains(id)
            || cluster.members().values().stream()
                .anyMatch(later -> later.id() > id && later.place().link().equals(link)));
  }

  private boolean answers(int id) {
    return cluster.isUp(id) && !away.contains(id) && !silent.contains(id);
  }

  private boolean isFit(Member member) {
    return member.phase() == Member.Phase.ACTIVE
        && !away.contains(member.id())
        && !Seating.of(cluster).isFrontDoor(member.id());
  }

  /** How many fit voters share a member's zone. */
  private long inZone(List<Integer> voters, Member member) {
    return voters.stream()
        .map(this::member)
        .filter(voter -> isFit(voter) && voter.place().zone().equals(member.place().zone()))
        .count();
  }

  private Member member(int id) {
    return Objects.requireNonNull(cluster.member(id));
  }
}
