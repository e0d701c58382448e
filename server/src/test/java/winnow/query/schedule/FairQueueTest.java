package winnow.query.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class FairQueueTest {
  private static final WorkKind CHEAP = new WorkKind(Priority.NORMAL, 1);
  private static final WorkKind HEAVY = new WorkKind(Priority.NORMAL, 2);

  private final FairQueue<WorkKind> queue = new FairQueue<>();
  private final Map<WorkKind, Long> served = new HashMap<>();

  @Test
  void kindsGetEqualTimeHoweverManyWaitAndWhateverEachCosts() {
    IntStream.range(0, 1000).forEach(_ -> add(HEAVY));
    add(CHEAP);
    serve(1010);
    assertThat(served.get(HEAVY) - served.get(CHEAP)).as("at most one step").isBetween(0L, 6464L);
  }

  /** A job that follows a table must keep up with its feeds, however many reports wait. */
  @Test
  void aFollowerKeepsItsShareAmongManyKindsOfReport() {
    IntStream.range(10, 40).forEach(shape -> add(new WorkKind(Priority.NORMAL, shape)));
    add(CHEAP.asFollower());
    serve(3000);
    assertThat(served).containsEntry(CHEAP.asFollower(), 1500L * 64);
  }

  @Test
  void followersOfAnyNumberOfKindsLeaveReportsHalfAndOutrankNoHigherPriority() {
    IntStream.range(10, 40)
        .forEach(shape -> add(new WorkKind(Priority.NORMAL, shape).asFollower()));
    WorkKind high = new WorkKind(Priority.HIGH, 1);
    add(CHEAP);
    add(high);
    serve(3000);
    assertThat(served).containsEntry(high, 2400L * 64).containsEntry(CHEAP, 300L * 64).hasSize(32);
  }

  @Test
  void prioritiesShareByWeightHoweverManyKindsTheyHave() {
    IntStream.range(10, 50).forEach(shape -> add(new WorkKind(Priority.LOW, shape)));
    WorkKind high = new WorkKind(Priority.HIGH, 1);
    add(CHEAP);
    add(high);
    serve(730);
    assertThat(served).containsEntry(high, 640L * 64).containsEntry(CHEAP, 80L * 64).hasSize(12);
  }

  @ParameterizedTest
  @EnumSource(Priority.class)
  void timeThatNobodyElseWantedIsNeitherOwedNorSavedUp(Priority newcomers) {
    add(CHEAP);
    serve(100_000);
    WorkKind newcomer = new WorkKind(newcomers, 3);
    add(newcomer);
    served.clear();
    serve(20);
    assertThat(served).containsKeys(CHEAP, newcomer);
  }

  @Test
  void aStreamOfNewKindsDoesNotStarveOneThatHasUsedMuch() {
    add(HEAVY);
    for (int shape = 10; shape < 1010; shape++) {
      add(new WorkKind(Priority.NORMAL, shape));
      WorkKind next = Objects.requireNonNull(queue.poll());
      if (next.equals(HEAVY)) {
        add(HEAVY);
      }
      charge(next);
    }
    assertThat(served.get(HEAVY)).isGreaterThan(2 * 6400);
  }

  @Test
  void withinAKindTheLowestPlaceGoesFirstAndRemovedWorkNever() {
    FairQueue<String> named = new FairQueue<>();
    named.add(HEAVY, 5, "second");
    named.add(HEAVY, 5, "third");
    named.add(HEAVY, 0, "gone");
    named.add(HEAVY, 1, "first");
    named.remove(HEAVY, "gone");
    assertThat(Stream.generate(named::poll).limit(4))
        .containsExactly("first", "second", "third", null);
    assertThat(named.isEmpty()).isTrue();
  }

  private void add(WorkKind kind) {
    queue.add(kind, 0, kind);
  }

  /** Each step is followed by another of its kind. */
  private void serve(int steps) {
    for (int i = 0; i < steps; i++) {
      WorkKind next = Objects.requireNonNull(queue.poll());
      add(next);
      charge(next);
    }
  }

  private void charge(WorkKind kind) {
    long micros = kind.equals(HEAVY) ? 6400 : 64;
    queue.charge(kind, micros);
    served.merge(kind, micros, Long::sum);
  }
}
