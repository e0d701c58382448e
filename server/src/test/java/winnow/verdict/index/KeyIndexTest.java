package winnow.verdict.index;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import com.google.common.reflect.Reflection;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.base.host.Disk;
import winnow.base.host.DiskClaim;
import winnow.base.host.DiskFile;
import winnow.base.host.LocalDisk;
import winnow.base.row.BytesColumn;
import winnow.base.row.KeyEncoding;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;

class KeyIndexTest {
  private static final long TABLE = 7;
  private static final long MEMORY = 32 << 10;
  private static final KeyHash HASH = new KeyHash(42);
  private static final HashRange ALL = new HashRange(0, 1L << 32);

  @TempDir Path folder;
  private final SplittableRandom random = new SplittableRandom(1);
  private final Map<String, Long> winners = new HashMap<>();
  private final List<String> sent = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(ints = {8, 16, 64})
  void onlyFullKeysDecideHoweverShortTheFingerprint(int bits) {
    try (KeyIndex index = open("a", bits)) {
      for (int piece = 0; piece < 60; piece++) {
        judgeAndCheck(index, nextKeys(200, piece % 10 == 0));
        index.tidy();
      }
      assertFindsAll(index);
      assertThat(index.keys()).isEqualTo(winners.size());
      assertThat(index.find(TABLE + 1, BytesColumn.of(sent.getFirst()), 0)).isNull();
    }
  }

  @Test
  void keysThatArePrefixesOfEachOtherAreDifferent() {
    try (KeyIndex index = open("a", 8)) {
      for (int piece = 0; piece < 20; piece++) {
        judgeAndCheck(
            index,
            IntStream.range(0, 300)
                .mapToObj(_ -> Long.toBinaryString(random.nextInt(1, 4096)).substring(1))
                .toList());
      }
      judgeAndCheck(index, List.of("", "0", ""));
      assertFindsAll(index);
    }
  }

