package winnow.tools.files;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.ZstdInputStream;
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
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Table;
import winnow.base.value.Bytes;
import winnow.base.value.Texts;
import winnow.door.copy.Gunzip;
import winnow.door.message.FieldNode;
import winnow.door.message.FieldReader;
import winnow.door.message.FixFields;
import winnow.door.message.JsonFields;
import winnow.tools.client.Problems;

/** The text of a file as UTF-8, compressed or not. Bytes that its encoding forbids are an error. */
public final class TextFile {
  public static final String SAY_ENCODING =
      "Say its encoding, such as --encoding windows-1252 or UTF-16LE.";
  private static final Pattern JSON =
      Pattern.compile(
          "\\[?\\s*\\{|\\[\\s*\\[|\\[\\s*(?:\"|-?\\d[-+.\\deE]*\\s*,|(?:null|true|false)\\s*,)|\\[\\s*]\\s*$");
  private static final Pattern ONE_JSON_ARRAY = Pattern.compile("\\[\\s*[\\[{\\]]");

  /** A frame of data, or one to skip, as pzstd begins with. */
  private static final Pattern ZSTANDARD = Pattern.compile("28b52ffd|5.2a4d18");

  /** Kinds of file that are not read, by their first four bytes. */
  private static final Map<String, String> FOREIGN =
      Map.of(
          "504b0304|d0cf11e0", "a workbook or a zip archive",
          "425a683[1-9]", "compressed with bzip2",
          "fd377a58", "compressed with xz",
          "04224d18", "compressed with LZ4",
          "ff060000", "compressed with Snappy");

  private static final int BUFFER_BYTES = 1 << 16;

  private final Path file;
  private final CountingInputStream counted;
  private final long size;
  private final boolean namedTsv;
  private final InputStream text;
  private final byte[] beginning;

  private TextFile(Path file, CountingInputStream counted, InputStream utf8) throws IOException {
    this.file = file;
    this.counted = counted;
    this.size = Files.size(file);
    this.namedTsv = file.toString().matches("(?is).*\\.tsv(\\.gz|\\.zstd?)?");
    this.beginning = utf8.readNBytes(BUFFER_BYTES);
    this.text = new SequenceInputStream(new ByteArrayInputStream(beginning), utf8);
  }

  /** Opens a regular file of any format. {@code table} is null if it does not exist yet. */
  static Records records(Path file, FileOptions reading, @Nullable Table table) throws IOException {
    return records(file, false, reading, table);
  }

  /** {@code piped} says that the file is a copy of what came through a pipe. */
  static Records records(Path file, boolean piped, FileOptions reading, @Nullable Table table)
      throws IOException {
    CountingInputStream counted = new CountingInputStream(Files.newInputStream(file));
    try {
      InputStream bytes = new BufferedInputStream(counted, BUFFER_BYTES);
      boolean gzipped = magic(bytes).startsWith("1f8b");
      boolean packed = gzipped || ZSTANDARD.matcher(magic(bytes)).matches();
      if (packed) {
        bytes =
            new BufferedInputStream(
                gzipped ? new Gunzip(bytes, BUFFER_BYTES) : new ZstdInputStream(bytes),
                BUFFER_BYTES);
      }
      String magic = magic(bytes);
      FileOptions.Format format =
          reading.format != null ? reading.format : binaryFormat(magic, reading);
      if (format == FileOptions.Format.PARQUET || format == FileOptions.Format.AVRO) {
        try (InputStream content = bytes) {
          Path whole = packed ? copyOf(content) : file;
          return format == FileOptions.Format.AVRO
              ? AvroFile.records(whole, packed, reading, table)
              : MappedRecords.of(
                  Footer.without(
                      reading.footerLines(), ParquetRecords.open(whole, packed, reading, table)),
                  reading,
                  table);
        }
      }
      if (format == FileOptions.Format.PROTOBUF) {
        return ProtobufFile.records(new TextFile(file, counted, bytes), reading, table);
      }
      FOREIGN.forEach(
          (start, kind) -> {
            if (magic.matches(start)) {
              throw Problems.of("this is " + kind, "Save or unpack it as CSV.");
            }
          });
      if (format == null ? isFix(bytes, magic, reading) : format == FileOptions.Format.FIX) {
        return fixRecords(file, counted, bytes, reading, table);
      }
      return textRecords(
          new TextFile(file, counted, utf8(bytes, magic, reading.encoding)),
          piped && !packed,
          reading,
          table);
    } catch (IOException | RuntimeException failure) {
      counted.close();
      throw failure;
    }
  }

