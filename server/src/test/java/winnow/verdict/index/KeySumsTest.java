package winnow.verdict.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.base.host.DiskClaim;
import winnow.base.host.LocalDisk;
import winnow.base.row.BytesColumn;

class KeySumsTest {
  private static final long TABLE = 7;
  private static final long EXTENT = 8;
  private static final KeyHash HASH = new KeyHash(42);

  @TempDir Path folder;

  @Test
  void keysThatDifferFromTheirSumLeaveTheIndexAsItWas() {
    KeyPiece right = piece("a", "b");
    int[] offsets = right.offsets();
    BytesColumn keys = right.keys();
    int sum = right.sum();
    try (KeyIndex index = open()) {
      for (KeyPiece wrong :
          List.of(
              new KeyPiece(TABLE, EXTENT, 0, offsets, BytesColumn.of("a", "c"), sum),
              new KeyPiece(TABLE, EXTENT, 0, offsets, BytesColumn.of("b", "a"), sum),
              new KeyPiece(TABLE, EXTENT, 0, new int[] {0, 2}, keys, sum),
              new KeyPiece(TABLE, EXTENT, 1, offsets, keys, sum),
              new KeyPiece(TABLE, EXTENT + 1, 0, offsets, keys, sum),
              new KeyPiece(TABLE + 1, EXTENT, 0, offsets, keys, sum))) {
        assertThatThrownBy(() -> index.judge(wrong, _ -> {})).isInstanceOf(KeySums.Mismatch.class);
        assertThatThrownBy(() -> index.adopt(new Stretch(List.of(wrong), 9)))
            .isInstanceOf(KeySums.Mismatch.class);
      }
      assertThat(index.judged()).isZero();

      assertThat(index.judge(right, _ -> {})).isTrue();
      assertThat(index.keys()).isEqualTo(2);
    }
  }

  @Test
  void aKeyThatIsSpoiledWhileItIsJudgedStopsTheIndex() {
    Watched piece = new Watched(piece("a", "a", "b"), new KeyRows[1]);
    try (KeyIndex index = open()) {
      assertThatThrownBy(
              () -> index.judge(List.of(piece), _ -> piece.unpacked[0].keys().data()[2]++))
          .hasMessageContaining("damaged in this node's memory");
      assertThat(index.judged()).isZero();
      assertThat(index.failure()).isNotNull();
    }
  }

  @Test
  void theVerdictsAreKnownOnceBeforeTheWinnersAreEntered() {
    List<String> events = new ArrayList<>();
    try (KeyIndex index = open()) {
      index.judge(
          List.of(piece("a", "b", "a")),
          seq -> events.add(seq + " loses"),
          () -> events.add("decided at " + index.keys() + " keys"));
      assertThat(events).containsExactly("2 loses", "decided at 0 keys");
      assertThat(index.keys()).isEqualTo(2);
    }
  }

  @Test
  void rowsThatContradictTheIndexAreNeverDecided() {
    try (KeyIndex index = open()) {
      index.judge(piece("a", "b"), _ -> {});
      boolean[] decided = {false};
      assertThat(index.judge(List.of(piece("a", "c")), _ -> {}, () -> decided[0] = true))
          .containsExactly(TABLE);
      assertThat(decided[0]).isFalse();
    }
  }

  @Test
  void anEntryThatIsSpoiledOnItsWayIntoARunIsNoticed() {
    Memtable memtable = new Memtable(Memtable.MIN_BYTES);
    memtable.add(RunEntry.of(1000, KeyLog.FIRST_PAGE));
    Supplier<Entries> spoiled =
        () -> {
          Entries sorted = memtable.sorted();
          return into -> {
            int count = sorted.next(into);
            into[0] = RunEntry.of(1001, KeyLog.FIRST_PAGE);
            return count;
          };
        };
    var pages = new SlotFormat.Pages(KeyLog.FIRST_PAGE, KeyLog.FIRST_PAGE);
    var content = new RunDraft.Content(spoiled, 1, memtable::sum, pages);
    try (RunDraft draft =
        new RunDraft(
            new LocalDisk(folder),
            DiskClaim.UNLIMITED,
            "run",
            0,
            1,
            content,
            false,
            Blocks.BUFFERED)) {
      assertThatThrownBy(draft::finish).hasMessageContaining("damaged in this node's memory");
    }
  }

  @Test
  void aKeyThatIsSpoiledAsItIsCopiedForASiblingIsNotGiven() {
    HashRange all = new HashRange(0, 1L << Integer.SIZE);
    try (KeyIndex index = open()) {
      index.judge(piece("a"), _ -> {});
      int[] flip = {1};
      KeyTest spoiling =
          (_, key, _) -> {
            key[0] ^= (byte) flip[0];
            flip[0] = 0;
            return false;
          };

      // The sum was taken first, so it is the sibling that refuses the key.
      Stretch given = index.winners(all, 0, 1, 1 << 20, spoiling);

      try (KeyIndex sibling = open("sibling")) {
        assertThatThrownBy(() -> sibling.adopt(given)).isInstanceOf(KeySums.Mismatch.class);
        sibling.adopt(index.winners(all, 0, 1, 1 << 20, spoiling));
        assertThat(sibling.find(TABLE, BytesColumn.of("a"), 0)).isNotNull();
      }
    }
  }

  private KeyIndex open() {
    return open("range");
  }

  private KeyIndex open(String stem) {
    return KeyIndex.open(new IndexFiles(new LocalDisk(folder), stem), HASH, 64, 32 << 10, 1);
  }

  private static KeyPiece piece(String... texts) {
    BytesColumn keys = BytesColumn.of(texts);
    int[] offsets = new int[texts.length];
    Arrays.setAll(offsets, row -> row);
    int terms = Arrays.stream(KeySums.tags(HASH, TABLE, keys, 0)).mapToInt(KeySums::term).sum();
    int sum = terms + texts.length * KeySums.origin(EXTENT, 0);
    return new KeyPiece(TABLE, EXTENT, 0, offsets, keys, sum);
  }

  /** A piece that notes where it was unpacked. */
  private record Watched(KeyPiece piece, KeyRows[] unpacked) implements HeldKeys {
    @Override
    public long table() {
      return piece.table();
    }

    @Override
    public long extent() {
      return piece.extent();
    }

    @Override
    public long seqBase() {
      return piece.seqBase();
    }

    @Override
    public long position() {
      return piece.position();
    }

    @Override
    public int rows() {
      return piece.rows();
    }

    @Override
    public int sum() {
      return piece.sum();
    }

    @Override
    public int keyBytes() {
      return piece.keyBytes();
    }

    @Override
    public long sizeBytes() {
      return piece.sizeBytes();
    }

    @Override
    public void unpack(KeyRows into, int firstRow) {
      unpacked[0] = into;
      piece.unpack(into, firstRow);
    }
  }
}
