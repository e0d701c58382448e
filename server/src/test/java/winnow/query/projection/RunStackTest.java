package winnow.query.projection;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.base.host.DiskRoom;
import winnow.base.host.LocalDisk;
import winnow.base.row.BytesColumn;
import winnow.base.row.Type;
import winnow.cluster.ledger.Bookmark;
import winnow.query.exec.Typing;
import winnow.query.exec.memory.QueryTask;
import winnow.query.exec.vector.Streams;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.projection.ModelledStack.Trade;
import winnow.query.schedule.WorkKind;

class RunStackTest {
  private static final long DAY = 20_000;
  private static final long MANY_NUMBERS = 50_000_000;

  @TempDir Path dir;
  private final Random random = new Random(1);
  private final List<Trade> trades = new ArrayList<>();

  /** Some are on no day, or on one that positions cannot tell apart. */
  private List<Trade> more(int count) {
    Long[] days = {DAY, DAY, DAY + 1, DAY + 9, null, Long.MIN_VALUE, -50_000L, 90_000L};
    List<Trade> added =
        Stream.generate(
                () ->
                    new Trade(
                        days[random.nextInt(days.length)],
                        "a".repeat(random.nextInt(30)),
                        random.nextInt(200),
                        random.nextLong(-99, 99)))
            .limit(count)
            .toList();
    trades.addAll(added);
    return added;
  }

  private ModelledStack open(long memoryBytes) {
    return new ModelledStack(dir, Plan.Mode.WINNERS, memoryBytes);
  }

  private static void assertHolds(ModelledStack kept, List<GroupRun> runs, List<Trade> trades) {
    assertThat(sorted(kept.text(kept.all(), kept.read(runs, WantedGroups.ALL))))
        .isEqualTo(sorted(kept.text(kept.all(), kept.expected(trades))));
  }

  private static List<String> sorted(List<String> lines) {
    return lines.stream().sorted().toList();
  }