  /** A log of some megabytes, so that it is read through its mapping. */
  @ParameterizedTest
  @ValueSource(strings = {"%012d", "%d-a-tail-that-follows-the-count"})
  void manyOldKeysInNoOrderFindTheirOwnWinners(String format) {
    IndexFiles files = new IndexFiles(new LocalDisk(folder), "a");
    try (KeyIndex index = KeyIndex.open(files, HASH, 64, 32 * MEMORY, 99)) {
      for (int from = 0; from < 600_000; from += 20_000) {
        judgeAndCheck(
            index, IntStream.range(from, from + 20_000).mapToObj(format::formatted).toList());
        index.tidy();
      }
      for (int piece = 0; piece < 20; piece++) {
        List<String> keys = random.ints(1000, 0, 610_000).mapToObj(format::formatted).toList();
        judgeAndCheck(index, keys);
        BytesColumn asked = BytesColumn.of(keys.toArray(String[]::new));
        assertThat(index.find(TABLE, asked, 0, keys.size()).stream().map(Winner::seq).toList())
            .isEqualTo(keys.stream().map(winners::get).toList());
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"feed%d-%09d", "%d/%d", "%02d-a-long-way-to-the-count-%05d-and-on"})
  void someFeedsResentInOrderFindTheirWinnersAmongTheOthers(String format) {
    IndexFiles files = new IndexFiles(new LocalDisk(folder), "a");
    try (KeyIndex index = KeyIndex.open(files, HASH, 64, 32 * MEMORY, 99)) {
      List<String> resent = new ArrayList<>();
      for (int count = 0; count < 1500; count += 5) {
        for (int feed = 0; feed < 30; feed++) {
          List<String> keys = new ArrayList<>();
          for (int row = count; row < count + 5; row++) {
            keys.add(format.formatted(feed, row));
          }
          judgeAndCheck(index, keys);
          if (feed == 1 || feed == 17) {
            resent.addAll(keys);
            resent.add(count % 100 == 0 ? format.formatted(feed, 9000 + count) : keys.getFirst());
          }
        }
        index.tidy();
      }
      Lists.partition(resent, 700).forEach(keys -> judgeAndCheck(index, keys));
      BytesColumn asked = BytesColumn.of(resent.toArray(String[]::new));
      assertThat(index.find(TABLE, asked, 0, resent.size()).stream().map(Winner::seq).toList())
          .isEqualTo(resent.stream().map(winners::get).toList());
    }
  }

  @Test
  void memoryStaysWithinItsBudgetWhileKeysGrowAndWhenItShrinks() {
    try (KeyIndex index = open("a", 64)) {
      for (int piece = 0; piece < 200; piece++) {
        judgeAndCheck(index, nextKeys(1000, false));
        index.tidy();
        assertThat(index.memoryBytes()).isLessThanOrEqualTo(MEMORY);
      }
      index.limitMemory(new Budget(MEMORY / 4));
      index.tidy();
      assertThat(index.memoryBytes()).isLessThanOrEqualTo(MEMORY / 4);
      judgeAndCheck(index, List.copyOf(sent.subList(0, 5000)));
    }
  }

  @Test
  void theFilterTakesItsReserveOnlyOnceTheHeapIsCrowdedAndGivesItBack() {
    try (KeyIndex index = open("a", 64)) {
      index.limitMemory(new Budget(MEMORY, MEMORY));
      while (index.keys() < MEMORY) {
        judgeAndCheck(index, nextKeys(1000, false));
        index.tidy();
        assertThat(index.memoryBytes())
            .isLessThanOrEqualTo(index.keys() < MEMORY / 3 ? MEMORY : 2 * MEMORY);
      }
      assertThat(index.memoryBytes()).isGreaterThan(MEMORY * 7 / 4);
      judgeAndCheck(index, List.copyOf(sent.subList(0, 5000)));
      index.limitMemory(new Budget(MEMORY));
      index.tidy();
      assertThat(index.memoryBytes()).isLessThanOrEqualTo(MEMORY);
      judgeAndCheck(index, List.copyOf(sent.subList(0, 5000)));
    }
  }

  @Test
  void aReplayFromBeforeTheCheckpointGivesTheSameAnswers() {
    List<KeyPiece> pieces = new ArrayList<>();
    try (KeyIndex index = open("a", 12)) {
      for (int piece = 0; piece < 30; piece++) {
        pieces.add(judgeAndCheck(index, nextKeys(300, piece == 3)));
        if (piece == 20) {
          index.checkpoint();
        }
      }
    }
    try (KeyIndex index = open("a", 12)) {
      assertThat(index.judged()).isEqualTo(21 * 300);
      pieces.forEach(piece -> check(index, piece));
      assertThat(index.keys()).isEqualTo(winners.size());
      assertFindsAll(index);
    }
  }

  @Test
  void everyKeyIsFoundAfterRestartsWithAnyNumberOfUnmergedRuns() {
    IndexFiles files = new IndexFiles(new LocalDisk(folder), "a");
    for (int start = 0; start < 10; start++) {
      try (KeyIndex index = KeyIndex.open(files, HASH, 64, 3 * MEMORY, 99)) {
        assertFindsAll(index);
        judgeAndCheck(index, nextKeys(700 * (1 + start % 8), false));
        if (start % 3 == 2) {
          index.tidy();
          judgeAndCheck(index, nextKeys(1200, false));
        }
        index.checkpoint();
      }
    }
  }

  @Test
  void anotherIndexCatchesUpFromItsWinnersInSmallSteps() {
    try (KeyIndex donor = open("a", 64);
        KeyIndex pupil = open("b", 64)) {
      for (int piece = 0; piece < 40; piece++) {
        judgeAndCheck(donor, nextKeys(500, piece % 4 == 0));
      }
      int steps = 0;
      for (; pupil.judged() < donor.judged(); steps++) {
        Stretch stretch =
            donor.winners(ALL, pupil.judged(), Long.MAX_VALUE, 8192, (_, _, _) -> false);
        for (KeyPiece piece : stretch.pieces()) {
          assertThat(piece.seq(0)).isGreaterThanOrEqualTo(pupil.judged());
          pupil.judge(piece, seq -> assertThat(seq).as("a winner lost").isNegative());
        }
        pupil.advance(stretch.endSeq());
      }
      assertThat(steps).isGreaterThan(20);
      assertFindsAll(pupil);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {8, 64})
  void anIndexThatAdoptedWinnersJudgesAsTheirSourceWould(int bits) {
    try (KeyIndex donor = open("a", bits);
        KeyIndex pupil = open("b", bits)) {
      for (int piece = 0; piece < 10; piece++) {
        judgeAndCheck(donor, nextKeys(500, piece % 4 == 0));
      }
      while (pupil.judged() < donor.judged()) {
        pupil.adopt(donor.winners(ALL, pupil.judged(), Long.MAX_VALUE, 8192, (_, _, _) -> false));
        pupil.tidy();
      }
      assertThat(pupil.keys()).isEqualTo(winners.size());
      judgeAndCheck(pupil, List.copyOf(sent));
      judgeAndCheck(pupil, nextKeys(500, false));
      assertFindsAll(pupil);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {8, 18, 64})
  void manyPiecesAtOnceFindRepeatsAmongThemselvesAndInHistory(int bits) {
    try (KeyIndex index = open("a", bits)) {
      for (int batch = 0; batch < 3; batch++) {
        List<KeyPiece> pieces = new ArrayList<>();
        for (int piece = 0; piece < 12; piece++) {
          pieces.add(send(nextKeys(1000, piece == 5)));
        }
        List<Long> losers = new ArrayList<>();
        assertThat(index.judge(pieces, losers::add)).isEmpty();
        assertThat(losers).isEqualTo(pieces.stream().flatMap(this::losersOf).toList());
        index.tidy();
      }
      List<String> asked = new ArrayList<>(sent);
      asked.add("never sent");
      List<Winner> found =
          index.find(TABLE, BytesColumn.of(asked.toArray(String[]::new)), 0, asked.size());
      assertThat(found.stream().map(winner -> winner == null ? null : winner.seq()).toList())
          .isEqualTo(asked.stream().map(winners::get).toList());
    }
  }

  @Test
  void judgingLookupsAndUpkeepRunAtOnce() {
    try (KeyIndex index = open("a", 64)) {
      judgeAndCheck(index, List.of("first"));
      AtomicBoolean done = new AtomicBoolean();
      Runnable upkeep =
          () -> {
            while (!done.get()) {
              index.tidy();
              index.checkpoint();
            }
          };
      Runnable lookups =
          () -> {
            while (!done.get()) {
              assertThat(index.find(TABLE, BytesColumn.of("first"), 0).seq()).isZero();
            }
          };
      var others =
          CompletableFuture.allOf(
              CompletableFuture.runAsync(upkeep, Thread.ofPlatform()::start),
              CompletableFuture.runAsync(lookups, Thread.ofPlatform()::start));
      try {
        for (int piece = 0; piece < 60; piece++) {
          judgeAndCheck(index, nextKeys(500, false));
        }
      } finally {
        done.set(true);
        others.join();
      }
      assertFindsAll(index);
    }
  }

  @Test
  void aFlippedBitCutOrLossInAnyFileIsRefusedOrHarmless() {
    try (KeyIndex index = open("a", 64)) {
      for (int piece = 0; piece < 4; piece++) {
        judgeAndCheck(index, nextKeys(300, piece == 1));
        index.tidy();
      }
      index.checkpoint();
    }
    Disk disk = new LocalDisk(folder);
    List<String> names = disk.list("keys").stream().map(name -> "keys/" + name).toList();
    assertThat(names).hasSizeGreaterThan(2);
    for (String name : names) {
      byte[] whole = disk.readAll(name);
      int refused = 0;
      for (int trial = 0; trial < 25; trial++) {
        byte[] flipped = whole.clone();
        flipped[random.nextInt(whole.length)] ^= (byte) (1 << random.nextInt(8));
        write(disk, name, flipped, whole.length);
        boolean needed = isRefused(this::assertFindsAll);
        if (needed) {
          assertThat(isRefused(KeyIndex::scrub)).as("the scrubber finds it too").isTrue();
        }
        refused += needed ? 1 : 0;
      }
      assertThat(refused).as(name).isGreaterThan(15);
      write(disk, name, whole, whole.length - 1);
      assertThat(isRefused(this::assertFindsAll)).isTrue();
      if (!name.endsWith(".manifest")) {
        disk.delete(name);
        assertThat(isRefused(this::assertFindsAll)).isTrue();
      }
      write(disk, name, whole, whole.length);
    }
    assertThat(isRefused(this::assertFindsAll)).isFalse();
  }

  /** A sieve has about a byte for each key, and a run's entries five or more. */
  @Test
  void anIndexHasReadItsSievesTwiceBeforeItJudgesWithoutAFilter() {
    try (KeyIndex index = open("a", 64)) {
      for (int piece = 0; piece < 100; piece++) {
        judgeAndCheck(index, nextKeys(1000, false));
        index.tidy();
      }
      index.checkpoint();
    }
    Disk disk = new LocalDisk(folder);
    AtomicLong bytes = new AtomicLong();
    Disk counting =
        Reflection.newProxy(
            Disk.class,
            (_, method, arguments) -> {
              Object result = method.invoke(disk, arguments);
              return method.getName().equals("open") && arguments[0].toString().endsWith(".run")
                  ? countingReads((DiskFile) result, bytes)
                  : result;
            });
    try (KeyIndex index = KeyIndex.open(new IndexFiles(counting, "a"), HASH, 64, MEMORY, 99)) {
      assertThat(bytes.get()).isBetween(index.keys(), 3 * index.keys());
    }
  }

  private static DiskFile countingReads(DiskFile file, AtomicLong bytes) {
    return Reflection.newProxy(
        DiskFile.class,
        (_, method, arguments) -> {
          if (method.getName().equals("read") && arguments.length == 4) {
            bytes.addAndGet((int) arguments[3]);
          }
          return method.invoke(file, arguments);
        });
  }

  @Test
  void filesMadeForOtherFingerprintsAreRefused() {
    try (KeyIndex index = open("a", 8)) {
      index.checkpoint();
    }
    assertThatThrownBy(() -> open("a", 9)).hasMessageContaining("another hash");
  }

  private boolean isRefused(Consumer<KeyIndex> use) {
    try (KeyIndex index = open("a", 64)) {
      use.accept(index);
      return false;
    } catch (WinnowException refusal) {
      assertThat(refusal.state()).isEqualTo(SqlState.DATA_CORRUPTED);
      return true;
    }
  }

  private static void write(Disk disk, String name, byte[] bytes, int length) {
    try (DiskFile file = disk.create(name, DiskClaim.UNLIMITED)) {
      file.write(0, bytes, 0, length);
    }
  }

  private KeyIndex open(String stem, int bits) {
    return KeyIndex.open(new IndexFiles(new LocalDisk(folder), stem), HASH, bits, MEMORY, 99);
  }

  /** New keys, single resends and stretches of a replay. */
  private List<String> nextKeys(int count, boolean someLong) {
    List<String> keys = new ArrayList<>();
    while (keys.size() < count) {
      int dice = random.nextInt(100);
      if (dice < 10 && !sent.isEmpty()) {
        int from = random.nextInt(sent.size());
        keys.addAll(sent.subList(from, Math.min(sent.size(), from + (dice == 0 ? 20 : 1))));
      } else {
        String key = "XLON-" + random.nextLong(1L << 40);
        int padding = KeyEncoding.MAX_KEY_BYTES - key.length();
        keys.add(someLong && dice > 94 ? key + "x".repeat(padding >> (dice - 95)) : key);
      }
    }
    return keys.subList(0, count);
  }

  private KeyPiece judgeAndCheck(KeyIndex index, List<String> keys) {
    KeyPiece piece = send(keys);
    check(index, piece);
    return piece;
  }

  private KeyPiece send(List<String> keys) {
    int[] offsets = IntStream.range(0, keys.size()).toArray();
    KeyPiece piece =
        new KeyPiece(
            TABLE,
            100L + sent.size(),
            sent.size(),
            offsets,
            BytesColumn.of(keys.toArray(String[]::new)));
    for (String key : keys) {
      winners.putIfAbsent(key, (long) sent.size());
      sent.add(key);
    }
    return piece;
  }

  private void check(KeyIndex index, KeyPiece piece) {
    List<Long> losers = new ArrayList<>();
    index.judge(piece, losers::add);
    assertThat(losers).isEqualTo(losersOf(piece).toList());
  }

  private Stream<Long> losersOf(KeyPiece piece) {
    return IntStream.range(0, piece.rows())
        .filter(row -> winners.get(new String(piece.keys().copy(row), UTF_8)) < piece.seq(row))
        .mapToObj(piece::seq);
  }

  private void assertFindsAll(KeyIndex index) {
    winners.forEach(
        (key, seq) -> {
          Winner winner = index.find(TABLE, BytesColumn.of(key), 0);
          assertThat(winner)
              .isEqualTo(new Winner(seq, 100 + seq - winner.offset(), winner.offset()));
        });
  }
}
