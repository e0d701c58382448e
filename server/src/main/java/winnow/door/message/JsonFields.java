package winnow.door.message;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.io.SerializedString;
import java.io.IOException;
import java.io.InputStream;
import java.io.StringWriter;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import winnow.base.row.WinnowException;
import winnow.base.value.ByteSink;
import winnow.base.value.Texts;
import winnow.door.copy.RowScanner;
import winnow.door.copy.Utf8Stream;
import winnow.door.message.FieldValues.Held;

/**
 * Reads JSON objects, one after another or in an array. A number keeps its text, so it never passes
 * through floating point.
 */
public final class JsonFields implements FieldReader {
  private static final JsonFactory JSON = new JsonParsers();

  private static final int OPERATION = 1;
  private static final int CHANGED_ROW = 2;
  private static final int DEBEZIUM = OPERATION | CHANGED_ROW;

  private static final Pattern DEBEZIUMS_MARK =
      Pattern.compile(
          "iodebezium.*|__(?:op|deleted|connector|db|schema|table|snapshot|lsn|scn|txId|gtid|pos"
              + "|(?:ts|source|transaction)_.*)");

  private interface Opener {
    JsonParser open() throws IOException;
  }

  private final Opener opener;
  private final FieldNode root;
  private final boolean takesArrays;
  private @Nullable JsonParser parser;
  private long line = 1;
  private boolean begun;
  private boolean arrays;

  private JsonFields(Opener opener, FieldNode root, boolean takesArrays) {
    this.opener = opener;
    this.root = root;
    this.takesArrays = takesArrays;
  }

  /**
   * With {@code takesArrays}, the rows may also be arrays, whose values fill the slots in order.
   */
  public static JsonFields of(InputStream text, FieldNode root, boolean takesArrays) {
    return new JsonFields(() -> JSON.createParser(new Utf8Stream(text)), root, takesArrays);
  }

  public static MessageDecoder decoder(FieldNode root) {
    return (message, from) -> {
      Texts.countCharacters(message, from, message.length);
      return new JsonFields(
          () -> JSON.createParser(message, from, message.length - from), root, false);
    };
  }

  /** Whether the rows are arrays. It is known after the first. */
  public boolean hasArrays() {
    return arrays;
  }

  @Override
  public long line() {
    return line;
  }

  @Override
  public boolean next(FieldValues into) throws IOException {
    try {
      parser = parser == null ? opener.open() : parser;
      boolean found = !parser.isClosed() && readRow(parser, into);
      JsonParsers.letGo(parser);
      return found;
    } catch (JsonProcessingException malformed) {
      throw here(FieldValues.invalid("this is not JSON: " + malformed.getOriginalMessage()));
    } catch (WinnowException failure) {
      throw here(failure);
    }
  }

  private WinnowException here(WinnowException failure) {
    line = parser == null ? 1 : parser.currentLocation().getLineNr();
    return failure;
  }

  private boolean readRow(JsonParser json, FieldValues into) throws IOException {
    boolean inArray = false;
    JsonToken token = json.nextToken();
    while (token == JsonToken.END_ARRAY
        || (token == JsonToken.START_ARRAY
            && (takesArrays || json.getParsingContext().getNestingDepth() == 1))) {
      inArray = token == JsonToken.START_ARRAY;
      token = json.nextToken();
    }
    if (token == null) {
      // Hands the parser's buffers to the next one.
      json.close();
      return false;
    }
    line = json.currentTokenLocation().getLineNr();
    boolean array = token != JsonToken.START_OBJECT;
    arrays = begun ? arrays : array && takesArrays;
    begun = true;
    if (array != arrays || (array && !inArray)) {
      throw FieldValues.invalid("this row is not a JSON " + (array ? "object" : "array"));
    }
    if (array) {
      readArray(json, into);
    } else {
      readObject(json, root, null, into);
    }
    return true;
  }

  private static void readArray(JsonParser json, FieldValues into) throws IOException {
    for (JsonToken value = json.currentToken();
        value != JsonToken.END_ARRAY;
        value = json.nextToken()) {
      if (value.isStructStart() || into.width() == RowScanner.MAX_VALUES) {
        throw FieldValues.invalid("this JSON array is no row of plain values");
      }
      into.endAt(into.width(), value == JsonToken.VALUE_NULL ? Held.NULL : copy(json, into.out()));
    }
  }

