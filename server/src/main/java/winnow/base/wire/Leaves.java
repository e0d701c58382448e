package winnow.base.wire;

import static winnow.base.wire.bytes.Wire.BYTES;
import static winnow.base.wire.bytes.Wire.NUMBER;
import static winnow.base.wire.bytes.Wire.getBytes;
import static winnow.base.wire.bytes.Wire.getCount;
import static winnow.base.wire.bytes.Wire.getLong;
import static winnow.base.wire.bytes.Wire.getString;
import static winnow.base.wire.bytes.Wire.putBytes;
import static winnow.base.wire.bytes.Wire.putLong;
import static winnow.base.wire.bytes.Wire.putString;

import com.google.common.primitives.SignedBytes;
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
import winnow.base.row.Batch;
import winnow.base.row.BatchCodec;
import winnow.base.row.Column;
import winnow.base.wire.bytes.Wire;

/** The shapes of the types that have no parts of their own. {@link Codec} gives the layout. */
final class Leaves {
  private static final Map<Class<?>, Shape> SHAPES = new HashMap<>();

  static {
    add(Boolean.class, NUMBER, ByteBuf::writeBoolean, in -> getLong(in) != 0);
    add(
        Byte.class,
        NUMBER,
        (out, value) -> putLong(out, value),
        in -> SignedBytes.checkedCast(getLong(in)));
    add(
        Integer.class,
        NUMBER,
        (out, value) -> putLong(out, value),
        in -> Math.toIntExact(getLong(in)));
    add(Long.class, NUMBER, Wire::putLong, Wire::getLong);
    add(
        Double.class,
        NUMBER,
        (out, value) -> putLong(out, Long.reverseBytes(Double.doubleToRawLongBits(value))),
        in -> Double.longBitsToDouble(Long.reverseBytes(getLong(in))));
    add(String.class, BYTES, Wire::putString, Wire::getString);
    add(
        ZoneId.class,
        BYTES,
        (out, zone) -> putString(out, zone.getId()),
        in -> ZoneId.of(getString(in)));
    add(byte[].class, BYTES, Wire::putBytes, Wire::getBytes);
    add(Batch.class, BYTES, Leaves::putBatch, Leaves::getBatch);
    add(
        Column.class,
        BYTES,
        (out, one) -> putBatch(out, Batch.of(one)),
        in -> getBatch(in).column(0));
    add(
        boolean[].class,
        BYTES,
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
        Wire.INTS,
        (out, values) -> reserve(out, values.length, Integer.BYTES).asIntBuffer().put(values),
        in -> {
          int[] values = new int[getCount(in, Integer.BYTES)];
          take(in, values.length * Integer.BYTES).asIntBuffer().get(values);
          return values;
        });
    add(
        long[].class,
        Wire.LONGS,
        (out, values) -> reserve(out, values.length, Long.BYTES).asLongBuffer().put(values),
        in -> {
          long[] values = new long[getCount(in, Long.BYTES)];
          take(in, values.length * Long.BYTES).asLongBuffer().get(values);
          return values;
        });
    add(BigDecimal.class, BYTES, Leaves::putDecimal, Leaves::getDecimal);
    add(
        RoaringBitmap.class,
        BYTES,
        (out, bitmap) -> bitmap.serialize(reserve(out, bitmap.serializedSizeInBytes(), 1)),
        Leaves::getBitmap);
  }

  private Leaves() {}

  static @Nullable Shape of(Class<?> type) {
    return SHAPES.get(type);
  }

  private static void putBatch(ByteBuf out, Batch batch) {
    putBytes(out, BatchCodec.encode(batch));
  }

  private static Batch getBatch(ByteBuf in) {
    if (!in.hasArray()) {
      return BatchCodec.decode(getBytes(in));
    }
    ByteBuf encoded = in.readSlice(getCount(in, 1));
    return BatchCodec.decode(encoded.array(), encoded.arrayOffset());
  }

  private static void putDecimal(ByteBuf out, BigDecimal value) {
    byte[] unscaled = value.unscaledValue().toByteArray();
    putLong(out, (long) Integer.BYTES + unscaled.length);
    out.writeInt(value.scale()).writeBytes(unscaled);
  }

  private static BigDecimal getDecimal(ByteBuf in) {
    byte[] bytes = getBytes(in);
    return new BigDecimal(
        new BigInteger(bytes, Integer.BYTES, bytes.length - Integer.BYTES),
        ByteBuffer.wrap(bytes).getInt());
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
      Class<T> type, int kind, BiConsumer<ByteBuf, T> writer, Function<ByteBuf, T> reader) {
    SHAPES.put(type, Shape.of(type, kind, writer, reader));
  }
}
