package winnow.query.projection;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.Type;
import winnow.query.exec.Typing;
import winnow.query.exec.vector.Streams;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.plan.SortKey;
import winnow.query.projection.ModelledStack.Trade;

class TopSearchTest {
  private static final long DAY = 20_000;
  private static final int FIRST_STATE = 4;

  enum Amounts {
    SIGNED,
    POSITIVE,
    TIED,
    SOME_NULL,
    HUGE;

    @Nullable Long draw(Random random) {
      return switch (this) {
        case SIGNED -> (Long) random.nextLong(-1_000_000, 1_000_000);
        case POSITIVE -> (Long) (long) Math.exp(random.nextDouble(20));
        case TIED -> (Long) random.nextLong(-1, 2);
        case SOME_NULL -> random.nextInt(300) == 0 ? null : (Long) random.nextLong(-1000, 1000);
        case HUGE -> (Long) (random.nextLong() >> (random.nextInt(3000) == 0 ? 0 : 20));
      };
    }
  }

  @TempDir Path dir;

  /** A busy account has so many symbols that some of its groups share a position. */
  private static Trade trade(Random random, Amounts amounts) {
    int account = (int) Math.exp(random.nextDouble(6));
    return new Trade(
        DAY + (random.nextInt(5) == 0 ? 1 : 0),
        account == 2 ? null : "account " + (account > 20 ? 1 : account),
        random.nextBoolean() ? random.nextInt(40_000) : (long) Math.exp(random.nextDouble(8)),
        amounts.draw(random));
  }

  @ParameterizedTest
  @CsvSource({
    "WINNERS, SIGNED", "WINNERS, POSITIVE", "WINNERS, TIED", "WINNERS, SOME_NULL", "WINNERS, HUGE",
    "LATEST, SIGNED", "LATEST, POSITIVE", "LATEST, TIED", "LATEST, SOME_NULL", "LATEST, HUGE"
  })
  void theFirstGroupsAreThoseOfAPlainAggregate(Plan.Mode mode, Amounts amounts) {
    Random random = new Random(31L * mode.ordinal() + amounts.ordinal());
    List<Trade> live = new ArrayList<>();
    int searched = 0;
    try (ModelledStack kept = new ModelledStack(dir, mode, 4 << 20)) {
      for (int step = 1; step <= 10; step++) {
        int rows = step == 1 ? 30_000 : 1 << random.nextInt(15);
        List<Trade> taken = new ArrayList<>();
        while (mode == Plan.Mode.LATEST && step > 1 && taken.size() < rows / 2) {
          Collections.swap(live, random.nextInt(live.size()), live.size() - 1);
          taken.add(live.removeLast());
        }
        List<Trade> added = Stream.generate(() -> trade(random, amounts)).limit(rows).toList();
        live.addAll(added);
        kept.stack.add(kept.run(step - 1, step, added, taken), 3000L * step);
        kept.mergeDue(3000L * step);
        List<Batch> expected = new ArrayList<>();
        Streams.drain(kept.expected(live), expected::add);
        for (int i = 0; i < 8; i++) {
          searched += isFound(kept, expected, random) ? 1 : 0;
        }
      }
    }
    assertThat(searched).as("answers that came from a search").isGreaterThan(15);
  }

  private static boolean isFound(ModelledStack kept, List<Batch> expected, Random random) {
    List<Expr> columns = Expr.refs(kept.layout.types());
    Expr state = columns.get(random.nextInt(FIRST_STATE, columns.size()));
    long lastDay = DAY + random.nextInt(2);
    List<Expr> terms = new ArrayList<>();
    terms.add(Typing.call("<=", List.of(columns.get(1), Expr.Literal.of(lastDay, Type.DATE))));
    if (random.nextInt(3) == 0) {
      Expr tested = columns.get(random.nextInt(3, columns.size()));
      terms.add(Typing.call("<", List.of(tested, Expr.Literal.of(3, Type.INT8))));
    }
    List<SortKey> keys = new ArrayList<>();
    keys.add(new SortKey(state, random.nextBoolean(), random.nextBoolean()));
    columns.subList(1, FIRST_STATE).forEach(key -> keys.add(SortKey.ascending(key)));
    Plan top = top(new Plan.Filter(kept.all(), Expr.and(terms)), keys, 1 << random.nextInt(11));
    try (RunStack.Pinned pinned = kept.stack.pin(Long.MAX_VALUE)) {
      long[] ranges =
          new GroupPositions(kept.layout).wanted(null, DAY, lastDay).ranges(pinned.runs());
      List<String> right = kept.text(top, Batches.of(expected));
      // The second time it is remembered.
      for (int i = 0; i < 2; i++) {
        Batch found =
            kept.folder.tops().find(kept.layout, pinned.runs(), ranges, top, kept.execution);
        if (found == null) {
          return false;
        }
        assertThat(kept.text(top, Streams.of(found))).as("%s", top).isEqualTo(right);
      }
      return true;
    }
  }

