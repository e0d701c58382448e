package winnow.base.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** The shapes of the types that have no parts of their own. {@link Codec} gives the layout. */
final class Leaves {
  private static final Map<Class<?>, Shape> SHAPES = new HashMap<>();

  static {
    add(Boolean.class, ByteBuf::writeBoolean, ByteBuf::readBoolean);
    add(Byte.class, (out, value) -> out.writeByte(value), ByteBuf::readByte);
    add(Integer.class, (out, value) -> putLong(out, value), in -> Math.toIntExact(getLong(in)));
    add(Long.class, Leaves::putLong, Leaves::getLong);
    add(Double.class, ByteBuf::writeDouble, ByteBuf::readDouble);
    add(String.class, Leaves::putString, Leaves::getString);
    add(ZoneId.class, (out, zone) -> putString(out, zone.getId()), in -> ZoneId.of(getString(in)));
    add(byte[].class, Leaves::putBytes, Leaves::getBytes);
    add(
        boolean[].class,
        (out, values) -> {
          putLong(out, values.length);
          for (boolean value : values) {
            out.writeBoolean(value);
          }
        },
        in -> {
          boolean[] values = new boolean[getCount(in, 1)];
          for (int i = 0; i < values.length; i++) {
            values[i] = in.readBoolean();
          }
          return values;
        });
    add(
        int[].class,
        (out, values) -> reserve(out, values.length, Integer.BYTES).asIntBuffer().put(values),
        in -> {
          int[] values = new int[getCount(in, Integer.BYTES)];
          take(in, values.length * Integer.BYTES).asIntBuffer().get(values);
          return values;
        });
    add(
        long[].class,
        (out, values) -> reserve(out, values.length, Long.BYTES).asLongBuffer().put(values),
        in -> {
          long[] values = new long[getCount(in, Long.BYTES)];
          take(in, values.length * Long.BYTES).asLongBuffer().get(values);
          return values;
        });
    add(
        BigDecimal.class,
        (out, value) -> {
          putBytes(out, value.unscaledValue().toByteArray());
          putLong(out, value.scale());
        },
        in -> new BigDecimal(new BigInteger(getBytes(in)), Math.toIntExact(getLong(in))));
    add(
        RoaringBitmap.class,
        (out, bitmap) -> bitmap.serialize(reserve(out, bitmap.serializedSizeInBytes(), 1)),
        Leaves::getBitmap);
  }

  private Leaves() {}

  static @Nullable Shape of(Class<?> type) {
    return SHAPES.get(type);
  }

  static void putLong(ByteBuf out, long value) {
    long rest = (value << 1) ^ (value >> 63);
    while ((rest & ~0x7FL) != 0) {
      out.writeByte((int) rest | 0x80);
      rest >>>= 7;
    }
    out.writeByte((int) rest);
  }

  /** Reads a count, refusing one that the remaining bytes could not hold. */
  static int getCount(ByteBuf in, int bytesEach) {
    long count = getLong(in);
    if (count < 0 || count > in.readableBytes() / bytesEach) {
      throw new IllegalArgumentException("a count of " + count + " runs past the end");
    }
    return (int) count;
  }

  static void putString(ByteBuf out, String value) {
    putBytes(out, value.getBytes(UTF_8));
  }

  static String getString(ByteBuf in) {
    return in.readString(getCount(in, 1), UTF_8);
  }

  private static long getLong(ByteBuf in) {
    long bits = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      byte next = in.readByte();
      bits |= (long) (next & 0x7F) << shift;
      if (next >= 0) {
        return (bits >>> 1) ^ -(bits & 1);
      }
    }
    throw new IllegalArgumentException("a number has more than 64 bits");
  }

  private static void putBytes(ByteBuf out, byte[] bytes) {
    putLong(out, bytes.length);
    out.writeBytes(bytes);
  }

  private static byte[] getBytes(ByteBuf in) {
    byte[] bytes = new byte[getCount(in, 1)];
    in.readBytes(bytes);
    return bytes;
  }

  private static RoaringBitmap getBitmap(ByteBuf in) {
    RoaringBitmap bitmap = new RoaringBitmap();
    try {
      bitmap.deserialize(take(in, getCount(in, 1)));
    } catch (IOException malformed) {
      throw new UncheckedIOException(malformed);
    }
    return bitmap;
  }

  private static ByteBuffer reserve(ByteBuf out, int count, int bytesEach) {
    putLong(out, count);
    int length = Math.multiplyExact(count, bytesEach);
    int start = out.ensureWritable(length).writerIndex();
    return out.writerIndex(start + length).nioBuffer(start, length).order(ByteOrder.LITTLE_ENDIAN);
  }

  private static ByteBuffer take(ByteBuf in, int length) {
    return in.readSlice(length).nioBuffer().order(ByteOrder.LITTLE_ENDIAN);
  }

  private static <T> void add(
      Class<T> type, BiConsumer<ByteBuf, T> writer, Function<ByteBuf, T> reader) {
    SHAPES.put(type, Shape.of(type, writer, reader));
  }
}
