package winnow.verdict.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import winnow.base.host.LocalDisk;
import winnow.base.row.Batch;
import winnow.base.row.BytesColumn;
import winnow.base.row.KeyEncoding;
import winnow.base.row.LongColumn;
import winnow.base.row.WinnowException;

/** The index of a table with a version column, beside a plain model of it. */
class VersionedIndexTest {
  private static final long TABLE = 7;
  private static final HashRange ALL = new HashRange(0, 1L << 32);
  private static final long[] ODD_VERSIONS = {
    Long.MIN_VALUE, -1, 119, 120, 255, 256, 1L << 50, Long.MAX_VALUE
  };

  private record Key(String base, long version) {}

  @TempDir Path folder;
  private final SplittableRandom random = new SplittableRandom(1);
  private final List<Key> sent = new ArrayList<>();
  private final List<KeyPiece> pieces = new ArrayList<>();
  private final Map<String, TreeMap<Long, Winner>> winners = new HashMap<>();
  private final TreeSet<Long> losers = new TreeSet<>();
  private final TreeMap<Long, Winner> supersededBy = new TreeMap<>();
  private int bases;

  @ParameterizedTest
  @CsvSource({"8, %d", "64, %d", "64, XLON-%09d", "12, %032x", "64, é-%016x"})
  void versionsInAnyOrderSupersedeAsTheModelSays(int bits, String format) {
    try (KeyIndex index = open("a", bits)) {
      feed(index, format, 60);
      assertAgrees(index);
      pieces.forEach(piece -> judge(index, piece));
      assertAgrees(index);
    }
  }

  @Test
  void aCopyThatCatchesUpFindsTheSameSupersessions() {
    try (KeyIndex index = open("a", 16);
        KeyIndex copy = open("b", 16)) {
      feed(index, "%d", 40);
      while (copy.judged() < index.judged()) {
        copy.adopt(index.winners(ALL, copy.judged(), Long.MAX_VALUE, 5000, (_, _, _) -> false));
      }
      assertAgrees(copy);
      assertThat(copy.supersessionDigest(100, 5000))
          .isEqualTo(index.supersessionDigest(100, 5000))
          .isNotEqualTo(index.supersessionDigest(100, 4900));
    }
  }

  @Test
  void aRestartGoesOnFromTheCheckpoint() {
    try (KeyIndex index = open("a", 16)) {
      feed(index, "%d", 20);
      index.checkpoint();
      feed(index, "%d", 60);
    }
    try (KeyIndex index = open("a", 16)) {
      pieces.subList(15, pieces.size()).forEach(piece -> judge(index, piece));
      assertAgrees(index);
    }
  }

  @Test
  void damagedSupersessionsAreNeverServed() throws IOException {
    try (KeyIndex index = open("a", 64)) {
      feed(index, "%d", 20);
      index.checkpoint();
    }
    Path file = folder.resolve("keys/a.superseded");
    byte[] bytes = Files.readAllBytes(file);
    bytes[1500] ^= 1;
    Files.write(file, bytes);
    try (KeyIndex index = open("a", 64)) {
      assertThatThrownBy(() -> assertAgrees(index))
          .isInstanceOf(WinnowException.class)
          .hasMessageContaining("checksum");
    }
    Files.delete(file);
    assertThatThrownBy(() -> open("a", 64)).hasMessageContaining("missing");
  }

  @Test
  @Timeout(60)
  void aFewKeysMayHaveVeryManyVersions() {
    try (KeyIndex index = open("a", 64)) {
      for (int piece = 0; piece < 2000; piece++) {
        int first = sent.size();
        send(
            index,
            IntStream.range(first, first + 100)
                .mapToObj(at -> new Key("k" + at % 3, at - random.nextInt(6)))
                .toList());
      }
      assertAgrees(index);
    }
  }

  @Test
  void hintsForMuchAmendedKeysAreCountedAndFollowTheBudget() {
    try (KeyIndex index = open("a", 64)) {
      index.limitMemory(new Budget(64 << 20));
      send(index, IntStream.range(0, 100).mapToObj(version -> new Key("k", version)).toList());
      long unasked = index.memoryBytes();
      assertLookUpsAgree(index, sent.size());
      assertThat(index.memoryBytes()).isGreaterThan(unasked);

      index.limitMemory(new Budget(64 << 10));
      index.tidy();
      assertThat(index.memoryBytes()).isLessThanOrEqualTo(64 << 10);
      assertLookUpsAgree(index, sent.size());
      assertThat(index.memoryBytes()).isLessThanOrEqualTo(64 << 10);
    }
  }

  private KeyIndex open(String stem, int bits) {
    return KeyIndex.open(
        new IndexFiles(new LocalDisk(folder), stem), new KeyHash(42), bits, 64 << 10, 9);
  }

