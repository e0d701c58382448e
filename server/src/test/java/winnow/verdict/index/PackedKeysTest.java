package winnow.verdict.index;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import winnow.base.row.BytesColumn;
import winnow.base.row.ColumnBuilder;
import winnow.base.row.Type;

class PackedKeysTest {
  private static final String HEX = "0123456789abcdeffedcba9876543210";

  @Test
  void hexadecimalEndsTakeHalfTheRoom() {
    assertThat(pack(List.of(HEX, "id-" + HEX, "XNYS-20260105-0000000001")))
        .extracting(String::length)
        .containsExactly(18, 21, 24);
  }

  @Test
  void differentKeysStayDifferentAndPackTheSameInAnyCompany() {
    Set<String> keys = new HashSet<>(List.of("", HEX.repeat(200), HEX.repeat(201)));
    for (int at = 0; at < HEX.length(); at++) {
      keys.add(HEX.substring(at));
      for (char value = 0; value < 256; value++) {
        keys.add(HEX.substring(0, at) + value + HEX.substring(at + 1));
      }
    }
    keys.addAll(pack(List.copyOf(keys)));
    List<String> ordered = List.copyOf(keys);
    List<String> packed = pack(ordered);
    assertThat(new HashSet<>(packed)).hasSameSizeAs(ordered);
    for (int i = 0; i < ordered.size(); i++) {
      assertThat(pack(List.of(ordered.get(i)))).containsExactly(packed.get(i));
    }
  }

  @Test
  void unpackingGivesAKeyBackUpToItsVersion() {
    for (String key :
        List.of("a", HEX, "id-" + HEX, HEX + "x", "\u00f9\0a", "\u00f9" + HEX, HEX.repeat(200))) {
      for (boolean versioned : new boolean[] {false, true}) {
        byte[] bytes = Arrays.copyOf(key.getBytes(ISO_8859_1), key.length() + (versioned ? 8 : 0));
        byte[] packed =
            PackedKeys.of(new BytesColumn(bytes, new int[] {0, bytes.length}, null, 1), versioned)
                .copy(0);

        assertThat(PackedKeys.unpack(packed, packed.length, new byte[bytes.length]))
            .startsWith(key.getBytes(ISO_8859_1));
      }
    }
  }

  private static List<String> pack(List<String> keys) {
    ColumnBuilder builder = new ColumnBuilder(Type.Form.BYTES, keys.size());
    keys.forEach(key -> builder.addBytes(key.getBytes(ISO_8859_1), 0, key.length()));
    BytesColumn column = PackedKeys.of((BytesColumn) builder.build());
    List<String> packed = new ArrayList<>();
    for (int row = 0; row < column.size(); row++) {
      packed.add(new String(column.copy(row), ISO_8859_1));
    }
    return packed;
  }
}
