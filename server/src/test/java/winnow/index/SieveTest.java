package winnow.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.LongPredicate;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.host.DiskFile;
import winnow.host.LocalDisk;

class SieveTest {
  private static final int KEYS = 300_000;

  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void everyKeyOfARunPassesAndFewOthersDo(boolean cold) {
    SplittableRandom random = new SplittableRandom(1);
    long[] held = random.longs(KEYS, 0, Entry.FINGERPRINTS).sorted().toArray();
    long blocks = Sieve.blocksFor(KEYS);
    try (DiskFile file = new LocalDisk(folder).create("sieve")) {
      Blocks.Writer writer = new Blocks.Writer(file::write, 7, 0, blocks);
      Sieve.add(writer, blocks, Arrays.stream(held).map(one -> Entry.of(one, 1)).toArray(), KEYS);
      writer.finish(blocks);
      Blocks.Cursor cursor = new Blocks("sieve", file, 7, 0, blocks).probe(cold, 1);
      LongPredicate passes =
          fingerprint -> {
            cursor.enter(Entry.home(fingerprint, blocks));
            return Sieve.passes(cursor, fingerprint);
          };
      assertThat(Arrays.stream(held).allMatch(passes)).isTrue();
      assertThat(random.longs(KEYS, 0, Entry.FINGERPRINTS).filter(passes).count())
          .isLessThan(KEYS / 36);
    }
  }
}
