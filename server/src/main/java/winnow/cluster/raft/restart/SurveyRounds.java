package winnow.cluster.raft.restart;

import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import winnow.cluster.raft.log.Incarnation;
import winnow.cluster.raft.log.Incarnations;
import winnow.cluster.raft.log.LogStatus;

/**
 * Decides which answers a {@link Survey} may still count. It knows no clock, network or disk.
 *
 * <p>A leader may hold an acknowledgement that this voter has forgotten, and commit that entry with
 * a voter that has already answered. The leader's own answer shows the entry, unless the leader has
 * <em>lapsed</em>: it is restarted, emptied or given up. So each lapse begins a new round, in which
 * the others must answer again. A member that is gone may only be paused, so it is also outranked.
 * The questions of the new round carry that news, and whoever answers takes no more from it.
 */
public final class SurveyRounds {
  /**
   * @param incarnation null if an empty node has the member's address
   */
  private record Lapse(int member, @Nullable Incarnation incarnation) {}

  private final Survey survey;
  private final Incarnations incarnations;
  private final Map<Integer, Incarnation> answeredUnder = new HashMap<>();
  private final Set<Lapse> lapses = new HashSet<>();
  private final Set<Integer> fenced = new HashSet<>();
  private final Set<Integer> answering = new HashSet<>();
  private final Set<Integer> spared = new TreeSet<>();

  public SurveyRounds(Survey survey, Incarnations incarnations) {
    this.survey = survey;
    this.incarnations = incarnations;
  }

  /** Call {@link #review} before drawing a conclusion from it. */
  public Survey survey() {
    return survey;
  }

  /** To be read no later than the incarnations that a question carries. */
  public int round() {
    return lapses.size();
  }

  public void answered(int member, LogClaim claim, int askedInRound) {
    incarnations.learn(claim.known());
    if (!incarnations.isKnownIn(claim.known())) {
      // It was restored after the introduction, and would not give an earlier process away.
      return;
    }
    answeredUnder.put(member, claim.incarnation());
    fenced.remove(member);
    spared.remove(member);
    answering.add(member);
    if (claim.leads()) {
      survey.addLeader(member, claim.status());
    } else {
      survey.add(member, claim.status());
    }
    if (askedInRound < round()) {
      survey.outdate(member);
    }
    if (claim.status().trust() != LogStatus.Trust.CURRENT) {
      note(new Lapse(member, claim.incarnation()));
    }
  }

  /** A question has failed or timed out. That changes only {@link #isAnswering}. */
  public void unanswered(int member) {
    answering.remove(member);
  }

  /** Whether the member has answered the last question, so that nobody should give it up. */
  public boolean isAnswering(int member) {
    return answering.contains(member);
  }

  /**
   * The voters that do not answer, if they and those that were {@link #spare spared} before are at
   * most this many. Otherwise none.
   */
  public Set<Integer> dispensable(int most) {
    Set<Integer> silent = new TreeSet<>(survey.absent());
    silent.retainAll(survey.voters().all());
    silent.removeAll(answering);
    silent.removeAll(spared);
    return silent.size() + spared.size() <= most ? silent : Set.of();
  }

  /** Goes on without the {@link #dispensable} voters, as if an operator had given them up. */
  public void spare(int most) {
    spared.addAll(dispensable(most));
  }

  /** Waits for the spared voters again, if later answers have shown that fewer are spare. */
  public void limitSpared(int most) {
    if (spared.size() > most) {
      spared.forEach(survey::awaitAgain);
      fenced.removeAll(spared);
      spared.clear();
    }
  }

  /** Those that it goes on without on no operator's word. */
  public Set<Integer> spared() {
    return Collections.unmodifiableSet(spared);
  }

  /**
   * Takes in what has become known beside the answers, later incarnations included.
   *
   * @param recorded the voters as the ledger is last known to have committed them
   * @param replaced the members whose address an empty node has
   * @param givenUp on an operator's word
   */
  public void review(List<Integer> recorded, Set<Integer> replaced, IntPredicate givenUp) {
    Map.copyOf(answeredUnder)
        .forEach(
            (member, incarnation) -> {
              if (incarnations.of(member).outranks(incarnation)) {
                answeredUnder.remove(member);
                survey.forget(member);
              }
            });
    survey.ask(recorded);
    for (int member : replaced) {
      note(new Lapse(member, null));
      survey.noteEmptied(member);
      if (!answeredUnder.containsKey(member)) {
        fenced.add(member);
      }
    }
    for (int member : survey.silent(recorded)) {
      if (givenUp.test(member) || spared.contains(member)) {
        fenced.add(member);
        survey.giveUpOn(member);
      }
    }
    fenced.forEach(member -> note(new Lapse(member, incarnations.fence(member))));
  }

  private void note(Lapse lapse) {
    if (lapses.add(lapse)) {
      answeredUnder.keySet().stream().filter(id -> id != lapse.member).forEach(survey::outdate);
    }
  }
}