  /** Each query is repeated, so that it gets a front, while groups rise, fall and turn up. */
  @ParameterizedTest
  @EnumSource
  void theFirstGroupsFollowADayThatKeepsChanging(Amounts amounts) {
    Random random = new Random(amounts.ordinal());
    List<Trade> all = new ArrayList<>();
    try (ModelledStack kept = new ModelledStack(dir, Plan.Mode.WINNERS, 16 << 20)) {
      for (int step = 1; step <= 24; step++) {
        int rows = step == 1 ? 30_000 : 1 << random.nextInt(12);
        List<Trade> added = Stream.generate(() -> trade(random, amounts)).limit(rows).toList();
        all.addAll(added);
        kept.stack.add(kept.run(step - 1, step, added, List.of()), 3000L * step);
        kept.mergeDue(3000L * step);
        List<Batch> expected = new ArrayList<>();
        Streams.drain(kept.expected(all), expected::add);
        Random same = new Random(1);
        for (int query = 0; query < 10; query++) {
          isFound(kept, expected, same);
        }
      }
    }
  }

  /** The memory has room for the bounds and excerpts of only a few days. */
  @Test
  void daysThatEachGainAFewRowsAreNotSurveyedAgain() {
    int days = 12;
    Random random = new Random(1);
    try (ModelledStack kept = new ModelledStack(dir, Plan.Mode.WINNERS, 2 << 20)) {
      List<Expr> columns = Expr.refs(kept.layout.types());
      Plan top =
          top(kept.all(), List.of(new SortKey(columns.get(FIRST_STATE + 1), true, true)), 20);
      long firstReads = 0;
      for (int step = 0; step < 6; step++) {
        List<Trade> added =
            Stream.generate(
                    () ->
                        new Trade(
                            DAY + random.nextInt(days),
                            "a" + (int) Math.exp(random.nextDouble(8)),
                            (long) Math.exp(random.nextDouble(8)),
                            random.nextLong(-1000, 1000)))
                .limit(days * (step == 0 ? 100_000L : 100))
                .toList();
        kept.stack.add(kept.run(step, step + 1, added, List.of()), 0);
        long before = kept.fileReads;
        try (RunStack.Pinned all = kept.stack.pin(step + 1)) {
          for (long day = DAY; day < DAY + days; day++) {
            long[] ranges =
                new GroupPositions(kept.layout).wanted(null, day, day).ranges(all.runs());
            assertThat(
                    kept.folder.tops().find(kept.layout, all.runs(), ranges, top, kept.execution))
                .isNotNull();
          }
        }
        long reads = kept.fileReads - before;
        firstReads = step == 0 ? reads : firstReads;
        assertThat(step < 2 || reads < firstReads / 20)
            .as("%d reads after %d", reads, firstReads)
            .isTrue();
      }
    }
  }

  private static Plan top(Plan rows, List<SortKey> keys, int count) {
    return new Plan.Limit(new Plan.Sort(rows, keys), Expr.Literal.of(count, Type.INT8), null);
  }

  @Test
  void aSumThatAnAmendmentLeavesNullComesFirst() {
    Random random = new Random(1);
    Trade valued = new Trade(DAY, "amended", 1, -5L);
    List<Trade> trades = new ArrayList<>(List.of(valued, new Trade(DAY, "amended", 1, null)));
    Stream.generate(() -> trade(random, Amounts.SIGNED)).limit(30_000).forEach(trades::add);
    try (ModelledStack kept = new ModelledStack(dir, Plan.Mode.LATEST, 4 << 20)) {
      kept.stack.add(kept.run(0, 1, trades, List.of()), 0);
      kept.stack.add(kept.run(1, 2, List.of(), List.of(valued)), 0);
      Expr sum = Expr.refs(kept.layout.types()).get(FIRST_STATE + 1);
      Plan top = top(kept.all(), List.of(new SortKey(sum, true, true)), 1);
      try (RunStack.Pinned all = kept.stack.pin(2)) {
        long[] ranges = WantedGroups.ALL.ranges(all.runs());
        Batch found = kept.folder.tops().find(kept.layout, all.runs(), ranges, top, kept.execution);
        assertThat(kept.text(top, Streams.of(Objects.requireNonNull(found))).getFirst())
            .contains("amended", "NULL");
      }
    }
  }

  @Test
  void aPlanThatCouldFailOnAGroupLeftOutIsGivenThemAll() {
    try (ModelledStack kept = new ModelledStack(dir, Plan.Mode.LATEST, 1 << 20)) {
      List<Expr> columns = Expr.refs(kept.layout.types());
      Expr sum = columns.get(FIRST_STATE + 1);
      Expr average = Typing.call("/", List.of(sum, columns.get(FIRST_STATE + 2)));
      Expr perSymbol = Typing.call("/", List.of(sum, columns.get(3)));
      List<SortKey> bySum = List.of(new SortKey(new Expr.Ref(0, sum.type()), true, true));
      assertThat(TopQuery.of(kept.layout, top(project(kept, sum, average), bySum, 5))).isNotNull();
      assertThat(TopQuery.of(kept.layout, top(project(kept, sum, perSymbol), bySum, 5))).isNull();
    }
  }

  private static Plan project(ModelledStack kept, Expr... outputs) {
    return new Plan.Project(kept.all(), List.of(outputs));
  }
}
