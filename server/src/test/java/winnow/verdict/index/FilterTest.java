package winnow.verdict.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import java.util.PrimitiveIterator;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import winnow.base.row.WinnowException;

class FilterTest {
  private static final int KEYS = 400_000;

  @ParameterizedTest
  @CsvSource({"15, 0.0022", "8, 0.032", "2, 0.41"})
  void everyKeyPassesAndFewOthersDo(int bitsPerKey, double limit) {
    Filter filter = new Filter();
    for (int part = 0; part < Filter.PARTS; part++) {
      filter.replace(
          part, new Filter.Part(Filter.Size.tuned(KEYS / 8L * bitsPerKey, KEYS), part % 2 == 0));
    }
    SplittableRandom random = new SplittableRandom(1);
    long[] keys = random.longs(KEYS, 0, RunEntry.FINGERPRINTS).toArray();
    filter.screen(keys, 0, KEYS, RunEntry.FINGERPRINT_BITS, new boolean[KEYS]);
    assertThat(Arrays.stream(keys).allMatch(filter::mayContain)).isTrue();
    long passed = random.longs(KEYS, 0, RunEntry.FINGERPRINTS).filter(filter::mayContain).count();
    assertThat((double) passed / KEYS).isLessThan(limit);
    filter.clear();
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "500000, 3", "525312, 7", "4000000, 7", "40000000, 8"})
  void aPartThatIsBuiltFromRunsIsAsIfItsKeysHadComeOneByOne(long bytes, int probes) {
    SplittableRandom random = new SplittableRandom(bytes);
    long from = Filter.start(5);
    long to = Filter.start(6);
    List<long[]> runs =
        Stream.concat(
                Stream.of(30_000, 0, Entries.CHUNK, 3)
                    .map(keys -> random.longs(keys, from, to).sorted().toArray()),
                Stream.of(new long[] {from, from, to - 1}))
            .toList();
    Filter.Part built = new Filter.Part(new Filter.Size(bytes, probes), false);
    Filter.Part added = new Filter.Part(new Filter.Size(bytes, probes), true);

    built.addAll(runs.stream().limit(2).map(FilterTest::entriesOf).toList());
    built.addAll(runs.stream().skip(2).map(FilterTest::entriesOf).toList());
    runs.stream().flatMapToLong(LongStream::of).forEach(added::add);

    assertThat(runs.stream().flatMapToLong(LongStream::of).allMatch(built::mayContain)).isTrue();
    assertThat(
            random
                .longs(KEYS, from, to)
                .filter(key -> built.mayContain(key) != added.mayContain(key))
                .count())
        .isZero();
    built.free();
  }

  @Test
  void entriesThatAreOutOfOrderAreDamage() {
    Filter.Part part = new Filter.Part(new Filter.Size(4_000_000, 4), true);
    assertThatThrownBy(() -> part.addAll(List.of(entriesOf(Filter.start(1) - 1, 0))))
        .isInstanceOf(WinnowException.class);
  }

  private static Entries entriesOf(long... fingerprints) {
    PrimitiveIterator.OfLong rest = LongStream.of(fingerprints).iterator();
    return into -> {
      int count = 0;
      while (count < Entries.CHUNK && rest.hasNext()) {
        into[count++] = RunEntry.of(rest.nextLong(), KeyLog.FIRST_PAGE);
      }
      return count;
    };
  }

  @ParameterizedTest
  @CsvSource({"7, 4", "12, 7"})
  void aFilterThatIsBuiltAtAStartHasTheProbesForItsKeys(int bitsPerKey, int probes) {
    Budget budget = new Budget(1 << 30);
    long keys = budget.filterSize(Filter.Size.NONE, 1L << 40).bytes() * 8 / bitsPerKey;
    assertThat(budget.filterSize(Filter.Size.NONE, keys).probes()).isEqualTo(probes);
  }
}