  private void feed(KeyIndex index, String format, int count) {
    for (int piece = 0; piece < count; piece++) {
      send(index, IntStream.range(0, 200).mapToObj(_ -> anyKey(format)).toList());
    }
  }

  private Key anyKey(String format) {
    int base =
        switch (random.nextInt(6)) {
          case 0 -> random.nextInt(3);
          case 1 -> random.nextInt(bases + 1);
          case 2 -> Math.max(0, bases - random.nextInt(3));
          default -> ++bases;
        };
    long version =
        random.nextInt(50) == 0 && base > 0
            ? ODD_VERSIONS[random.nextInt(ODD_VERSIONS.length)]
            : random.nextInt(4) + (base < 3 ? sent.size() / 30 : 0);
    return new Key(format.formatted(base), version);
  }

  private void send(KeyIndex index, List<Key> keys) {
    int first = sent.size();
    for (Key key : keys) {
      Winner row = new Winner(sent.size(), pieces.size(), sent.size() - first, key.version);
      sent.add(key);
      TreeMap<Long, Winner> versions = winners.computeIfAbsent(key.base, _ -> new TreeMap<>());
      Map.Entry<Long, Winner> highest = versions.lastEntry();
      if (versions.putIfAbsent(key.version, row) != null) {
        losers.add(row.seq());
      } else if (highest != null) {
        supersededBy.put(row.seq(), highest.getKey() < key.version ? highest.getValue() : row);
      }
    }
    pieces.add(
        new KeyPiece(
            TABLE, pieces.size(), first, IntStream.range(0, keys.size()).toArray(), packed(keys)));
    judge(index, pieces.getLast());
  }

  private void judge(KeyIndex index, KeyPiece piece) {
    TreeSet<Long> lost = new TreeSet<>();
    assertThat(index.judge(piece, lost::add)).isTrue();
    assertThat(lost).isEqualTo(losers.subSet(piece.seq(0), piece.seq(0) + piece.rows()));
    index.tidy();
  }

  private void assertAgrees(KeyIndex index) {
    long from = random.nextInt(sent.size() / 10);
    int until = sent.size() - random.nextInt(sent.size() / 10);
    Supersessions.Builder read = new Supersessions.Builder();
    for (long at = from; at < until; ) {
      at =
          index.supersessions(new Supersessions.Selector(TABLE, new long[0], at, until), 333, read);
    }
    Supersessions found = read.build(until);
    Map<Long, Winner> expected = supersededBy.subMap(from, (long) until);
    assertThat(found.causes())
        .isEqualTo(expected.keySet().stream().mapToLong(seq -> seq).toArray());
    assertThat(found.seqs()).isEqualTo(expected.values().stream().mapToLong(Winner::seq).toArray());
    assertThat(found.extents())
        .isEqualTo(expected.values().stream().mapToLong(Winner::extent).toArray());
    assertThat(found.offsets())
        .isEqualTo(expected.values().stream().mapToInt(Winner::offset).toArray());
    assertLookUpsAgree(index, until / 2);
    assertThat(pieces).allMatch(piece -> index.confirms(piece, losers::contains));
  }

  private void assertLookUpsAgree(KeyIndex index, long endSeq) {
    List<Key> keys =
        random
            .ints(2000, 0, sent.size())
            .mapToObj(sent::get)
            .map(key -> new Key(key.base, key.version + random.nextInt(2)))
            .toList();
    BytesColumn packed = packed(keys);
    var exact = index.find(TABLE, packed, 0, keys.size());
    var latest = index.find(TABLE, packed, 0, keys.size(), Sought.LATEST, endSeq);
    var replaced = index.find(TABLE, packed, 0, keys.size(), Sought.SUPERSEDED, endSeq);
    Map<String, Winner> highest = new HashMap<>();
    winners.forEach(
        (base, versions) ->
            highest.put(
                base,
                versions.values().stream()
                    .filter(row -> row.seq() < endSeq)
                    .max(Comparator.comparingLong(Winner::version))
                    .orElse(null)));
    for (int i = 0; i < keys.size(); i++) {
      Winner winner = winners.get(keys.get(i).base).get(keys.get(i).version);
      assertThat(exact.get(i)).isEqualTo(winner);
      assertThat(replaced.get(i)).isEqualTo(winner == null ? null : supersededBy.get(winner.seq()));
      assertThat(latest.get(i)).isEqualTo(highest.get(keys.get(i).base));
    }
  }

  private static BytesColumn packed(List<Key> keys) {
    return PackedKeys.of(
        KeyEncoding.encode(
            Batch.of(
                BytesColumn.of(keys.stream().map(Key::base).toArray(String[]::new)),
                LongColumn.of(keys.stream().mapToLong(Key::version).toArray()))),
        true);
  }
}
