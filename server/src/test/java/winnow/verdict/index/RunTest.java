package winnow.verdict.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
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
        Run.write(new LocalDisk(folder), "run", 0, 7, memtable.sorted(), memtable.count(), false)) {
      Run.Probe probe = run.new Probe(cold);
      for (int i = 0; i < FINGERPRINTS; i++) {
        Nominations nominated = new Nominations();
        probe.nominate(fingerprint(i), 0, nominated);
        assertThat(IntStream.range(0, nominated.sort()).map(nominated::page).toArray())
            .isEqualTo(pages(i));
      }
    }
  }

  private static long fingerprint(int i) {
    return RunEntry.FINGERPRINTS / FINGERPRINTS * i;
  }

  private static int[] pages(int i) {
    return IntStream.range(100 * i, 102 * i).toArray();
  }
}
