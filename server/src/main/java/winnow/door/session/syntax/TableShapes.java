package winnow.door.session.syntax;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import winnow.base.row.Field;
import winnow.base.row.Kind;
import winnow.base.row.SqlState;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.catalog.Relations;
import winnow.door.session.syntax.Statement.ColumnDefinition;
import winnow.query.sql.Types;
import winnow.query.sql.syntax.Term.TypeName;
import winnow.query.sql.syntax.Tokens;

/** The columns, types and keys that a table may have. */
public final class TableShapes {
  private static final int MAX_KEY_COLUMNS = 32;
  private static final int MAX_LENGTH = 1 << 20;
  private static final Set<String> HIDDEN = Set.of("_seq", "_excluded", "_winner_seq", "_differs");
  private static final String TYPES =
      "The types are boolean, smallint, integer, bigint, numeric(p,s) up to 38 digits, real, double"
          + " precision, text, varchar(n), char(n), uuid, date, timestamp, timestamptz and bytea.";

  private TableShapes() {}

  static Statement.CreateTable table(
      String name,
      List<Field> columns,
      List<String> key,
      Map<String, Cell.Literal> defaults,
      Map<String, String> options,
      boolean ifNotExists) {
    List<Field> fields =
        columns.stream()
            .map(
                field ->
                    key.contains(field.name())
                        ? new Field(field.name(), field.type(), true)
                        : field)
            .toList();
    return new Statement.CreateTable(
        name, fields, keyPositions(name, fields, key), Map.copyOf(defaults), options, ifNotExists);
  }

  /** The table for a query that has these columns. */
  public static Statement.CreateTable table(Statement.CreateTableAs create, List<Field> selected) {
    if (create.columns().size() > selected.size()) {
      throw new WinnowException(SqlState.SYNTAX_ERROR, "too many column names were specified");
    }
    List<Field> fields = new ArrayList<>();
    for (Field field : selected) {
      ColumnDefinition given =
          fields.size() < create.columns().size()
              ? create.columns().get(fields.size())
              : new ColumnDefinition(field.name(), null, false);
      fields.add(
          new Field(
              columnName(given.name()),
              given.type() != null ? given.type() : holding(field),
              given.notNull()));
    }
    return table(
        create.name(), fields, create.key(), Map.of(), create.options(), create.ifNotExists());
  }

  /** A type for a query's column that rounds none of its values. */
  private static Type holding(Field selected) {
    Type type = selected.type();
    if (type.kind() == Kind.NUMERIC
        && type.form() == Type.Form.OBJECT
        && type.scale() != Type.ANY
        && type.scale() < Type.MAX_STORED_DIGITS) {
      return Type.numeric(Type.MAX_STORED_DIGITS, type.scale());
    } else if ((type.kind() == Kind.CHAR && type.precision() == Type.ANY)
        || type.equals(Type.INT2_VECTOR)) {
      return Type.TEXT;
    } else if (!isStorable(type)) {
      throw Tokens.unsupported(
          "storing column \"%s\" of type %s"
              .formatted(selected.name(), type.element() == null ? type : "array"),
          "Cast it, as in x::numeric(18,2). " + TYPES);
    }
    return type;
  }

  static Type type(TypeName name) {
    if (name.array() || Types.kind(name.name()) == null) {
      throw Tokens.unsupported(
          name.array() ? "an array type" : "type \"" + name.name() + "\"", TYPES);
    }
    Type type = Types.resolve(name);
    if (type.equals(Type.NUMERIC)) {
      throw Tokens.unsupported(
          "numeric without a precision", "Give the digits and decimals, as in numeric(18,2).");
    } else if (type.precision() > MAX_LENGTH) {
      throw new WinnowException(
          SqlState.INVALID_PARAMETER,
          "length for type " + type.kind().sqlName() + " must be from 1 to " + MAX_LENGTH);
    } else if (!isStorable(type)) {
      throw Tokens.unsupported("type \"" + type + "\"", TYPES);
    }
    return type;
  }

  private static boolean isStorable(Type type) {
    return type.form() != Type.Form.OBJECT
        && type.element() == null
        && type.precision() <= MAX_LENGTH
        && (type.kind() != Kind.CHAR || type.precision() != Type.ANY);
  }

  static String columnName(String name) {
    if (HIDDEN.contains(name)) {
      throw new WinnowException(
          SqlState.DUPLICATE_COLUMN,
          "column name \"" + name + "\" conflicts with a system column name");
    }
    return name;
  }

  private static List<Integer> keyPositions(String table, List<Field> fields, List<String> key) {
    List<String> names = fields.stream().map(Field::name).toList();
    requireDistinct(names);
    requireDistinct(key);
    if (key.isEmpty() || key.size() > MAX_KEY_COLUMNS) {
      throw new WinnowException(
          Relations.BAD_DEFINITION,
          "table \"" + table + "\" needs a PRIMARY KEY of 1 to " + MAX_KEY_COLUMNS + " columns",
          "Rows with equal keys are duplicates, and only the first is read. Before AS, the key is given as in CREATE TABLE t (PRIMARY KEY (id)) AS SELECT ...");
    }
    for (String name : key) {
      if (!names.contains(name)) {
        throw new WinnowException(
            SqlState.UNDEFINED_COLUMN, "column \"" + name + "\" named in key does not exist");
      }
      if (fields.get(names.indexOf(name)).type().kind().isFloat()) {
        throw new WinnowException(
            Relations.BAD_DEFINITION,
            "key column \"" + name + "\" cannot be floating point",
            "Use numeric(p,s) or an integer type.");
      }
    }
    return key.stream().map(names::indexOf).toList();
  }

  public static void requireDistinct(List<String> names) {
    Set<String> seen = new HashSet<>();
    for (String name : names) {
      if (!seen.add(name)) {
        throw new WinnowException(
            SqlState.DUPLICATE_COLUMN, "column \"" + name + "\" specified more than once");
      }
    }
  }
}
