package winnow.door.message;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.google.common.primitives.Ints;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.door.message.FieldValues.Held;

/**
 * The schema that Kafka Connect, and so Debezium, writes before the payload of a JSON message. Only
 * it tells that "1234" is a decimal in Base64, or that 20454 is a date.
 */
final class ConnectSchema {
  /** Debezium's record of a scale and the digits, for a column that has no fixed scale. */
  static final String VARIABLE_SCALE_DECIMAL = "io.debezium.data.VariableScaleDecimal";

  private static final String DECIMAL = "org.apache.kafka.connect.data.Decimal";
  private static final int MAX_FIELDS = 10_000;

  private Map<String, ConnectSchema> fields = Map.of();
  private String type = "";
  private String name = "";
  private String fieldName = "";
  private @Nullable Integer scale;

  /** Of a map's values. */
  private @Nullable ConnectSchema values;

  /** In the outermost schema, the fields at all depths. */
  private int fieldsRead;

  /** Reads the object that has just begun. Null if that is no schema of a row. */
  static @Nullable ConnectSchema read(JsonParser json) throws IOException {
    ConnectSchema schema = new ConnectSchema();
    schema.readProperties(json, schema);
    return schema.type.equals("struct") ? schema : null;
  }

  private void readProperties(JsonParser json, ConnectSchema outermost) throws IOException {
    for (String key = json.nextFieldName(); key != null; key = json.nextFieldName()) {
      json.nextToken();
      switch (key) {
        case "type" -> type = json.getText();
        case "name" -> name = json.getText();
        case "field" -> fieldName = json.getText();
        case "parameters" -> readScale(json);
        case "fields" -> readFields(json, outermost);
        case "values" -> values = readInner(json, outermost);
        default -> {}
      }
      json.skipChildren();
    }
  }

  private void readScale(JsonParser json) throws IOException {
    if (json.isExpectedStartObjectToken()) {
      for (String key = json.nextFieldName(); key != null; key = json.nextFieldName()) {
        json.nextToken();
        scale = key.equals("scale") ? Ints.tryParse(json.getText()) : scale;
        json.skipChildren();
      }
    }
  }

  private void readFields(JsonParser json, ConnectSchema outermost) throws IOException {
    if (json.isExpectedStartArrayToken()) {
      fields = new HashMap<>();
      while (json.nextToken() != JsonToken.END_ARRAY) {
        ConnectSchema field = readInner(json, outermost);
        if (field != null) {
          fields.put(field.fieldName, field);
        }
        json.skipChildren();
      }
    }
  }

  private static @Nullable ConnectSchema readInner(JsonParser json, ConnectSchema outermost)
      throws IOException {
    if (++outermost.fieldsRead > MAX_FIELDS) {
      throw new WinnowException(
          SqlState.LIMIT_EXCEEDED, "the row's schema has over " + MAX_FIELDS + " fields");
    }
    if (!json.isExpectedStartObjectToken()) {
      return null;
    }
    ConnectSchema inner = new ConnectSchema();
    inner.readProperties(json, outermost);
    return inner;
  }

  @Nullable ConnectSchema field(String named) {
    return values != null ? values : fields.get(named);
  }

  /**
   * Gives a field the value that has just begun.
   *
   * @return false, having read nothing, if the value means what it does in any JSON
   */
  boolean put(JsonParser json, FieldNode field, FieldValues into) throws IOException {
    JsonToken value = json.currentToken();
    WholeType whole = value == JsonToken.VALUE_NUMBER_INT ? WholeType.named(name) : null;
    if (whole != null) {
      whole.put(json.getLongValue(), field, into);
    } else if (value == JsonToken.VALUE_STRING && name.equals(DECIMAL)) {
      putDecimal(json.getBinaryValue(), scale, field, into);
    } else if (value == JsonToken.VALUE_STRING && type.equals("bytes")) {
      byte[] bytes = json.getBinaryValue();
      into.put(field, bytes, 0, bytes.length, Held.BYTES);
    } else if (value == JsonToken.START_OBJECT && name.equals(VARIABLE_SCALE_DECIMAL)) {
      putWithOwnScale(json, field, into);
    } else {
      return false;
    }
    return true;
  }

  private static void putWithOwnScale(JsonParser json, FieldNode field, FieldValues into)
      throws IOException {
    Integer scale = null;
    byte[] unscaled = {};
    for (String key = json.nextFieldName(); key != null; key = json.nextFieldName()) {
      json.nextToken();
      scale = key.equals("scale") ? Ints.tryParse(json.getText()) : scale;
      unscaled = key.equals("value") ? json.getBinaryValue() : unscaled;
      json.skipChildren();
    }
    putDecimal(unscaled, scale, field, into);
  }

  private static void putDecimal(
      byte[] unscaled, @Nullable Integer scale, FieldNode field, FieldValues into) {
    if (scale == null || unscaled.length == 0) {
      throw FieldValues.invalid("the decimal " + field.path + " lacks its scale or its digits");
    }
    into.putDecimal(field, unscaled, unscaled.length, scale);
  }
}
