package winnow.base.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import winnow.base.row.Checksum;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.base.wire.bytes.Wire;
import winnow.base.wire.old.Positional;
import winnow.base.wire.schema.Sections;

/**
 * The stored form of one value: the format's name (a count and UTF-8), its version (4 bytes), the
 * value as {@link Codec} writes it, and a CRC32C of all that (4 bytes). It also opens the earlier
 * versions of its name. Keep it in a static field, where the schema finds it.
 *
 * <p>A version that 0.5.0 already had is {@link Positional}. An envelope of such a version writes
 * the very bytes that it always did, opens no other version, and its type cannot change.
 */
public record Envelope<T>(String name, int version, Class<T> type) {
  private static final Map<String, LevelGate> GATES = new ConcurrentHashMap<>();

  public byte[] seal(T value) {
    GATES.computeIfAbsent(name, format -> new LevelGate(Sections.onFormat(format))).pass(version);
    ByteBuf out = Unpooled.buffer();
    Wire.putString(out, name);
    out.writeInt(version);
    if (Positional.has(name, version)) {
      out.writeBytes(content(value));
    } else {
      Codec.write(out, type, value);
    }
    return ByteBufUtil.getBytes(out.writeInt(Checksum.of(out.nioBuffer())));
  }

  /** The value's bytes alone. */
  public byte[] content(T value) {
    byte[] bytes = Codec.encode(type, value);
    return Positional.has(name, version) ? Positional.fromNumbered(name, version, bytes) : bytes;
  }

  /** Whether these bytes, which it opens, are of an earlier version. */
  public boolean isEarlier(byte[] bytes) {
    ByteBuf in = Unpooled.wrappedBuffer(bytes);
    Wire.skip(in, Wire.BYTES);
    return in.readInt() < version;
  }

  /** Raises DATA_CORRUPTED for damaged bytes, and NOT_SUPPORTED for a later release's. */
  public T open(byte[] bytes) {
    int end = bytes.length - Integer.BYTES;
    if (end <= 0
        || Checksum.of(ByteBuffer.wrap(bytes, 0, end)) != ByteBuffer.wrap(bytes).getInt(end)) {
      throw new WinnowException(SqlState.DATA_CORRUPTED, name + " fails its checksum");
    }
    ByteBuf in = Unpooled.wrappedBuffer(bytes, 0, end);
    String foundName = Wire.getString(in);
    if (!foundName.equals(name)) {
      throw new WinnowException(
          SqlState.DATA_CORRUPTED, "expected " + name + " but found " + foundName);
    }
    int foundVersion = in.readInt();
    if (foundVersion > version || (foundVersion < version && Positional.has(name, version))) {
      throw Codec.unsupported(
          name + " has format version " + foundVersion + ", and this build reads " + version);
    }
    boolean old = Positional.has(name, foundVersion);
    return type.cast(Codec.read(old ? Positional.toNumbered(name, foundVersion, in) : in, type));
  }
}
