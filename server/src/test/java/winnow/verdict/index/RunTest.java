package winnow.verdict.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.base.host.Disk;
import winnow.base.host.DiskClaim;
import winnow.base.host.LocalDisk;

class RunTest {
  private static final int FINGERPRINTS = 40;

  @TempDir Path folder;

  /** Fingerprint i has 2i entries, so the later ones span several blocks, up to the file's end. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aProbeNominatesEveryEntryOfItsFingerprintWhetherTheRunIsColdOrNot(boolean cold) {
    Memtable memtable = new Memtable(FINGERPRINTS * Memtable.MIN_BYTES);
    for (int i = 0; i < FINGERPRINTS; i++) {
      for (int page : pages(i)) {
        memtable.add(RunEntry.of(fingerprint(i), page));
      }
    }
    try (Run run =
        write(new LocalDisk(folder), "run", 7, memtable, new SlotFormat.Pages(100, 4000))) {
      Run.Probe probe = run.new Probe(cold);
      for (int i = 0; i < FINGERPRINTS; i++) {
        Nominations nominated = new Nominations();
        probe.nominate(fingerprint(i), 0, nominated);
        assertThat(IntStream.range(0, nominated.sort()).map(nominated::page).toArray())
            .isEqualTo(pages(i));
      }
    }
  }

  /** Fingerprints of 8 bits are too crowded for narrow slots. */
  @ParameterizedTest
  @CsvSource({"36, 1, 30", "36, 70000, 22", "36, 134000000, 18", "8, 70000, 15"})
  void slotsAreAsNarrowAsTheirEntriesAllowAndGiveThemAllBack(int bits, int pages, int slots) {
    SplittableRandom random = new SplittableRandom(1);
    var span = new SlotFormat.Pages(200_000, 200_000 + pages - 1);
    Memtable memtable = new Memtable(1 << 22);
    long[] entries = new long[bits == 8 ? 40_000 : 150_000];
    for (int i = 0; i < entries.length; i++) {
      long fingerprint =
          i < 2
              ? i * (RunEntry.FINGERPRINTS - 1)
              : RunEntry.fingerprintOfHash(random.nextLong(), bits);
      int page = i < 2 ? span.first() + i * (pages - 1) : span.first() + random.nextInt(pages);
      entries[i] = RunEntry.of(fingerprint, page);
      memtable.add(entries[i]);
    }
    Arrays.sort(entries);
    try (Run run = write(new LocalDisk(folder), "run", 7, memtable, span)) {
      assertThat(run.shape().slotsPerBlock()).isEqualTo(slots);
      LongStream.Builder read = LongStream.builder();
      long[] chunk = new long[Entries.CHUNK];
      for (int part = 0; part < Filter.PARTS; part++) {
        Entries some = run.entries(Filter.start(part), Filter.start(part + 1));
        for (int count; (count = some.next(chunk)) > 0; ) {
          Arrays.stream(chunk, 0, count).forEach(read);
        }
      }
      assertThat(Arrays.mismatch(read.build().toArray(), entries)).isNegative();
    }
  }

  static Run write(Disk disk, String name, long salt, Memtable memtable, SlotFormat.Pages pages) {
    var content = new RunDraft.Content(memtable::sorted, memtable.count(), memtable::sum, pages);
    try (RunDraft draft =
        new RunDraft(disk, DiskClaim.UNLIMITED, name, 0, salt, content, false, Blocks.BUFFERED)) {
      return draft.finish();
    }
  }

  private static long fingerprint(int i) {
    return RunEntry.FINGERPRINTS / FINGERPRINTS * i;
  }

  private static int[] pages(int i) {
    return IntStream.range(100 * i, 102 * i).toArray();
  }
}
