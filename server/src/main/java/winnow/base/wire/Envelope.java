package winnow.base.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import winnow.base.row.Checksum;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;

/**
 * The stored form of one value: the format's name (as a {@link Codec} string), its version (4
 * bytes), the value as Codec writes it, and a CRC32C of all that (4 bytes).
 */
public record Envelope<T>(String name, int version, Class<T> type) {
  public byte[] seal(T value) {
    ByteBuf out = Unpooled.buffer();
    Leaves.putString(out, name);
    Codec.write(out.writeInt(version), type, value);
    return ByteBufUtil.getBytes(out.writeInt(Checksum.of(out.nioBuffer())));
  }

  /** Raises DATA_CORRUPTED for damaged bytes, and NOT_SUPPORTED for another version's. */
  public T open(byte[] bytes) {
    int end = bytes.length - Integer.BYTES;
    if (end <= 0
        || Checksum.of(ByteBuffer.wrap(bytes, 0, end)) != ByteBuffer.wrap(bytes).getInt(end)) {
      throw new WinnowException(SqlState.DATA_CORRUPTED, name + " fails its checksum");
    }
    ByteBuf in = Unpooled.wrappedBuffer(bytes, 0, end);
    String foundName = Leaves.getString(in);
    if (!foundName.equals(name)) {
      throw new WinnowException(
          SqlState.DATA_CORRUPTED, "expected " + name + " but found " + foundName);
    }
    int foundVersion = in.readInt();
    if (foundVersion != version) {
      throw new WinnowException(
          SqlState.NOT_SUPPORTED,
          name + " has format version " + foundVersion + ", and this build reads " + version,
          "Run the release that wrote it, or a later one.");
    }
    return type.cast(Codec.read(in, type));
  }
}
