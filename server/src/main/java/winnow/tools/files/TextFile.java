package winnow.tools.files;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.ByteStreams;
import com.google.common.io.CharSource;
import com.google.common.io.CountingInputStream;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.io.Reader;
import java.io.SequenceInputStream;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HexFormat;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Table;
import winnow.base.value.Bytes;
import winnow.base.value.Texts;
import winnow.door.copy.Gunzip;

/** The text of a file as UTF-8, gzipped or not. Bytes that its encoding forbids are an error. */
final class TextFile {
  static final String SAY_ENCODING =
      "Say its encoding, such as --encoding windows-1252 or UTF-16LE.";
  private static final Pattern JSON =
      Pattern.compile(
          "\\[?\\s*\\{|\\[\\s*\\[|\\[\\s*(?:\"|-?\\d[-+.\\deE]*\\s*,|(?:null|true|false)\\s*,)|\\[\\s*]\\s*$");
  private static final int BUFFER_BYTES = 1 << 16;

  private final CountingInputStream counted;
  private final long size;
  private final boolean namedTsv;
  private final InputStream text;
  private final byte[] beginning;

  private TextFile(Path file, CountingInputStream counted, InputStream utf8) throws IOException {
    this.counted = counted;
    this.size = Files.size(file);
    this.namedTsv = file.toString().matches("(?is).*\\.tsv(\\.gz)?");
    this.beginning = utf8.readNBytes(BUFFER_BYTES);
    this.text = new SequenceInputStream(new ByteArrayInputStream(beginning), utf8);
  }

  /** Opens a file of any format. {@code table} is null if it does not exist yet. */
  static Records records(Path file, Reading reading, @Nullable Table table) throws IOException {
    CountingInputStream counted = new CountingInputStream(Files.newInputStream(file));
    try {
      InputStream bytes = new BufferedInputStream(counted, BUFFER_BYTES);
      boolean gzipped = magic(bytes).startsWith("1f8b");
      if (gzipped) {
        bytes =
            new BufferedInputStream(new Gunzip(checked(file, bytes), BUFFER_BYTES), BUFFER_BYTES);
      }
      String magic = magic(bytes);
      if (reading.format == null
          ? magic.equals("50415231")
          : reading.format == Reading.Format.PARQUET) {
        try (InputStream content = bytes) {
          return gzipped || !Files.isRegularFile(file)
              ? ParquetRecords.open(copyOf(content), true, reading, table)
              : ParquetRecords.open(file, false, reading, table);
        }
      }
      if (magic.equals("504b0304") || magic.equals("d0cf11e0")) {
        throw Problems.of("this is a workbook or a zip archive", "Save or unpack it as CSV.");
      }
      TextFile text = new TextFile(file, counted, utf8(bytes, magic, reading.encoding));
      String first = new String(text.beginning, UTF_8).stripLeading();
      if (first.isEmpty()) {
        throw Problems.of("it is empty", "The export that made it may have failed.");
      }
      boolean json =
          reading.format == null
              ? JSON.matcher(first).lookingAt()
              : reading.format == Reading.Format.JSONL;
      return json ? new JsonRecords(text, reading, table) : new CsvRecords(text, reading, table);
    } catch (IOException | RuntimeException failure) {
      counted.close();
      throw failure;
    }
  }

  /**
   * Gzip's checksum comes last, and a garbled row that was stored before it would win its key for
   * good. So all is unpacked once before any row is read.
   */
  private static InputStream checked(Path file, InputStream packed) throws IOException {
    boolean piped = !Files.isRegularFile(file);
    Path whole = piped ? copyOf(packed) : file;
    try (InputStream unpacked = new Gunzip(Files.newInputStream(whole), BUFFER_BYTES)) {
      ByteStreams.exhaust(unpacked);
    }
    if (!piped) {
      return packed;
    }
    packed.close();
    return Files.newInputStream(whole, StandardOpenOption.DELETE_ON_CLOSE);
  }

  /** For what has to be read twice or from its end, which a stream does not allow. */
  private static Path copyOf(InputStream content) throws IOException {
    Path copy = Files.createTempFile("winnow-load", null);
    copy.toFile().deleteOnExit();
    // Written in place, since only this file has a mode that keeps others out.
    try (OutputStream out = Files.newOutputStream(copy)) {
      content.transferTo(out);
    }
    return copy;
  }

  private static String magic(InputStream bytes) throws IOException {
    bytes.mark(4);
    String magic = HexFormat.of().formatHex(bytes.readNBytes(4));
    bytes.reset();
    return magic;
  }

  private static InputStream utf8(InputStream bytes, String magic, Charset stated)
      throws IOException {
    Charset charset = stated;
    if (magic.startsWith("efbbbf")) {
      bytes.skipNBytes(3);
      charset = StandardCharsets.UTF_8;
    } else if (magic.startsWith("fffe") || magic.startsWith("feff")) {
      charset = StandardCharsets.UTF_16;
    }
    if (charset.equals(UTF_8)) {
      return bytes;
    }
    Reader decoded = new InputStreamReader(bytes, charset.newDecoder());
    return new CharSource() {
      @Override
      public Reader openStream() {
        return decoded;
      }
    }.asByteSource(UTF_8).openStream();
  }

  /** The first bytes, which {@link #text} gives too. */
  byte[] beginning() {
    return beginning;
  }

  /** Not yet checked, if the file is said to be UTF-8. */
  InputStream text() {
    return text;
  }

  boolean isNamedTsv() {
    return namedTsv;
  }

  static void requireText(byte[] bytes, int from, int to) {
    int fault = Texts.wellFormedEnd(bytes, from, to);
    if (fault < to) {
      throw bytes[fault] == 0
          ? Problems.of(
              "a zero byte, which no text can hold, is in " + Bytes.quoted(bytes, from, to),
              "Remove it. If the file is UTF-16, say --encoding UTF-16LE or UTF-16BE.")
          : Problems.of(
              "the byte 0x"
                  + HexFormat.of().toHexDigits(bytes[fault])
                  + " is not UTF-8 text, in "
                  + Bytes.quoted(bytes, from, to),
              SAY_ENCODING);
    }
  }

  static String string(byte[] bytes, int from, int to) {
    Texts.countCharacters(bytes, from, to);
    return new String(bytes, from, to - from, UTF_8);
  }

  double progress() {
    return size == 0 ? 0 : (double) counted.getCount() / size;
  }
}
