package winnow.tools.files;

import dev.hardwood.internal.DecodeBuffers;
import dev.hardwood.internal.HardwoodContextImpl;
import dev.hardwood.internal.compression.Decompressor;
import dev.hardwood.internal.compression.DecompressorFactory;
import dev.hardwood.metadata.CompressionCodec;
import dev.hardwood.reader.ParquetReadException;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4SafeDecompressor;

/**
 * Unpacks pages of the codec that Parquet calls LZ4. The library's own takes a block that is as
 * long as its contents for those contents, and so gives wrong values. Most programs write Hadoop's
 * frames: the length of the contents, then blocks that each follow their length. Some write one
 * bare block under the same name.
 */
final class ParquetLz4 implements Decompressor {
  private final LZ4SafeDecompressor blocks = LZ4Factory.safeInstance().safeDecompressor();

  /** One that uses this for that codec. The library has no setting for it. */
  static HardwoodContextImpl context() {
    HardwoodContextImpl context = HardwoodContextImpl.create();
    DecompressorFactory others = context.decompressorFactory();
    try {
      Field factory = HardwoodContextImpl.class.getDeclaredField("decompressorFactory");
      factory.setAccessible(true);
      factory.set(
          context,
          new DecompressorFactory(null) {
            @Override
            public Decompressor getDecompressor(CompressionCodec codec) {
              return codec == CompressionCodec.LZ4
                  ? new ParquetLz4()
                  : others.getDecompressor(codec);
            }
          });
    } catch (ReflectiveOperationException changed) {
      throw new LinkageError("the Parquet reader has changed", changed);
    }
    return context;
  }

  /** What the library's codecs need to unpack a page. */
  static DecodeBuffers scratch() {
    try {
      Constructor<DecodeBuffers> hidden = DecodeBuffers.class.getDeclaredConstructor();
      hidden.setAccessible(true);
      return hidden.newInstance();
    } catch (ReflectiveOperationException changed) {
      throw new LinkageError("the Parquet reader has changed", changed);
    }
  }

  @Override
  public byte[] decompress(ByteBuffer page, int length, byte[] plain, DecodeBuffers scratch) {
    byte[] packed = new byte[page.remaining()];
    page.duplicate().get(packed);
    try {
      // A bare block of any contents begins with a literal, so its first byte is 16 or more.
      boolean framed = length > 0 && packed.length > 0 && Byte.toUnsignedInt(packed[0]) < 16;
      int unpacked =
          length == 0
              ? 0
              : framed
                  ? unframe(packed, plain, length)
                  : blocks.decompress(packed, 0, packed.length, plain, 0, length);
      if (unpacked != length) {
        throw new ParquetReadException("a page is shorter than it says, so the file is damaged");
      }
    } catch (LZ4Exception
        | BufferUnderflowException
        | IndexOutOfBoundsException
        | IllegalArgumentException broken) {
      throw new ParquetReadException("a page is not LZ4, so the file is damaged", broken);
    }
    return plain;
  }

  private int unframe(byte[] packed, byte[] plain, int length) {
    ByteBuffer in = ByteBuffer.wrap(packed);
    int at = 0;
    while (at < length) {
      for (int end = at + in.getInt(); at < end; ) {
        int blockBytes = in.getInt();
        at += blocks.decompress(packed, in.position(), blockBytes, plain, at, end - at);
        in.position(in.position() + blockBytes);
      }
    }
    return at;
  }

  @Override
  public String getName() {
    return "LZ4";
  }
}
