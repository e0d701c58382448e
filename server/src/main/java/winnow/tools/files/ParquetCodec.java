package winnow.tools.files;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import dev.hardwood.HardwoodContext;
import dev.hardwood.internal.compression.Decompressor;
import dev.hardwood.internal.compression.DecompressorFactory;
import dev.hardwood.internal.reader.HardwoodContextImpl;
import dev.hardwood.metadata.CompressionCodec;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.Field;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.zip.GZIPInputStream;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4SafeDecompressor;
import org.xerial.snappy.Snappy;

/**
 * Unpacks a Parquet page into an array of just its length. The library's own codecs give a buffer
 * that is used again, in which its decoders read on into an earlier page's values. They also let a
 * damaged page write past that buffer's end.
 */
record ParquetCodec(CompressionCodec codec) implements Decompressor {
  private static final LZ4SafeDecompressor BLOCKS = LZ4Factory.safeInstance().safeDecompressor();

  /** One that uses these. The library has no setting for it. */
  static HardwoodContext context() {
    HardwoodContextImpl context = HardwoodContextImpl.create();
    try {
      Field factory = HardwoodContextImpl.class.getDeclaredField("decompressorFactory");
      factory.setAccessible(true);
      factory.set(
          context,
          new DecompressorFactory(null) {
            @Override
            public Decompressor getDecompressor(CompressionCodec codec) {
              return new ParquetCodec(codec);
            }
          });
    } catch (ReflectiveOperationException changed) {
      throw new LinkageError("the Parquet reader has changed", changed);
    }
    return context;
  }

  @Override
  public byte[] decompress(ByteBuffer page, int length) throws IOException {
    byte[] packed = new byte[page.remaining()];
    page.duplicate().get(packed);
    if (codec == CompressionCodec.UNCOMPRESSED) {
      return packed;
    }
    byte[] plain = new byte[length];
    try {
      if (length > 0 && unpack(packed, plain) != length) {
        throw new IOException("a page is not as long as it says, so the file is damaged");
      }
    } catch (LZ4Exception
        | ZstdException
        | BufferUnderflowException
        | IndexOutOfBoundsException
        | IllegalArgumentException broken) {
      throw new IOException("a page is not " + codec + ", so the file is damaged", broken);
    }
    return plain;
  }

  private long unpack(byte[] packed, byte[] plain) throws IOException {
    return switch (codec) {
      case SNAPPY ->
          Snappy.uncompressedLength(packed) == plain.length
              ? Snappy.uncompress(packed, 0, packed.length, plain, 0)
              : -1;
      case ZSTD -> Zstd.decompress(plain, packed);
      case GZIP -> {
        try (InputStream in = new GZIPInputStream(new ByteArrayInputStream(packed), 1 << 16)) {
          int length = in.readNBytes(plain, 0, plain.length);
          yield in.read() < 0 ? length : -1;
        }
      }
      case LZ4_RAW -> BLOCKS.decompress(packed, plain);
      // Most programs write Hadoop's frames: the length of the contents, then blocks that each
      // follow their length. A bare block begins with a literal, so its first byte is 16 or more.
      case LZ4 ->
          Byte.toUnsignedInt(packed[0]) < 16
              ? unframe(packed, plain)
              : BLOCKS.decompress(packed, plain);
      default -> throw new IOException("its pages are compressed with " + codec);
    };
  }

  private static int unframe(byte[] packed, byte[] plain) {
    ByteBuffer in = ByteBuffer.wrap(packed);
    int at = 0;
    while (at < plain.length) {
      for (int end = at + in.getInt(); at < end; ) {
        int blockBytes = in.getInt();
        at += BLOCKS.decompress(packed, in.position(), blockBytes, plain, at, end - at);
        in.position(in.position() + blockBytes);
      }
    }
    return at;
  }

  @Override
  public String getName() {
    return codec.name();
  }
}
