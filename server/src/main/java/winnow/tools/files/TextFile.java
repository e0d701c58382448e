package winnow.tools.files;

import com.google.common.io.CountingInputStream;
import java.io.BufferedInputStream;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Table;
import winnow.door.copy.Gunzip;

/** The characters of a file, gzipped or not. Bytes that its encoding forbids are an error. */
final class TextFile {
  private static final int BUFFER_BYTES = 1 << 16;
  private static final int BEGINNING_CHARS = 1 << 16;

  private final CountingInputStream counted;
  private final long size;
  private final BufferedReader reader;

  private TextFile(CountingInputStream counted, long size, BufferedReader reader) {
    this.counted = counted;
    this.size = size;
    this.reader = reader;
  }

  /** Opens a file of any format. {@code table} is null if it does not exist yet. */
  static Records records(Path file, Reading reading, @Nullable Table table) throws IOException {
    CountingInputStream counted = new CountingInputStream(Files.newInputStream(file));
    try {
      InputStream bytes = new BufferedInputStream(counted, BUFFER_BYTES);
      boolean gzipped = magic(bytes).startsWith("1f8b");
      if (gzipped) {
        bytes = new BufferedInputStream(new Gunzip(bytes, BUFFER_BYTES), BUFFER_BYTES);
      }
      String magic = magic(bytes);
      if (reading.format == null
          ? magic.equals("50415231")
          : reading.format == Reading.Format.PARQUET) {
        try (InputStream content = bytes) {
          return gzipped || !Files.isRegularFile(file)
              ? ParquetRecords.copyOf(content)
              : new ParquetRecords(file, false);
        }
      }
      if (magic.equals("504b0304") || magic.equals("d0cf11e0")) {
        throw Problems.of("this is a workbook or a zip archive", "Save or unpack it as CSV.");
      }
      TextFile text =
          new TextFile(counted, Files.size(file), decode(bytes, magic, reading.encoding));
      String first = text.beginning().stripLeading();
      if (first.isEmpty()) {
        throw Problems.of("it is empty", "The export that made it may have failed.");
      }
      boolean json =
          reading.format == null
              ? first.matches("(?s)\\[?\\s*\\{.*")
              : reading.format == Reading.Format.JSONL;
      return json ? new JsonRecords(text, table) : new CsvRecords(text, reading, table);
    } catch (IOException | RuntimeException failure) {
      counted.close();
      throw failure;
    }
  }

  private static String magic(InputStream bytes) throws IOException {
    bytes.mark(4);
    String magic = HexFormat.of().formatHex(bytes.readNBytes(4));
    bytes.reset();
    return magic;
  }

  private static BufferedReader decode(InputStream bytes, String magic, Charset stated)
      throws IOException {
    Charset charset = stated;
    if (magic.startsWith("efbbbf")) {
      bytes.skipNBytes(3);
      charset = StandardCharsets.UTF_8;
    } else if (magic.startsWith("fffe") || magic.startsWith("feff")) {
      charset = StandardCharsets.UTF_16;
    }
    return new BufferedReader(new InputStreamReader(bytes, charset.newDecoder()), BEGINNING_CHARS);
  }

  /** The first characters, which stay unread. */
  String beginning() throws IOException {
    CharBuffer text = CharBuffer.allocate(BEGINNING_CHARS);
    reader.mark(BEGINNING_CHARS + 1);
    for (int read = 0; read >= 0 && text.hasRemaining(); ) {
      read = reader.read(text);
    }
    reader.reset();
    String beginning = text.flip().toString();
    if (beginning.indexOf('\0') >= 0) {
      throw new CharacterCodingException();
    }
    return beginning;
  }

  BufferedReader reader() {
    return reader;
  }

  double progress() {
    return size == 0 ? 0 : (double) counted.getCount() / size;
  }
}