  /**
   * Reads an object, with its schema if one is known. In Kafka Connect's envelope, at any depth,
   * the payload stands for the object, unless the mapping names the payload.
   */
  private static void readObject(
      JsonParser json, FieldNode object, @Nullable ConnectSchema own, FieldValues into)
      throws IOException {
    ConnectSchema ofPayload = null;
    boolean hadPayload = false;
    int signs = 0;
    FieldNode previous = null;
    for (String name = nextName(json, object.firstInside);
        name != null;
        name = nextName(json, previous.following)) {
      FieldNode field = object.child(name);
      if (previous == null) {
        object.firstInside = field.name;
      } else {
        previous.following = field.name;
      }
      previous = field;
      boolean isObject = json.nextToken() == JsonToken.START_OBJECT;
      signs |= debeziumSigns(name, isObject);
      if (own != null) {
        readValue(json, field, own.field(name), into);
      } else if (isObject && name.equals("schema")) {
        ofPayload = readSchema(json, field, into);
        if (ofPayload != null && hadPayload) {
          throw FieldValues.invalid("the row's schema must come before its payload");
        }
      } else if (isObject && name.equals("payload")) {
        hadPayload = true;
        readValue(json, ofPayload == null || field.isWanted() ? field : object, ofPayload, into);
      } else {
        readValue(json, field, null, into);
      }
    }
    if (ofPayload != null && !hadPayload && !object.child("schema").isWanted()) {
      into.enter(object.child("schema"));
    }
    if (signs == DEBEZIUM) {
      into.markAsDebeziums();
    }
  }

  /** Null at the object's end. A name that was expected is recognised without being copied. */
  private static @Nullable String nextName(JsonParser json, @Nullable SerializedString expected)
      throws IOException {
    if (expected == null) {
      return json.nextFieldName();
    }
    if (json.nextFieldName(expected)) {
      return expected.getValue();
    }
    return json.hasToken(JsonToken.FIELD_NAME) ? json.currentName() : null;
  }

  /** Null if the object is no schema of a row. The mapping may want fields of it either way. */
  private static @Nullable ConnectSchema readSchema(
      JsonParser json, FieldNode field, FieldValues into) throws IOException {
    if (!field.isWanted()) {
      ConnectSchema schema = ConnectSchema.read(json);
      if (schema == null) {
        into.enter(field);
      }
      return schema;
    }
    String copy = copyOfObject(json);
    try (JsonParser forFields = JSON.createParser(copy);
        JsonParser forSchema = JSON.createParser(copy)) {
      forSchema.nextToken();
      ConnectSchema schema = ConnectSchema.read(forSchema);
      if (schema != null) {
        // Its fields are no values of the row.
        field.depthInRest = 0;
      }
      forFields.nextToken();
      readValue(forFields, field, null, into);
      return schema;
    }
  }

  /** The library's own copy would respell numbers. */
  private static String copyOfObject(JsonParser json) throws IOException {
    StringWriter text = new StringWriter();
    try (JsonGenerator copy = JSON.createGenerator(text)) {
      copy.writeStartObject();
      while (!copy.getOutputContext().inRoot()) {
        if (json.nextToken().isNumeric()) {
          copy.writeNumber(json.getText());
        } else {
          copy.copyCurrentEvent(json);
        }
      }
    }
    return text.toString();
  }

  /**
   * Debezium's envelope has an operation and a row. A row that it took out may have its marks, and
   * so does a CloudEvent.
   */
  private static int debeziumSigns(String name, boolean object) {
    return switch (name) {
      case "op" -> OPERATION;
      case "before", "after" -> object ? CHANGED_ROW : 0;
      default ->
          (name.startsWith("__") || name.startsWith("iodebezium"))
                  && DEBEZIUMS_MARK.matcher(name).matches()
              ? DEBEZIUM
              : 0;
    };
  }

  private static void readValue(
      JsonParser json, FieldNode field, @Nullable ConnectSchema schema, FieldValues into)
      throws IOException {
    if (schema != null && field.takesValue() && schema.put(json, field, into)) {
      return;
    }
    JsonToken value = json.currentToken();
    if (value == JsonToken.START_OBJECT) {
      if (into.enter(field)) {
        readObject(json, field, schema, into);
      } else {
        json.skipChildren();
      }
    } else if (value == JsonToken.START_ARRAY) {
      into.end(field, Held.NESTED);
      json.skipChildren();
    } else if (value == JsonToken.VALUE_NULL) {
      into.putNull(field);
    } else {
      Held held = into.wants(field) ? copy(json, into.out()) : Held.TEXT;
      boolean untyped = held == Held.TEXT && value == JsonToken.VALUE_STRING && schema == null;
      into.end(field, untyped ? Held.STRING : held);
    }
  }

  private static Held copy(JsonParser json, ByteSink out) throws IOException {
    if (!JsonText.copy(json, out)) {
      return Held.BROKEN_TEXT;
    }
    return json.currentToken().isNumeric() ? Held.NUMBER : Held.TEXT;
  }
}
