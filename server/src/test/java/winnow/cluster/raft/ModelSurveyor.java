package winnow.cluster.raft;

import com.google.common.collect.Maps;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import winnow.cluster.raft.ModelCluster.Flaw;
import winnow.cluster.raft.ModelCluster.Scenario;
import winnow.cluster.raft.log.Incarnation;
import winnow.cluster.raft.log.Incarnations;
import winnow.cluster.raft.log.LogStatus;
import winnow.cluster.raft.restart.LogClaim;
import winnow.cluster.raft.restart.Survey;
import winnow.cluster.raft.restart.SurveyRounds;

/**
 * Drives the real {@link SurveyRounds} and {@link Incarnations} for a {@link ModelMachine}, as
 * {@link Surveyor} does. Moments share it, so each event gives a new one, by replaying all so far.
 */
final class ModelSurveyor {
  private record Reply(LogClaim claim, int round) {}

  private final int self;
  private final LogStatus own;
  private final Scenario scenario;
  private final Flaw flaw;
  private final List<Consumer<ModelSurveyor>> events;
  private final Incarnations incarnations;
  private final SurveyRounds rounds;
  private final Map<Integer, Reply> underWay = new HashMap<>();
  private final Map<Integer, LogClaim> received = new HashMap<>();
  private final Set<Integer> replaced = new HashSet<>();
  private final Set<Integer> givenUp = new HashSet<>();

  ModelSurveyor(int self, LogStatus own, Scenario scenario) {
    this(self, own, scenario, List.of());
  }

  private ModelSurveyor(
      int self, LogStatus own, Scenario scenario, List<Consumer<ModelSurveyor>> events) {
    this.self = self;
    this.own = own;
    this.scenario = scenario;
    flaw = scenario.flaw();
    this.events = events;
    incarnations = new Incarnations(self);
    rounds = new SurveyRounds(new Survey(self, own), incarnations);
    events.forEach(event -> event.accept(this));
  }

  Survey survey() {
    return rounds.survey();
  }

  Map<Integer, Integer> known() {
    return Map.copyOf(Maps.transformValues(incarnations.all(), ModelSurveyor::number));
  }

  boolean awaitsAnswerOf(int member) {
    return underWay.containsKey(member);
  }

  boolean takesForGone(int member) {
    return replaced.contains(member) || givenUp.contains(member);
  }

  /** The other has answered, and that is under way. */
  ModelSurveyor asked(ModelMachine other, LogStatus status) {
    Incarnation incarnation = real(other.knownOf(other.member));
    LogClaim claim =
        new LogClaim(status, incarnation, real(other.known), -1, other.committed > 0, false, false);
    int member = other.member;
    return after(it -> it.underWay.put(member, new Reply(claim, it.rounds.round())));
  }

  ModelSurveyor answeredBy(int member) {
    return after(
        it -> {
          Reply reply = it.underWay.remove(member);
          it.received.put(member, reply.claim());
          int round = flaw == Flaw.ANSWERS_UNDER_WAY_COUNT ? it.rounds.round() : reply.round();
          it.rounds.answered(member, reply.claim(), round);
        });
  }

  ModelSurveyor givingUp(int member) {
    return after(it -> it.givenUp.add(member));
  }

  /** A question to the member has timed out, and so has the wait before any voter is spared. */
  ModelSurveyor tiredOf(int member) {
    return after(
        it -> {
          it.rounds.unanswered(member);
          it.rounds.spare(it.spare());
        });
  }

  private int spare() {
    int tolerance = scenario.tolerance() - (flaw == Flaw.SPARES_ONE_MORE ? 1 : 0);
    return survey().spare(own.voters().current(), tolerance);
  }

  ModelSurveyor findingEmptied(int member) {
    return after(it -> it.replaced.add(member));
  }

  ModelSurveyor knowing(Map<Integer, Integer> known) {
    Map<Integer, Incarnation> heard = real(known);
    return heard.keySet().stream().anyMatch(id -> heard.get(id).outranks(incarnations.of(id)))
        ? after(it -> it.incarnations.learn(heard))
        : this;
  }

  private ModelSurveyor after(Consumer<ModelSurveyor> event) {
    Stream<Consumer<ModelSurveyor>> last = Stream.of(event.andThen(ModelSurveyor::review));
    return new ModelSurveyor(self, own, scenario, Stream.concat(events.stream(), last).toList());
  }

  private void review() {
    rounds.limitSpared(spare());
    rounds.review(own.voters().current(), replaced, givenUp::contains);
    if (flaw == Flaw.ANSWERS_NEVER_AGE) {
      received.forEach((member, claim) -> rounds.answered(member, claim, rounds.round()));
      rounds.review(own.voters().current(), replaced, givenUp::contains);
    }
  }

  private static Map<Integer, Incarnation> real(Map<Integer, Integer> known) {
    return Map.copyOf(Maps.transformValues(known, ModelSurveyor::real));
  }

  /** Claims get the even ranks, which leaves each the next one for its fence. */
  private static Incarnation real(int number) {
    Incarnation claimed =
        new Incarnation(number / ModelCluster.CLAIM * 2L, number % ModelCluster.CLAIM);
    if (!ModelCluster.isFence(number)) {
      return claimed;
    }
    Incarnations fencing = new Incarnations(0);
    fencing.learn(1, claimed);
    return fencing.fence(1);
  }

  private static int number(Incarnation real) {
    long step = real.rank() % 2 == 0 ? real.draw() : ModelCluster.CLAIM - 1;
    return Math.toIntExact(real.rank() / 2 * ModelCluster.CLAIM + step);
  }
}
