package winnow.door.bucket;

import com.google.common.base.Optional;
import com.google.common.io.ByteSource;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import winnow.base.host.DiskFile;

/** A node's files as the streams that a bucket takes. Closing one leaves its file open. */
final class FileStreams {
  private static final int BUFFER_BYTES = 128 << 10;

  private FileStreams() {}

  static ByteSource contentOf(DiskFile file) {
    long size = file.size();
    return new ByteSource() {
      @Override
      public InputStream openStream() {
        return new BufferedInputStream(reading(file, size), BUFFER_BYTES);
      }

      @Override
      public Optional<Long> sizeIfKnown() {
        return Optional.of(size);
      }
    };
  }

  private static InputStream reading(DiskFile file, long size) {
    return new InputStream() {
      private long position;

      @Override
      public int read() {
        byte[] one = new byte[1];
        return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
      }

      @Override
      public int read(byte[] into, int from, int length) {
        if (position == size) {
          return -1;
        }
        int count = (int) Math.min(length, size - position);
        file.read(position, into, from, count);
        position += count;
        return count;
      }
    };
  }

  /** For an empty file that will be deleted before it need reach the disk. It has to be flushed. */
  static OutputStream filling(DiskFile file) {
    OutputStream direct =
        new OutputStream() {
          private long position;

          @Override
          public void write(int oneByte) {
            write(new byte[] {(byte) oneByte}, 0, 1);
          }

          @Override
          public void write(byte[] bytes, int from, int length) {
            file.writeLazily(position, ByteBuffer.wrap(bytes, from, length));
            position += length;
          }
        };
    return new BufferedOutputStream(direct, BUFFER_BYTES);
  }
}
