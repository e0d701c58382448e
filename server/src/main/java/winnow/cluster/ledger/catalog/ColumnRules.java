package winnow.cluster.ledger.catalog;

import winnow.base.row.Field;
import winnow.base.row.Kind;
import winnow.base.row.SqlState;
import winnow.base.row.Table;
import winnow.base.row.TableOption;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;

/** How a column may change: so that no stored value, and no row's key, means anything else. */
public final class ColumnRules {
  private static final String COPY = " For other changes, copy the table and swap the copy in.";

  private ColumnRules() {}

  public static int position(Table table, String column) {
    int position = table.indexOf(column);
    if (position < 0) {
      throw new WinnowException(SqlState.UNDEFINED_COLUMN, missing(table, column));
    }
    return position;
  }

  public static String missing(Table table, String column) {
    return "column \"" + column + "\" of relation \"" + table.name() + "\" does not exist";
  }

  public static void requireWidening(Table table, int position, Type type) {
    requireOutsideKey(table, position, "changing the type of", "No key may change its bytes.");
    Field field = table.fields().get(position);
    if (!type.holdsAllOf(field.type())) {
      throw new WinnowException(
          SqlState.NOT_SUPPORTED,
          "changing column \"%s\" from %s to %s is not supported"
              .formatted(field.name(), field.type(), type),
          whyNot(field.type(), type) + COPY);
    }
  }

  private static String whyNot(Type from, Type to) {
    if (from.kind() == Kind.NUMERIC && to.kind() == Kind.NUMERIC && from.scale() != to.scale()) {
      return "The scale must stay, or a resend would be rounded otherwise than its winner.";
    }
    return from.kind() == Kind.CHAR
        ? "The values of a char are stored padded to its length."
        : "A varchar can get longer or become text, a numeric can get more digits before its"
            + " point, and an integer can get a larger size.";
  }

  public static void requireDroppable(Table table, int position) {
    requireOutsideKey(table, position, "dropping", "It tells rows apart.");
    for (TableOption option : TableOption.values()) {
      if (option.namesColumn() && table.column(option) == position) {
        throw new WinnowException(
            Relations.DEPENDED_ON,
            "cannot drop column \"%s\" because it is the table's %s"
                .formatted(table.fields().get(position).name(), option.sqlName()));
      }
    }
  }

  public static void requireNullable(Table table, int position) {
    if (table.key().contains(position)) {
      throw new WinnowException(
          Relations.BAD_DEFINITION,
          "column \"" + table.fields().get(position).name() + "\" is in a primary key");
    }
  }

  public static void requireNoDefaultInKey(Table table) {
    for (int position : table.key()) {
      if (table.fields().get(position).defaultValue() != null) {
        requireOutsideKey(
            table, position, "a default for", "A resend could get another key than its first row.");
      }
    }
  }

  private static void requireOutsideKey(Table table, int position, String change, String reason) {
    if (table.key().contains(position)) {
      throw new WinnowException(
          SqlState.NOT_SUPPORTED,
          "%s key column \"%s\" is not supported"
              .formatted(change, table.fields().get(position).name()),
          reason);
    }
  }
}
