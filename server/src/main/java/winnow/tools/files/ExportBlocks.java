package winnow.tools.files;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import winnow.base.value.ByteSink;
import winnow.base.value.Bytes;
import winnow.door.copy.CopyReader;

/** Cuts an export into blocks of whole rows, which any thread can then turn into pieces. */
final class ExportBlocks {
  /** Those that COPY's text form escapes, or that only a scanner can read. */
  private static final byte[] NOT_PLAIN = {'"', '\\', '\r', '\t'};

  private final InputStream export;
  private final char delimiter;
  private final int blockBytes;
  private byte[] rest = {};
  private long rows;

  /** Some rows, whose first has this number. The header is row 0. */
  record Lines(byte[] text, long first, int count, char delimiter) {
    /** How many values the first has. */
    int width() throws IOException {
      ScannedRows scanned = scan();
      return scanned.advance() ? scanned.width() : 0;
    }

    private ScannedRows scan() {
      FileOptions reading = new FileOptions();
      reading.quoting = FileOptions.Quotes.CSV;
      return new ScannedRows(new ByteArrayInputStream(text), delimiter, reading);
    }

    /** The rows without the header. */
    Piece toPiece(int width) throws IOException {
      ByteSink out = new ByteSink(text.length);
      if (first > 0 && isPlain()) {
        Bytes.copyReplacing(text, delimiter, '\t', out);
      } else {
        ScannedRows scanned = scan();
        for (long row = first; scanned.advance(); row++) {
          for (int cell = 0; row > 0 && cell < width; cell++) {
            RowEncoder.escape(scanned.bytes(), scanned.start(cell), scanned.end(cell), out);
            out.put(cell + 1 < width ? '\t' : '\n');
          }
        }
      }
      return new Piece(out, LongStream.range(Math.max(1, first), first + count).toArray());
    }

    private boolean isPlain() {
      for (byte special : NOT_PLAIN) {
        if (special != delimiter && Bytes.indexOf(text, 0, text.length, special) < text.length) {
          return false;
        }
      }
      return true;
    }
  }

  ExportBlocks(InputStream export, char delimiter, int blockBytes) {
    this.export = export;
    this.delimiter = delimiter;
    this.blockBytes = blockBytes;
  }

  /** Null at the end. */
  @Nullable Lines next() throws IOException {
    while (rest.length < CopyReader.MAX_LINE_BYTES) {
      byte[] text = Arrays.copyOf(rest, rest.length + Math.max(rest.length, blockBytes));
      int size = rest.length + export.readNBytes(text, rest.length, text.length - rest.length);
      if (size == rest.length) {
        return null;
      }
      int count = 0;
      int end = 0;
      boolean inQuotes = false;
      int quote = Bytes.indexOf(text, 0, size, (byte) '"');
      for (int at = 0; (at = Bytes.indexOf(text, at, size, (byte) '\n') + 1) <= size; ) {
        for (; quote < at; quote = Bytes.indexOf(text, quote + 1, size, (byte) '"')) {
          inQuotes = !inQuotes;
        }
        count += inQuotes ? 0 : 1;
        end = inQuotes ? end : at;
      }
      rest = Arrays.copyOfRange(text, end, size);
      rows += count;
      if (count > 0) {
        return new Lines(Arrays.copyOf(text, end), rows - count, count, delimiter);
      }
    }
    throw CopyReader.lineTooLong();
  }
}
