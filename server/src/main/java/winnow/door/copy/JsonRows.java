package winnow.door.copy;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import java.io.FilterInputStream;
import java.io.IOException;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import winnow.base.host.MemoryPool;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.ColumnBuilder;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.base.value.ByteSink;
import winnow.base.value.Bytes;
import winnow.base.value.Texts;
import winnow.base.value.ValueErrors;
import winnow.base.value.ValueReader;

/**
 * Reads JSON objects, one after another or in one array, as checked rows. A value is read from its
 * text, as in COPY, so a number never passes through floating point.
 */
public final class JsonRows implements Batches {
  private static final JsonFactory JSON = new JsonFactory();
  private static final int BATCH_BYTES = 128 << 10;
  private static final int UNCOUNTED_BYTES = 256 << 10;
  private static final int HEAP_PER_INPUT_BYTE = 5;
  private static final int MAX_SPELLINGS = 10_000;

  private final Target target;
  private final ValueReader[] readers;
  private final Map<String, Integer> positions = new HashMap<>();
  private final ByteSink value = new ByteSink(64);
  private final MemoryPool.Claim longRow;
  private final Iterator<byte[]> documents;
  private @Nullable ByteSource stream;
  private @Nullable JsonParser parser;
  private long rowInputBytes;
  private int[] lines = new int[16];

  /** Reads one stream. */
  public JsonRows(ByteSource stream, Target target, ZoneId zone, ClientMemory memory) {
    this(List.of(), target, zone, memory);
    this.stream = stream;
  }

  /** Reads documents, each of which must be whole in itself. */
  public JsonRows(List<byte[]> documents, Target target, ZoneId zone, ClientMemory memory) {
    this.documents = documents.iterator();
    this.target = target;
    readers =
        IntStream.range(0, target.table().fields().size())
            .mapToObj(position -> target.reader(position, false, zone))
            .toArray(ValueReader[]::new);
    longRow = memory.statements().claim(UNCOUNTED_BYTES);
  }

  @Override
  public @Nullable Batch next() {
    OpenRows open = new OpenRows(target.table());
    try {
      long overheadBytes = target.overheadBytes();
      while (open.bytes < BATCH_BYTES) {
        if (parser == null || !atRow(parser)) {
          parser = nextDocument();
          if (parser == null) {
            break;
          }
          continue;
        }
        if (open.rows == lines.length) {
          lines = Arrays.copyOf(lines, open.rows * 2);
        }
        lines[open.rows] = parser.currentTokenLocation().getLineNr();
        open.endRow(overheadBytes + readRow(parser, open));
        rowInputBytes = 0;
      }
    } catch (JsonProcessingException malformed) {
      int line = parser == null ? 1 : parser.currentLocation().getLineNr();
      throw target.locate(invalid(malformed.getOriginalMessage()), line, null);
    } catch (IOException unreadable) {
      throw invalid(String.valueOf(unreadable.getMessage()));
    }
    if (open.rows == 0) {
      return null;
    }
    Batch rows = open.batch();
    target.check(rows, 0, row -> lines[row]);
    return rows;
  }

  private @Nullable JsonParser nextDocument() throws IOException {
    ByteSource source = stream;
    stream = null;
    if (source != null) {
      return JSON.createParser(new Checked(source));
    }
    if (!documents.hasNext()) {
      return null;
    }
    byte[] document = documents.next();
    Texts.countCharacters(document, 0, document.length);
    return JSON.createParser(document);
  }

  private boolean atRow(JsonParser json) throws IOException {
    JsonToken token = json.nextToken();
    while (token == JsonToken.END_ARRAY
        || (token == JsonToken.START_ARRAY && json.getParsingContext().getNestingDepth() == 1)) {
      token = json.nextToken();
    }
    if (token != null && token != JsonToken.START_OBJECT) {
      throw target.locate(
          invalid("a row must be an object"), json.currentTokenLocation().getLineNr(), null);
    }
    return token != null;
  }

  private long readRow(JsonParser json, OpenRows open) throws IOException {
    long bytes = 0;
    for (String name = json.nextFieldName(); name != null; name = json.nextFieldName()) {
      JsonToken token = json.nextToken();
      value.truncate(0);
      try {
        int position = position(name);
        ColumnBuilder column = open.columns[position];
        if (column.size() > open.rows || token.isStructStart()) {
          throw invalid("a column takes one string, number, boolean or null");
        }
        if (token == JsonToken.VALUE_NULL) {
          column.addNull();
        } else {
          encode(json.getTextCharacters(), json.getTextOffset(), json.getTextLength());
          readers[position].read(value.array(), 0, value.size(), column);
          bytes += value.size();
        }
      } catch (WinnowException error) {
        String shown = value.size() == 0 ? "" : ": " + Bytes.quoted(value.array(), 0, value.size());
        throw target.locate(error, lines[open.rows], name + shown);
      }
    }
    return bytes;
  }

  private int position(String name) {
    Integer known = positions.get(name);
    if (known != null) {
      return known;
    }
    int position = target.table().indexOf(CopyReader.columnFor(target.table(), name));
    if (position < 0) {
      throw new WinnowException(SqlState.UNDEFINED_COLUMN, "the table has no such column");
    }
    if (positions.size() < MAX_SPELLINGS) {
      positions.put(name, position);
    }
    return position;
  }

  private void encode(char[] chars, int from, int length) {
    for (int at = from; at < from + length; at++) {
      if (chars[at] >= 0x80) {
        value.put(Texts.utf8(new String(chars, at, from + length - at)));
        return;
      }
      value.put(chars[at]);
    }
  }

  private static WinnowException invalid(String problem) {
    return new WinnowException(SqlState.INVALID_TEXT, "invalid JSON row: " + problem);
  }

  @Override
  public void close() {
    longRow.close();
  }

  /** Checks the encoding, and bounds and pays for what the parser may hold of one row. */
  private final class Checked extends FilterInputStream {
    Checked(ByteSource source) {
      super(new Utf8Stream(new SourceStream(source)));
    }

    @Override
    public int read(byte[] into, int from, int length) throws IOException {
      if (rowInputBytes > 2L * Target.MAX_ROW_BYTES) {
        throw Target.tooLarge("row", Target.MAX_ROW_BYTES);
      }
      longRow.resize(HEAP_PER_INPUT_BYTE * rowInputBytes);
      try {
        int count = in.read(into, from, length);
        rowInputBytes += count;
        return count;
      } catch (WinnowException failure) {
        if (!failure.state().equals(ValueErrors.BAD_ENCODING)) {
          throw failure;
        }
        throw new JsonParseException(parser, failure.getMessage(), failure);
      }
    }
  }
}
