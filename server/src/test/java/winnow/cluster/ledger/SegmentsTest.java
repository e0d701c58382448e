package winnow.cluster.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import winnow.base.wire.Codec;
import winnow.cluster.ledger.catalog.TimeSpan;

class SegmentsTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void theIndexesAgreeWithAPlainMapThroughAdditionsMovesAndASnapshot() {
    Extents extents = Extents.EMPTY;
    TreeMap<Long, Frozen> expected = new TreeMap<>();
    for (int step = 0; step < 40; step++) {
      Segments before = extents.frozenOf(1);
      TreeMap<Long, Frozen> earlier = new TreeMap<>(expected);
      for (int i = 0; i < 300; i++) {
        Frozen segment = segment(step * 400L + random.nextInt(2_000));
        expected.put(segment.id(), segment);
        extents = extents.with(1, segment).with(2, segment);
      }
      if (step % 10 == 9) {
        extents = Codec.decode(Extents.class, Codec.encode(Extents.class, extents));
      }
      Segments segments = extents.frozenOf(1);
      assertThat(List.copyOf(segments.values())).isEqualTo(List.copyOf(expected.values()));
      assertThat(segments.get(-1L)).isNull();

      List<Frozen> changed = new ArrayList<>();
      segments.forEachChangedSince(before, changed::add);
      assertThat(changed)
          .isEqualTo(
              expected.values().stream().filter(s -> !s.equals(earlier.get(s.id()))).toList());

      long from = random.nextLong(segments.endSeq());
      assertThat(segments.overlapping(from, from + 50))
          .isEqualTo(
              expected.values().stream()
                  .filter(s -> s.firstSeq() < from + 50 && s.endSeq() > from)
                  .toList());
      long day = from / 10;
      Predicate<TimeSpan> onDay =
          span ->
              span.column() < 0
                  || span.ranges().stream()
                      .anyMatch(range -> range.least() <= day && day <= range.greatest());
      assertThat(segments.overlapping(0, Long.MAX_VALUE, onDay))
          .isEqualTo(expected.values().stream().filter(s -> onDay.test(s.times())).toList());
    }

    assertThat(extents.frozenOf(1).sums()).isEqualTo(sums(expected.values().stream()));
    assertThat(extents.drop(2, 0).holderSets())
        .hasSize(7)
        .allMatch(
            set ->
                sums(expected.values().stream().filter(s -> s.holders().equals(set.holders())))
                    .equals(set.sums()));
    assertThat(extents.drop(2, 0).drop(1, 0)).isEqualTo(Extents.EMPTY);
  }

  @Test
  void aVolumesListKeepsTheTimes() {
    List<Frozen> segments = LongStream.range(0, 5_000).mapToObj(this::segment).toList();
    SegmentList list = SegmentList.of(segments, Collections.nCopies(segments.size(), 1L));

    assertThat(IntStream.range(0, list.size()).mapToObj(list::times))
        .containsExactlyElementsOf(segments.stream().map(Frozen::times).toList());
  }

  private Frozen segment(long id) {
    int rows = 1 + random.nextInt(9);
    List<Integer> holders = List.of(1, 2 + random.nextInt(7));
    TimeSpan times =
        switch (random.nextInt(500)) {
          case 0 -> TimeSpan.UNKNOWN;
          case 1 -> new TimeSpan(2, Long.MAX_VALUE, Long.MIN_VALUE);
          case 2 -> new TimeSpan(2, Long.MIN_VALUE, Long.MAX_VALUE);
          default -> {
            long late = id - random.nextInt(id % 2 == 0 ? 50 : 50_000);
            yield TimeSpan.around(
                2, Stream.of(new TimeSpan.Range(late - 9, late), new TimeSpan.Range(id - 20, id)));
          }
        };
    return new Frozen(
        id,
        holders,
        rows,
        rows / 3,
        10 * id,
        10 * id + 1 + random.nextInt(900),
        random.nextLong(),
        times);
  }

  private static Segments.Sums sums(Stream<Frozen> segments) {
    return segments.map(Segments.Sums::of).reduce(Segments.Sums.ZERO, Segments.Sums::plus);
  }
}
