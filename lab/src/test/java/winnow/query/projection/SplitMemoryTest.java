package winnow.query.projection;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import winnow.base.host.Host;
import winnow.base.host.Settings;
import winnow.base.row.Batch;
import winnow.base.row.LongColumn;
import winnow.query.exec.Workspace;
import winnow.query.exec.vector.Vectors;
import winnow.query.projection.SplitMemory.Interval;
import winnow.sim.World;

/** Each number is a group of its own, in the slice of its remainder. */
class SplitMemoryTest {
  private static final int SLICES = 8;
  private static final int STRETCH = 8000;
  private static final int STRETCHES_HELD = 4;

  private final World world = new World(1, Settings.DEFAULTS, (_, _) -> {});
  private final Host host = world.addNodes(1).getFirst().host();
  private final SplitMemory memory =
      new SplitMemory(
          host,
          host.loop("keep"),
          new Workspace(host),
          STRETCHES_HELD
              * SLICES
              * Vectors.heapBytes(Batch.of(LongColumn.of(part(0, 0, STRETCH)))));
  private final List<Interval> read = new ArrayList<>();

  @Test
  void onlyWhatNoKnownIntervalCoversIsRead() {
    ask(0, 100, 200);
    ask(0, 200, 300);
    ask(1, 0, 400);
    ask(2, 0, 250);
    assertThat(read)
        .containsExactly(
            new Interval(100, 200),
            new Interval(200, 300),
            new Interval(0, 100),
            new Interval(300, 400),
            new Interval(200, 250));
  }

  @Test
  void aLateSliceIsRememberedForLongerThanAllFit() {
    int stretches = 5 * STRETCHES_HELD;
    askAllButTheFirstFor(stretches);
    ask(0, 0, stretches * STRETCH);
    assertThat(read).hasSize(stretches);
  }

  @Test
  void whatFoundNoRoomIsRefusedAndNotReadAgain() {
    int stretches = 2 * SLICES * STRETCHES_HELD;
    askAllButTheFirstFor(stretches);
    assertThatThrownBy(() -> ask(0, 0, STRETCH)).hasMessageContaining("forgotten");
    ask(0, (stretches - STRETCHES_HELD) * STRETCH, stretches * STRETCH);
    assertThat(read).hasSize(stretches);
  }

  @Test
  void allIsForgottenAfterAMinute() {
    ask(0, 0, 100);
    world.runFor(61_000);
    assertThatThrownBy(() -> ask(1, 0, 100)).hasMessageContaining("forgotten");
    ask(1, 100, 200);
  }

  private void askAllButTheFirstFor(int stretches) {
    for (int stretch = 0; stretch < stretches; stretch++) {
      for (int slice = 1; slice < SLICES; slice++) {
        ask(slice, stretch * STRETCH, (stretch + 1) * STRETCH);
      }
    }
  }

  private void ask(int slice, int from, int to) {
    List<CompletableFuture<Batch>> parts =
        memory.partsOf(this, slice, SLICES, from, to, (interval, _) -> groupsOf(interval));
    world.runUntil(() -> parts.stream().allMatch(CompletableFuture::isDone), 1000);
    assertThat(
            parts.stream()
                .flatMapToLong(part -> Arrays.stream(Vectors.longs(part.join().column(0))))
                .toArray())
        .isEqualTo(part(slice, from, to));
  }

  private CompletableFuture<List<Batch>> groupsOf(Interval interval) {
    read.add(interval);
    return CompletableFuture.completedFuture(
        IntStream.range(0, SLICES)
            .mapToObj(slice -> Batch.of(LongColumn.of(part(slice, interval.from(), interval.to()))))
            .toList());
  }

  private static long[] part(int slice, long from, long to) {
    return LongStream.range(from, to).filter(number -> number % SLICES == slice).toArray();
  }
}
