package winnow.base.row;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** The CRC-32C that guards stored bytes. */
public final class Checksum {
  private Checksum() {}

  public static int of(byte[] bytes, int from, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, from, length);
    return (int) crc.getValue();
  }

  /** Consumes the buffer's remaining bytes. */
  public static int of(ByteBuffer bytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes);
    return (int) crc.getValue();
  }
}
