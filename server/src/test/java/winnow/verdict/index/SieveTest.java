package winnow.verdict.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.base.host.Disk;
import winnow.base.host.DiskClaim;
import winnow.base.host.DiskFile;
import winnow.base.host.LocalDisk;
import winnow.base.row.BytesColumn;

class SieveTest {
  private static final int KEYS = 300_000;
  private static final int FEW_KEYS = 600;

  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void everyKeyOfARunPassesAndFewOthersDo(boolean cold) {
    SplittableRandom random = new SplittableRandom(1);
    long[] held = random.longs(KEYS, 0, RunEntry.FINGERPRINTS).sorted().toArray();
    long blocks = RunSieve.blocksFor(KEYS);
    try (DiskFile file = new LocalDisk(folder).create("sieve", DiskClaim.UNLIMITED)) {
      Blocks.Writer writer = new Blocks.Writer(file::write, 7, 0, blocks, Blocks.BUFFERED);
      RunSieve.add(
          writer, blocks, Arrays.stream(held).map(one -> RunEntry.of(one, 1)).toArray(), KEYS);
      writer.finish(blocks);
      Blocks.Cursor cursor = new Blocks("sieve", file, 7, 0, blocks).probe(cold, 1);
      LongPredicate passes =
          fingerprint -> {
            cursor.enter(RunEntry.home(fingerprint, blocks));
            return RunSieve.passes(cursor, fingerprint);
          };
      assertThat(Arrays.stream(held).allMatch(passes)).isTrue();
      assertThat(random.longs(KEYS, 0, RunEntry.FINGERPRINTS).filter(passes).count())
          .isLessThan(KEYS / 36);
    }
  }

  /** Each of these would hide keys, and so let their duplicates win, if it went unnoticed. */
  enum Harm {
    BIT_CLEARED,
    ZEROED,
    FROM_THE_NEXT_BLOCK,
    FROM_ANOTHER_RUN
  }

  @ParameterizedTest
  @EnumSource
  void aDamagedBlockIsRefusedBySearchesAndByTheScrubber(Harm harm) {
    Disk disk = new LocalDisk(folder);
    BytesColumn keys = keys("held");
    Wanted wanted = new Wanted(FEW_KEYS, RunEntry.FINGERPRINT_BITS);
    Run.Shape shape = write(disk, "run", 7, keys, wanted);
    write(disk, "other", 8, keys("other"), new Wanted(FEW_KEYS, RunEntry.FINGERPRINT_BITS));
    byte[] whole = disk.readAll("run");
    int[] all = IntStream.range(0, FEW_KEYS).toArray();
    assertThat(shape.sieveBlocks()).isGreaterThan(2);
    for (int at = 0; at < shape.sieveBlocks() * Blocks.BYTES; at += Blocks.BYTES) {
      byte[] bytes = whole.clone();
      switch (harm) {
        case BIT_CLEARED -> {
          int set =
              IntStream.range(at, whole.length).filter(i -> whole[i] != 0).min().orElseThrow();
          bytes[set] &= (byte) (bytes[set] - 1);
        }
        case ZEROED -> Arrays.fill(bytes, at, at + Blocks.BYTES, (byte) 0);
        case FROM_THE_NEXT_BLOCK ->
            System.arraycopy(whole, at + Blocks.BYTES, bytes, at, Blocks.BYTES);
        case FROM_ANOTHER_RUN ->
            System.arraycopy(disk.readAll("other"), at, bytes, at, Blocks.BYTES);
      }
      disk.replace("run", bytes);
      try (Run run = Run.open(disk, "run", shape)) {
        assertThatThrownBy(() -> run.nominate(wanted, all, all.length, new Nominations()))
            .hasMessageContaining("fails its checksum");
        assertThatThrownBy(() -> run.verify(0, RunEntry.FINGERPRINTS))
            .hasMessageContaining("fails its checksum");
      }
    }
  }

  private static BytesColumn keys(String stem) {
    return BytesColumn.of(
        IntStream.range(0, FEW_KEYS).mapToObj(i -> stem + i).toArray(String[]::new));
  }

  private static Run.Shape write(Disk disk, String name, long salt, BytesColumn keys, Wanted into) {
    Memtable memtable = new Memtable(16 * Memtable.MIN_BYTES);
    for (int row = 0; row < FEW_KEYS; row++) {
      int key = into.add(new KeyHash(42).of(1, keys, row), 1, keys, row);
      memtable.add(RunEntry.of(into.fingerprint(key), KeyLog.FIRST_PAGE));
    }
    try (Run run = RunTest.write(disk, name, salt, memtable, new SlotFormat.Pages(1, 1))) {
      return run.shape();
    }
  }
}
