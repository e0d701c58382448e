package winnow.verdict.index;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Strings;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.base.row.BytesColumn;
import winnow.base.wire.Codec;

class KeyPackTest {
  private static final int FIRST_OFFSET = 3_000_000;

  @ParameterizedTest
  @ValueSource(ints = {3, 12, 50, 8192})
  void everySectionGivesBackItsOwnKeys(int longest) {
    SplittableRandom random = new SplittableRandom(longest);
    for (int trial = 0; trial < 50; trial++) {
      String[] keys = new String[random.nextInt(1, 200)];
      for (int row = 0; row < keys.length; row++) {
        String before = row == 0 ? "" : keys[random.nextInt(row)];
        StringBuilder key = new StringBuilder(before).append("ab".repeat(random.nextInt(longest)));
        key.setLength(random.nextInt(Math.min(longest, key.length()) + 1));
        if (!key.isEmpty() && random.nextBoolean()) {
          key.setCharAt(random.nextInt(key.length()), 'c');
        }
        keys[row] = key.toString();
      }
      int labels = random.nextInt(1, 30);
      List<Integer> seen = new ArrayList<>();
      KeyPack.open(
          pack(keys, labels),
          null,
          7,
          8,
          9,
          (section, label) -> {
            int rows = section.rows();
            KeyRows got = KeyRows.withRoomFor(rows, section.keyBytes());
            section.unpack(got, 0);
            assertThat(section.position()).isEqualTo(9 + FIRST_OFFSET);
            for (int i = 0; i < rows; i++) {
              int row = got.offsets()[i] - FIRST_OFFSET;
              assertThat(row % labels).isEqualTo(label);
              assertThat(got.keys().string(i)).isEqualTo(keys[row]);
              if (i > 0) {
                assertThat((int) got.shared()[i])
                    .isEqualTo(Strings.commonPrefix(keys[row], keys[row - labels]).length());
              }
              seen.add(row);
            }
          });
      assertThat(seen).doesNotHaveDuplicates().hasSize(keys.length);
    }
  }

  @Test
  void keysThatCountUpTakeAFewBytesEvenInManySections() {
    String[] keys =
        IntStream.range(0, 5000).mapToObj("XLON-20260105-%010d"::formatted).toArray(String[]::new);
    assertThat(pack(keys, 60).length).isLessThan(5 * keys.length);
    assertThat(pack(keys, 600).length).isLessThan(8 * keys.length);
  }

  @Test
  void aPieceCrossesALinkWhole() {
    KeyPiece sent =
        new KeyPiece(7, 8, -9, new int[] {9, 10, 70_000}, BytesColumn.of("ab", "", "a"));
    KeyPiece got = Codec.decode(KeyPiece.class, Codec.encode(KeyPiece.class, sent));
    assertThat(List.of(got.table(), got.extent(), got.seqBase())).containsExactly(7L, 8L, -9L);
    assertThat(got.offsets()).isEqualTo(sent.offsets());
    assertThat(IntStream.range(0, 3).mapToObj(got.keys()::string)).containsExactly("ab", "", "a");
  }

  private static byte[] pack(String[] keys, int labels) {
    int[] offsets = IntStream.range(FIRST_OFFSET, FIRST_OFFSET + keys.length).toArray();
    KeyPack.Writer writer = new KeyPack.Writer(BytesColumn.of(keys), offsets);
    for (int label = 0; label < labels; label++) {
      int[] rows =
          IntStream.iterate(label, row -> row < keys.length, row -> row + labels).toArray();
      writer.add(label, rows, 0, rows.length);
    }
    return writer.finish();
  }
}
