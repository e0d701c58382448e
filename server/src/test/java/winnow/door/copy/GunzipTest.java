package winnow.door.copy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GunzipTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 7, 19, 40, 8192})
  void everyMemberIsReadOrTheReadFails(int bufferBytes) throws IOException {
    byte[] first = pack("1,a\n");
    byte[] all = Bytes.concat(first, pack("2,b\n"));
    assertThat(unpack(first, bufferBytes)).isEqualTo("1,a\n");
    assertThat(unpack(Bytes.concat(all, pack("")), bufferBytes)).isEqualTo("1,a\n2,b\n");
    for (int length = first.length + 1; length < all.length; length++) {
      byte[] cut = Arrays.copyOf(all, length);
      assertThatThrownBy(() -> unpack(cut, bufferBytes)).isInstanceOf(IOException.class);
    }
    all[first.length] ^= 1;
    assertThatThrownBy(() -> unpack(all, bufferBytes)).isInstanceOf(IOException.class);
  }

  private static byte[] pack(String text) throws IOException {
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    try (OutputStream out = new GZIPOutputStream(packed)) {
      out.write(text.getBytes(UTF_8));
    }
    return packed.toByteArray();
  }

  private static String unpack(byte[] packed, int bufferBytes) throws IOException {
    try (InputStream in = new Gunzip(new ByteArrayInputStream(packed), bufferBytes)) {
      return new String(in.readAllBytes(), UTF_8);
    }
  }
}
