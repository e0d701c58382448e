package winnow.tools.files;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.file.DataFileConstants;
import org.apache.avro.file.DataFileReader;
import org.apache.avro.file.SeekableFileInput;
import org.apache.avro.file.SeekableInput;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Table;
import winnow.door.message.AvroFields;
import winnow.door.message.FieldNode;
import winnow.door.message.FieldReader;
import winnow.door.message.FieldValues;
import winnow.tools.client.Problems;

/** The records of an Avro container file, which has its schema in its header. */
final class AvroFile implements FieldReader {
  private final Blocks blocks;
  private final long size;
  private final AvroFields fields;
  private BinaryDecoder block = DecoderFactory.get().binaryDecoder(new byte[0], null);
  private long leftInBlock;
  private long row;

  private AvroFile(Blocks blocks, long size, FieldNode root) {
    this.blocks = blocks;
    this.size = size;
    Map<String, String> header = new HashMap<>();
    blocks.getMetaKeys().forEach(key -> header.put(key, blocks.getMetaString(key)));
    fields = new AvroFields(blocks.getSchema(), root, LegacyCalendar.of(header, false)::recounted);
  }

  static Records records(Path file, boolean temporary, FileOptions reading, @Nullable Table table)
      throws IOException {
    long size = Files.size(file);
    Blocks blocks;
    SeekableInput content = new SeekableFileInput(file.toFile());
    try {
      blocks = new Blocks(content);
    } catch (IOException | RuntimeException unreadable) {
      content.close();
      throw new IOException(unreadable.getMessage(), unreadable);
    }
    Closeable closing =
        () -> {
          blocks.close();
          if (temporary) {
            Files.delete(file);
          }
        };
    try {
      if (DataFileConstants.XZ_CODEC.equals(blocks.getMetaString(DataFileConstants.CODEC))) {
        throw Problems.of(
            "it is compressed with xz", "Write it with deflate, Snappy, bzip2 or Zstandard.");
      }
      return new FieldRecords(
          root -> new AvroFile(blocks, size, root),
          closing,
          () -> (double) blocks.previousSync() / size,
          reading.footerLines(),
          reading,
          table);
    } catch (IOException | RuntimeException failure) {
      closing.close();
      throw failure;
    }
  }

  @Override
  public boolean next(FieldValues into) throws IOException {
    while (leftInBlock == 0) {
      if (!nextBlock()) {
        return false;
      }
    }
    leftInBlock--;
    row++;
    fields.read(block, into);
    return true;
  }

  private boolean nextBlock() throws IOException {
    if (!block.isEnd()) {
      throw new IOException("a block goes on after row " + row);
    }
    if (blocks.previousSync() == size) {
      return false;
    }
    try {
      leftInBlock = blocks.rowsOfWholeBlock();
      ByteBuffer bytes = blocks.take(leftInBlock);
      block =
          DecoderFactory.get()
              .binaryDecoder(
                  bytes.array(), bytes.arrayOffset() + bytes.position(), bytes.remaining(), block);
      return true;
    } catch (AvroRuntimeException damaged) {
      throw new IOException(damaged.getMessage(), damaged);
    }
  }

  @Override
  public long line() {
    return row;
  }

  /** Knows where each block ends, which the library notes only if it decodes the rows itself. */
  private static final class Blocks extends DataFileReader<Object> {
    /** A block begins with two numbers: its rows and its bytes. */
    private static final int MAX_START_BYTES = 20;

    private final SeekableInput file;

    Blocks(SeekableInput file) throws IOException {
      super(file, new GenericDatumReader<>());
      this.file = file;
    }

    /** Of the next block. The library takes one that is cut short for the end, or for the last. */
    long rowsOfWholeBlock() throws IOException {
      long resumeAt = file.tell();
      byte[] start = new byte[MAX_START_BYTES];
      file.seek(previousSync());
      int length = Math.max(0, file.read(start, 0, start.length));
      file.seek(resumeAt);
      if (length < DataFileConstants.SYNC_SIZE) {
        throw notWhole();
      }
      BinaryDecoder numbers = DecoderFactory.get().binaryDecoder(start, 0, length, null);
      long rows = numbers.readLong();
      long bytes = numbers.readLong();
      long left = file.length() - previousSync() - length + numbers.inputStream().available();
      if (rows < 0 || bytes < 0 || bytes > left - DataFileConstants.SYNC_SIZE) {
        throw notWhole();
      }
      return rows;
    }

    private IOException notWhole() {
      return new IOException("there is no whole block of rows at byte " + previousSync());
    }

    ByteBuffer take(long rows) throws IOException {
      if (hasNext() != (rows > 0)) {
        throw notWhole();
      }
      ByteBuffer block = rows > 0 ? nextBlock() : ByteBuffer.allocate(0);
      blockFinished();
      return block;
    }
  }
}
