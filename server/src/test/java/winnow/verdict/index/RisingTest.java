package winnow.verdict.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.base.host.LocalDisk;
import winnow.base.row.BytesColumn;
import winnow.base.wire.Envelope;
import winnow.verdict.index.OldManifests.Shape1;

class RisingTest {
  private static final long MEMORY = 1 << 20;

  /** The memtable and the maxima take less, and a filter of 80,000 keys more. */
  private static final long WITHOUT_FILTER = MEMORY * 3 / 10;

  @TempDir Path folder;
  private final SplittableRandom random = new SplittableRandom(1);
  private final Set<String> seen = new HashSet<>();
  private final List<String> sent = new ArrayList<>();
  private final int[] counters = new int[40];

  @ParameterizedTest
  @ValueSource(ints = {0, 3, 93})
  void aKeyThatWasSeenNeverRisesAtAnyDepth(int commonBytes) {
    PrefixMaxima maxima = new PrefixMaxima();
    int risen = 0;
    for (int batch = 0; batch < 300; batch++) {
      Supplier<String> any =
          () ->
              "é".repeat(commonBytes / 2)
                  + Integer.toString(random.nextInt(1 << random.nextInt(14)), 3);
      Stream<String> made = Stream.generate(any).limit(20);
      String[] keys = (batch % 2 == 0 ? made.sorted() : made).toArray(String[]::new);
      BytesColumn column = BytesColumn.of(keys);
      boolean[] rose = new boolean[keys.length];
      KeyRows rows = KeyRows.withRoomFor(keys.length, column.data().length);
      new KeyPiece(1, 1, 0, new int[keys.length], column).unpack(rows, 0);
      maxima.raise(
          column.data(),
          column.offsets(),
          batch % 3 == 0 ? null : rows.shared(),
          0,
          keys.length,
          rose);
      for (int row = 0; row < keys.length; row++) {
        assertThat(seen.add(keys[row]) || !rose[row]).as(keys[row]).isTrue();
        risen += rose[row] ? 1 : 0;
      }
      if (batch % 40 == 39) {
        maxima.halve();
        maxima = new PrefixMaxima(maxima.store());
      }
    }
    assertThat(risen).isGreaterThan(20);
  }

  @Test
  void anyFlippedBitOfAMaximumFailsEveryUse() {
    BytesColumn keys = BytesColumn.of("a17", "b42");
    for (int bit = 0; bit < 6 * Byte.SIZE; bit++) {
      PrefixMaxima maxima = new PrefixMaxima();
      boolean[] rose = new boolean[2];
      maxima.raise(keys.data(), keys.offsets(), null, 0, 2, rose);
      maxima.store().maxima().get(bit / 24)[bit / 8 % 3] ^= (byte) (1 << bit % 8);

      assertThatThrownBy(() -> maxima.compare(keys.data(), keys.offsets(), null, 0, 2, rose))
          .hasMessageContaining("damaged");
      assertThatThrownBy(() -> maxima.raise(keys.data(), keys.offsets(), null, 0, 2, rose))
          .hasMessageContaining("damaged");
      maxima.halve();
      assertThatThrownBy(maxima::store).hasMessageContaining("damaged");
    }
  }

  @Test
  void theFilterGoesWhileKeysRiseAndComesBackWhenTheyDoNot() {
    try (KeyIndex index = open("a")) {
      feed(index, 1, 80, this::risingKey);
      assertThat(index.memoryBytes()).isLessThan(WITHOUT_FILTER);
      index.checkpoint();
    }
    try (KeyIndex index = open("a")) {
      feed(index, 1, 10, this::oldKey);
      feed(index, 1, 2, this::risingKey);
      assertThat(index.memoryBytes()).isLessThan(WITHOUT_FILTER);
      feed(index, 1, 3, () -> random.nextBoolean() ? risingKey() : oldKey() + random.nextInt());
      assertThat(index.memoryBytes()).isBetween(WITHOUT_FILTER, MEMORY);
      feed(index, 1, 10, this::oldKey);
    }
  }

  @Test
  void aCounterThatIsLongEnoughToBePackedStillRises() {
    long[] micros = {1_800_000_000_000_000L};
    try (KeyIndex index = open("a")) {
      feed(index, 1, 80, () -> "id-" + (micros[0] += random.nextInt(1, 50_000_000)));
      feed(index, 1, 5, this::oldKey);
      assertThat(index.memoryBytes()).isLessThan(WITHOUT_FILTER);
    }
  }

  @Test
  void aCopyThatAdoptedWinnersKnowsTheirMaxima() {
    try (KeyIndex donor = open("a");
        KeyIndex pupil = open("b")) {
      feed(donor, 1, 80, this::risingKey);
      pupil.adopt(
          donor.winners(
              new HashRange(0, 1L << 32), 0, Long.MAX_VALUE, Long.MAX_VALUE, (_, _, _) -> false));
      feed(pupil, 1, 10, this::oldKey);
      assertThat(pupil.memoryBytes()).isLessThan(WITHOUT_FILTER);
    }
  }