  private static Records textRecords(
      TextFile whole, boolean mayBeCut, FileOptions reading, @Nullable Table table)
      throws IOException {
    String first = new String(whole.beginning, UTF_8).stripLeading();
    if (first.isEmpty()) {
      throw Problems.of("it is empty", "The export that made it may have failed.");
    }
    boolean json =
        reading.format == null
            ? JSON.matcher(first).lookingAt()
            : reading.format == FileOptions.Format.JSONL;
    if (json && ONE_JSON_ARRAY.matcher(first).lookingAt()) {
      return whole.json(reading.footerLines(), reading, table);
    }
    boolean endInDoubt = mayBeCut && !json && reading.skipFooter == null;
    TextFile text =
        new TextFile(
            whole.file,
            whole.counted,
            endInDoubt
                ? new EndedLines(whole.text)
                : Footer.without(reading.footerLines(), whole.text));
    return json
        ? text.json(0, reading, table)
        : MappedRecords.of(
            new CsvRecords(text, reading, MappedRecords.inFileNames(table, reading)),
            reading,
            table);
  }

  private Records json(int footerRows, FileOptions reading, @Nullable Table table)
      throws IOException {
    return fields(
        root -> JsonFields.of(text, root, reading.mapping().isByName()),
        footerRows,
        reading,
        table);
  }

  /** Its rows, as a reader of {@link #text} finds them, but for the last {@code footerRows}. */
  Records fields(
      Function<FieldNode, FieldReader> reader,
      int footerRows,
      FileOptions reading,
      @Nullable Table table)
      throws IOException {
    return new FieldRecords(reader, text, this::progress, footerRows, reading, table);
  }

  private static FileOptions.@Nullable Format binaryFormat(String magic, FileOptions reading) {
    return switch (magic) {
      case "50415231" -> FileOptions.Format.PARQUET;
      case "4f626a01" -> FileOptions.Format.AVRO;
      default -> reading.schema == null ? null : FileOptions.Format.PROTOBUF;
    };
  }

  /** Other text may quote a message, so it must begin with one, or be mapped by tags. */
  private static boolean isFix(InputStream bytes, String magic, FileOptions reading)
      throws IOException {
    bytes.mark(BUFFER_BYTES);
    String first = new String(bytes.readNBytes(BUFFER_BYTES), charset(magic, reading.encoding));
    bytes.reset();
    Matcher message = FixFields.BEGINNING.matcher(first);
    return message.find()
        && (first.substring(0, message.start()).matches("\uFEFF?[-\\s\\d:.]*+")
            || (!reading.map.isEmpty()
                && reading.mapping().fields().stream()
                    .allMatch(field -> field.isComputed() || field.toString().matches("\\d+"))));
  }

  /**
   * A checksum counts the bytes that were sent, so where those are at hand only values are decoded.
   */
  private static Records fixRecords(
      Path file,
      CountingInputStream counted,
      InputStream bytes,
      FileOptions reading,
      @Nullable Table table)
      throws IOException {
    String magic = magic(bytes);
    Charset charset = charset(magic, reading.encoding);
    boolean asSent = Arrays.equals("8=".getBytes(charset), "8=".getBytes(UTF_8));
    TextFile log =
        new TextFile(
            file,
            counted,
            Footer.without(reading.footerLines(), asSent ? bytes : utf8(bytes, magic, charset)));
    return log.fields(
        root -> new FixFields(log.text, asSent ? charset : UTF_8, root), 0, reading, table);
  }

  /** For what has to be read twice or from its end, which a stream does not allow. */
  static Path copyOf(InputStream content) throws IOException {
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

  private static Charset charset(String magic, Charset stated) {
    if (magic.startsWith("fffe") || magic.startsWith("feff")) {
      return StandardCharsets.UTF_16;
    }
    return magic.startsWith("efbbbf") ? UTF_8 : stated;
  }

  private static InputStream utf8(InputStream bytes, String magic, Charset stated)
      throws IOException {
    Charset charset = charset(magic, stated);
    bytes.skipNBytes(magic.startsWith("efbbbf") ? 3 : 0);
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