  private static List<String> spans(ModelledStack kept) {
    try (RunStack.Pinned all = kept.stack.pin(Long.MAX_VALUE)) {
      return all.runs().stream().map(run -> run.span().from() + "-" + run.span().to()).toList();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {256 << 10, 64 << 20})
  void recentWatermarksStayReadableWhileMemoryAllows(int memoryBytes) {
    try (ModelledStack kept = open(memoryBytes)) {
      List<Integer> rowsAt = new ArrayList<>(List.of(0));
      for (int step = 1; step <= 1500; step++) {
        kept.stack.add(
            kept.run(step - 1, step, more(random.nextInt(4) * 10), List.of()), 10L * step);
        kept.mergeDue(10L * step);
        rowsAt.add(trades.size());
        assertThat(spans(kept)).hasSizeLessThan(32);
        if (step % 50 == 0) {
          int asked = step - random.nextInt(Math.min(step, 990));
          try (RunStack.Pinned pinned = kept.stack.pin(asked)) {
            assertThat(pinned.watermark())
                .isBetween(memoryBytes > 1 << 20 ? asked : 1L, (long) asked);
            assertHolds(
                kept, pinned.runs(), trades.subList(0, rowsAt.get((int) pinned.watermark())));
          }
        }
      }
      kept.stack.drop();
      assertThat(kept.memory.usedBytes()).as("that for top groups").isEqualTo(memoryBytes / 4);
      assertThat(kept.folder.names()).isEmpty();
    }
  }

  @Test
  void aMemoryThatStepsHaveFilledIsFreedByMerging() {
    try (ModelledStack kept = open(64 << 10)) {
      assertThatThrownBy(
              () -> {
                for (long end = 0; end < 100; end++) {
                  kept.stack.add(kept.run(end, end + 1, more(5), List.of()), 0);
                }
              })
          .hasMessageContaining("no memory left");
      kept.mergeDue(10_000);
      long end = kept.stack.end();
      kept.stack.add(
          kept.run(end, end + 1, trades.subList(5 * (int) end, trades.size()), List.of()), 10_000);
      try (RunStack.Pinned all = kept.stack.pin(end + 1)) {
        assertHolds(kept, all.runs(), trades);
      }
    }
  }

  @Test
  void theIndexesOfReplacedFilesGiveWayToNewRuns() {
    try (ModelledStack kept = open(64 << 10)) {
      for (long end = 0; end < 200; end++) {
        kept.stack.add(kept.run(end, end + 1, more(300), List.of()), 0);
        kept.mergeDue(0);
      }
      try (RunStack.Pinned all = kept.stack.pin(200)) {
        assertHolds(kept, all.runs(), trades);
      }
    }
  }

  @Test
  void runsOfDifferentDaysAreMergedAndCopiedAsTheirBlocksAre() {
    try (ModelledStack kept = open(1 << 20)) {
      for (long day = 0; day < 3; day++) {
        List<Trade> added = new ArrayList<>();
        for (int i = 0; i < 40_000; i++) {
          long late = i % 1000 == 0 ? random.nextInt(3) : 0;
          added.add(new Trade(DAY + 2 * day - 100 * late, "a" + i % 5, i, random.nextLong(99)));
        }
        trades.addAll(added);
        kept.stack.add(kept.run(day << 22, (day + 1) << 22, added, List.of()), 0);
      }
      kept.mergeDue(10_000);
      try (RunStack.Pinned all = kept.stack.pin(Long.MAX_VALUE);
          RunFolder.Draft copy = kept.folder.new Draft(null, all.runs().getFirst().span())) {
        assertThat(all.runs()).hasSize(1);
        assertHolds(kept, all.runs(), trades);
        GroupRun run = all.runs().getFirst();
        for (long from = 0, to; from < GroupPositions.END; from = to) {
          to = run.endAfter(from, 20_000);
          run.sealedBlocks(from, to).forEach(copy.blocks::addSealed);
        }
        byte[] damaged = run.sealedBlocks(0, GroupPositions.END).getFirst();
        damaged[damaged.length / 2]++;
        assertThatThrownBy(() -> copy.blocks.addSealed(damaged)).hasMessageContaining("damaged");
        GroupRun copied = copy.finish();
        assertThat(copied.sizeBytes()).isCloseTo(run.sizeBytes(), withinPercentage(1));
        assertHolds(kept, List.of(copied), trades);
        copied.release();
      }
    }
  }

  @Test
  void aReadOfSomeDaysAndAccountsGetsAllTheirGroups() {
    try (ModelledStack kept = open(1 << 20)) {
      for (int step = 1; step <= 5; step++) {
        kept.stack.add(kept.run(step - 1, step, more(30_000 >> step), List.of()), 0);
      }
      List<Expr> columns = Expr.refs(kept.layout.types());
      List<Expr> accounts = List.of(Expr.Literal.of("aa"), Expr.Literal.of("a".repeat(20)));
      for (long[] days : new long[][] {{DAY, DAY}, {DAY + 1, 80_000}, {Long.MIN_VALUE, 0}}) {
        Plan asked =
            new Plan.Filter(
                kept.all(),
                Expr.and(
                    List.of(
                        Typing.in(columns.get(2), accounts),
                        compared(">=", columns.get(1), days[0]),
                        compared("<=", columns.get(1), days[1]))));
        WantedGroups wanted =
            new GroupPositions(kept.layout)
                .wanted(BytesColumn.of("aa", "a".repeat(20)), days[0], days[1]);
        try (RunStack.Pinned all = kept.stack.pin(5)) {
          assertThat(sorted(kept.text(asked, kept.read(all.runs(), wanted))))
              .isNotEmpty()
              .isEqualTo(sorted(kept.text(asked, kept.expected(trades))));
          assertThat(kept.text(kept.all(), kept.read(all.runs(), wanted))).hasSizeLessThan(3000);
        }
      }
    }
  }

  private static Expr compared(String operator, Expr column, long day) {
    return Typing.call(operator, List.of(column, Expr.Literal.of(day, Type.DATE)));
  }

  @Test
  void slicesShareOutTheGroups() {
    try (ModelledStack kept = open(1 << 20)) {
      more(5000);
      List<String> all = new ArrayList<>();
      for (int slice = 0; slice < 4; slice++) {
        List<String> own = kept.text(kept.all(), kept.merge.sort(kept.groups(trades), slice, 4));
        assertThat(own).isNotEmpty();
        all.addAll(own);
      }
      assertThat(sorted(all)).isEqualTo(sorted(kept.text(kept.all(), kept.expected(trades))));
    }
  }

  @Test
  void moreGroupsThanAreSortedAtOnceAreMergedAllTheSame() {
    try (ModelledStack kept = open(1 << 20)) {
      List<List<Trade>> parts = Stream.generate(() -> more(20_000)).limit(12).toList();
      GroupRun run =
          kept.folder.write(
              null,
              new GroupRun.Span(0, 1, Bookmark.NONE),
              kept.merge.sort(Streams.concat(parts.size(), part -> kept.groups(parts.get(part)))));
      assertHolds(kept, List.of(run), trades);
      run.release();
    }
  }

  @Test
  void runsStayFewWhileTheDiskHasNoRoom() {
    try (ModelledStack kept = open(256 << 10)) {
      kept.stack.add(kept.run(0, 1, more(100), List.of()), 0);
      kept.setDiskFull(true);
      for (long step = 1; step < 1000; step++) {
        kept.stack.add(kept.run(step, step + 1, more(step == 1 ? 1 : 0), List.of()), 1000 * step);
        kept.mergeDue(1000 * step);
      }
      assertThat(spans(kept)).containsExactly("0-1", "1-1000");
      kept.setDiskFull(false);
      kept.mergeDue(1_000_000);
      try (RunStack.Pinned all = kept.stack.pin(1000)) {
        assertThat(all.runs()).allMatch(GroupRun::isDurable);
        assertHolds(kept, all.runs(), trades);
      }
    }
  }

  @Test
  void readersThatHoldThePartsOfMergesLeaveRoomForNewRuns() {
    try (ModelledStack kept = open(1 << 20)) {
      List<GroupRun> held = new ArrayList<>();
      do {
        held.add(kept.run(held.size() + 1, held.size() + 2, more(200), List.of()));
      } while (held.getLast().file() == null);
      for (int first = 0; first < 30; first++) {
        List<GroupRun> parts = List.copyOf(held.subList(first, first + 2));
        GroupRun.Span span = new GroupRun.Span(first + 1, first + 3, Bookmark.NONE);
        held.add(kept.folder.write(ModelledStack.NAME, span, kept.merge.readAll(parts), parts));
      }
      held.add(kept.run(1000, 1001, more(200), List.of()));
      assertThat(held.getLast().groups()).isPositive();
      held.forEach(GroupRun::release);
    }
  }

  /** As many for its memory as 500 views on the smallest node. All step before any merges. */
  @Test
  void aSmallMemoryHoldsTheRunsOfManyStacks(@TempDir Path other) {
    RunFolder folder = new RunFolder(new LocalDisk(other), 100 << 10, DiskRoom.unlimited());
    List<RunStack> stacks =
        IntStream.range(0, 40).mapToObj(at -> new RunStack(folder, "s" + at, List.of())).toList();
    folder.noteStacks(stacks.size());
    try (ModelledStack kept = open(1 << 20)) {
      for (long step = 0; step < 12; step++) {
        long nowMillis = 2000 * step;
        List<Trade> added = more(step == 0 ? 4000 : 100);
        GroupRun.Span span = new GroupRun.Span(step, step + 1, Bookmark.NONE);
        for (RunStack stack : stacks) {
          stack.add(folder.write("first", span, kept.merge.sort(kept.groups(added))), nowMillis);
        }
        folder.noteRuns(stacks.stream().mapToInt(RunStack::size).sum());
        for (RunStack stack : stacks) {
          for (RunStack.Merge next; (next = stack.beginMerge(nowMillis, step + 1)) != null; ) {
            try (RunStack.Merge due = next) {
              due.run(kept.merge);
            }
          }
          assertThat(stack.size()).isLessThanOrEqualTo(2);
        }
      }
      try (RunStack.Pinned all = stacks.getLast().pin(Long.MAX_VALUE)) {
        assertHolds(kept, all.runs(), trades);
      }
      stacks.forEach(RunStack::drop);
    }
  }

  @Test
  void aWideGroupOfManyRunsIsMergedTwoAtATime() {
    try (ModelledStack kept = open(1 << 20);
        QueryTask task = new QueryTask(kept.execution.scratch(), WorkKind.OTHER, _ -> false)) {
      Trade wide = new Trade(DAY, "a".repeat(3 << 20), 1, 1L);
      for (long step = 0; step < 10; step++) {
        trades.add(wide);
        kept.stack.add(kept.run(step, step + 1, List.of(wide), List.of()), 0);
      }
      try (RunStack.Pinned all = kept.stack.pin(Long.MAX_VALUE)) {
        Runnable merge = () -> Streams.drain(kept.merge.readAll(all.runs()), _ -> {});
        assertThat(task.get(() -> QueryTask.footprint().measure(merge)))
            .isBetween(6L << 20, 38L << 20);
        assertHolds(kept, all.runs(), trades);
      }
    }
  }

  @Test
  void mergesFreeAMemoryThatRunsHaveFilled() {
    try (ModelledStack kept = open(256 << 10)) {
      kept.stack.add(kept.run(0, 1, more(100), List.of()), 0);
      assertThatThrownBy(
              () -> {
                for (long step = 1; step < 1000; step++) {
                  kept.stack.add(kept.run(step, step + 1, List.of(), List.of()), 0);
                }
              })
          .hasMessageContaining("no memory left");
      kept.mergeDue(0);
      long end = kept.stack.end();
      kept.stack.add(kept.run(end, end + 1, more(10), List.of()), 0);
      try (RunStack.Pinned all = kept.stack.pin(end + 1)) {
        assertThat(all.runs()).hasSize(3);
        assertHolds(kept, all.runs(), trades);
      }
    }
  }

  /** A file without a name could not give its descriptor back. */
  @Test
  void aFileHasANameForAsLongAsItIsUsed() throws IOException {
    try (ModelledStack kept = open(256 << 10)) {
      kept.stack.add(kept.run(0, 1, more(100), List.of()), 0);
      kept.stack.add(kept.run(1, 2, more(20_000), List.of()), 0);
      try (RunStack.Pinned all = kept.stack.pin(2)) {
        kept.stack.drop();
        assertThat(kept.folder.names()).isEmpty();
        assertThat(files()).isEqualTo(2);
        assertHolds(kept, all.runs(), trades);
      }
      assertThat(files()).isZero();
    }
  }

  private long files() throws IOException {
    try (Stream<Path> files = Files.list(dir.resolve("groups"))) {
      return files.count();
    }
  }

  @Test
  void aRestartLosesOnlyTheLastSeconds() {
    int durable;
    try (ModelledStack kept = open(1 << 20)) {
      for (int step = 1; step <= 4; step++) {
        kept.stack.add(kept.run(step - 1, step, more(100), List.of()), 0);
      }
      kept.mergeDue(10_000);
      durable = trades.size();
      kept.stack.add(kept.run(4, 5, more(100), List.of()), 10_000);
      kept.mergeDue(11_000);
    }
    try (ModelledStack kept = open(1 << 20);
        RunStack.Pinned all = kept.stack.pin(5)) {
      assertThat(all.watermark()).isEqualTo(4);
      assertHolds(kept, all.runs(), trades.subList(0, durable));
    }
  }

  @Test
  void oldIntervalsStayApartAndFew() {
    try (ModelledStack kept = open(1 << 20)) {
      for (long step = 0; step < 200; step++) {
        kept.stack.add(
            kept.run(step * MANY_NUMBERS, (step + 1) * MANY_NUMBERS, more(50), List.of()), step);
        kept.mergeDue(step);
      }
      try (RunStack.Pinned all = kept.stack.pin(Long.MAX_VALUE)) {
        assertThat(all.runs())
            .hasSizeBetween(8, 32)
            .allMatch(run -> run.span().to() - run.span().from() <= all.watermark() / 8);
        assertHolds(kept, all.runs(), trades);
      }
    }
  }

  @Test
  void aRunThatIsPutInEndsAMergeOfThoseItReplaces() {
    try (ModelledStack kept = open(1 << 20)) {
      for (long step = 0; step < 3; step++) {
        kept.stack.add(kept.run(10 * step, 10 * step + 10, more(10), List.of()), 0);
      }
      try (RunStack.Merge due = kept.stack.beginMerge(10_000, 30)) {
        kept.stack.put(kept.run(15, 20, trades.subList(15, 20), List.of()), 10_000);
        due.run(kept.merge);
      }
      assertThat(spans(kept)).containsExactly("15-20", "20-30");
      kept.mergeDue(20_000);
    }
    try (ModelledStack kept = open(1 << 20);
        RunStack.Pinned all = kept.stack.pin(30)) {
      assertThat(kept.stack.start()).isEqualTo(15);
      assertHolds(kept, all.runs(), trades.subList(15, 30));
    }
  }

  @Test
  void runsThatAreReadMuchAreMergedSooner() {
    try (ModelledStack kept = open(16 << 20)) {
      for (int step = 1; step <= 4; step++) {
        kept.stack.add(kept.run(step - 1, step, more(1000), List.of()), 0);
      }
      assertThat(kept.mergeDue(0)).isZero();
      for (int read = 0; read < 5; read++) {
        try (RunStack.Pinned all = kept.stack.pin(4)) {
          assertHolds(kept, all.runs(), trades);
        }
      }
      kept.mergeDue(0);
      assertThat(spans(kept)).containsExactly("0-1", "1-4");
    }
  }
}