  @Test
  void aTableThatWasGivenUpGetsNoMaximaAgain() {
    try (KeyIndex index = open("a")) {
      feed(index, 1, 30, () -> "r" + random.nextLong());
      index.checkpoint();
      assertThat(manifest().rising().byTable()).isEmpty();
      feed(index, 1, 1, this::oldKey);
      index.checkpoint();
    }
    try (KeyIndex index = open("a")) {
      feed(index, 1, 5, this::oldKey);
    }
  }

  @Test
  void aTableThatAnOlderReleaseIndexedIsSearchedAndANewOneIsNot() {
    try (KeyIndex index = open("a")) {
      feed(index, 1, 5, this::risingKey);
      index.checkpoint();
    }
    record Version2(
        long hashSeed,
        int fingerprintBits,
        long salt,
        long judged,
        int endPage,
        int indexedPage,
        List<StoredRun> runs,
        Map<Long, Long> keysByTable) {}
    Manifest now = manifest();
    var old =
        new Version2(
            now.hashSeed(),
            now.fingerprintBits(),
            now.salt(),
            now.judged(),
            now.endPage(),
            now.indexedPage(),
            now.runs().stream().map(RisingTest::asStoredEarlier).toList(),
            now.keysByTable());
    new LocalDisk(folder)
        .replace("keys/a.manifest", new Envelope<>("key-index", 2, Version2.class).seal(old));
    try (KeyIndex index = open("a")) {
      feed(index, 1, 5, this::oldKey);
      feed(index, 2, 1, this::risingKey);
      index.checkpoint();
    }
    assertThat(manifest().rising().byTable()).containsOnlyKeys(2L);
  }

  @Test
  void theMaximaOfManyTablesKeepToTheBudget() {
    try (KeyIndex index = open("a")) {
      for (int pass = 0; pass < 2; pass++) {
        for (int table = 0; table < 1000; table++) {
          judge(index, table, List.of("a-first-key", "b-second-key", "c" + pass));
        }
      }
      index.checkpoint();
      long bytes =
          manifest().rising().byTable().values().stream()
              .mapToLong(stored -> new PrefixMaxima(stored).bytes())
              .sum();
      assertThat(bytes).isBetween(1L, new Budget(MEMORY).maximaBytes());
    }
  }

  private String risingKey() {
    if (!sent.isEmpty() && random.nextInt(100) == 0) {
      return sent.get(sent.size() - 1 - random.nextInt(Math.min(50, sent.size())));
    }
    int feed = sent.size() / 30 % counters.length;
    return "feed"
        + feed
        + "-day"
        + (1 + counters[feed] / 500)
        + "-"
        + (1000 + counters[feed]++ % 500);
  }

  private String oldKey() {
    return sent.get(random.nextInt(sent.size()));
  }

  private void feed(KeyIndex index, long table, int thousands, Supplier<String> keys) {
    for (int piece = 0; piece < thousands; piece++) {
      for (int row = 0; row < 1000; row++) {
        sent.add(keys.get());
      }
      judge(index, table, sent.subList(sent.size() - 1000, sent.size()));
      index.tidy();
    }
  }

  private void judge(KeyIndex index, long table, List<String> keys) {
    long first = index.judged();
    int[] offsets = IntStream.range(0, keys.size()).toArray();
    List<Long> expected = new ArrayList<>();
    for (int row : offsets) {
      if (!seen.add(table + " " + keys.get(row))) {
        expected.add(first + row);
      }
    }
    List<Long> losers = new ArrayList<>();
    BytesColumn column = PackedKeys.of(BytesColumn.of(keys.toArray(String[]::new)));
    KeyPiece piece = new KeyPiece(table, first, first, offsets, column);
    assertThat(index.preview(first + 1, List.of(piece), losers::add)).isFalse();
    assertThat(index.preview(first, List.of(piece), losers::add)).isTrue();
    assertThat(losers).as("previewed").isEqualTo(expected);
    losers.clear();
    assertThat(index.judge(piece, losers::add)).isTrue();
    assertThat(losers).isEqualTo(expected);
  }

  private Manifest manifest() {
    return Manifest.read(new LocalDisk(folder), "keys/a.manifest");
  }

  private KeyIndex open(String stem) {
    return KeyIndex.open(
        new IndexFiles(new LocalDisk(folder), stem), new KeyHash(42), 64, MEMORY, 9);
  }

  /** A second form is written as a second case is. */
  sealed interface StoredRun {
    record First() implements StoredRun {}

    record Second(Shape1 sizes, int slotsPerBlock, SlotFormat.Pages pages) implements StoredRun {}
  }

  private static StoredRun asStoredEarlier(Run.Shape run) {
    Shape1 sizes =
        new Shape1(
            run.id(), run.salt(), run.entries(), run.homes(), run.blocks(), run.sieveBlocks());
    return new StoredRun.Second(sizes, run.slotsPerBlock(), run.pages());
  }
}
