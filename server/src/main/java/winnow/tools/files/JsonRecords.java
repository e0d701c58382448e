package winnow.tools.files;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Field;
import winnow.base.row.Table;

/** Flat JSON objects, one after another or in one array. A number keeps every digit as written. */
final class JsonRecords implements Records {
  private static final int LINES_THAT_NAME_COLUMNS = 1000;
  private static final int MAX_NAMES = 4096;

  private final TextFile file;
  private final JsonParser json;
  private final Map<String, Integer> places = new LinkedHashMap<>();
  private final Deque<Line> ahead = new ArrayDeque<>();
  private final BitSet seen = new BitSet();
  private final List<String> names;

  JsonRecords(TextFile file, @Nullable Table table) throws IOException {
    this.file = file;
    this.json = new JsonFactory().createParser(file.reader());
    for (Line line = read();
        line != null;
        line = ahead.size() < LINES_THAT_NAME_COLUMNS ? read() : null) {
      ahead.add(line);
    }
    if (table != null) {
      List<Integer> named =
          places.keySet().stream().map(name -> Headers.column(table, name)).toList();
      for (Field field : table.fields()) {
        if (!named.contains(table.indexOf(field.name()))) {
          places.put(field.name(), places.size());
        }
      }
    }
    this.names = List.copyOf(places.keySet());
  }

  private @Nullable Line read() throws IOException {
    try {
      JsonToken token = json.nextToken();
      while (token == JsonToken.START_ARRAY || token == JsonToken.END_ARRAY) {
        token = json.nextToken();
      }
      long line = json.currentTokenLocation().getLineNr();
      if (token != null && token != JsonToken.START_OBJECT) {
        throw Problems.of("line " + line + " is not a JSON object");
      }
      return token == null ? null : new Line(line, object(line));
    } catch (JsonProcessingException malformed) {
      throw Problems.of(
          "line "
              + json.currentLocation().getLineNr()
              + " is not JSON: "
              + malformed.getOriginalMessage());
    }
  }

  private @Nullable String[] object(long line) throws IOException {
    @Nullable String[] cells = new String[places.size()];
    seen.clear();
    for (String name = json.nextFieldName(); name != null; name = json.nextFieldName()) {
      int place = places.computeIfAbsent(name, _ -> places.size());
      JsonToken value = json.nextToken();
      if (value.isStructStart() || seen.get(place) || place == MAX_NAMES) {
        String fault =
            seen.get(place)
                ? "appears twice"
                : value.isStructStart() ? "holds an object or an array" : "is one name too many";
        throw Problems.of("line " + line + ": \"" + name + "\" " + fault);
      }
      seen.set(place);
      cells = place < cells.length ? cells : Arrays.copyOf(cells, place + 1);
      cells[place] = value == JsonToken.VALUE_NULL ? null : json.getText();
    }
    return cells;
  }

  @Override
  public List<String> names() {
    return names;
  }

  @Override
  public char decimalMark() {
    return '.';
  }

  @Override
  public @Nullable Line next() throws IOException {
    Line line = ahead.isEmpty() ? read() : ahead.removeFirst();
    if (line == null || line.cells().length == names.size()) {
      return line;
    }
    if (line.cells().length > names.size()) {
      String name = List.copyOf(places.keySet()).get(names.size());
      throw Problems.of(
          "line " + line.line() + ": \"" + name + "\" is in neither the table nor the first lines");
    }
    return new Line(line.line(), Arrays.copyOf(line.cells(), names.size()));
  }

  @Override
  public double progress() {
    return file.progress();
  }

  @Override
  public void close() throws IOException {
    json.close();
  }
}
