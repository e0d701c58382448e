package winnow.door.session.syntax;

import java.util.List;
import java.util.stream.Stream;
import winnow.base.row.Field;
import winnow.query.sql.syntax.Sql;

/**
 * Flyway makes its table of migrations without a key, adds the key and an index afterwards, and
 * leaves one column to a default. No other table may do so. This one is known by its columns, since
 * its name can be chosen.
 */
public final class FlywayHistory {
  static final String KEY = "installed_rank";
  static final String TIME = "installed_on";

  private FlywayHistory() {}

  public static boolean is(List<Field> fields) {
    return fields.getFirst().name().equals(KEY)
        && fields.stream().anyMatch(field -> field.name().equals(TIME) && field.notNull());
  }

  /** Whether it adds a row to such a table, going by its columns, and gives no time. */
  public static boolean lacksTime(Statement.Insert insert) {
    return insert.values() && insert.columns().contains(KEY) && !insert.columns().contains(TIME);
  }

  /** The INSERT of one row, with the default written out. */
  public static Statement.Insert withTime(Statement.Insert insert) {
    String row = Script.query(insert.source());
    return new Statement.Insert(
        insert.table(),
        Stream.concat(insert.columns().stream(), Stream.of(TIME)).toList(),
        Sql.of(row.substring(0, Math.max(0, row.length() - 1)) + ", now())"),
        true,
        insert.parameters(),
        insert.conflictTarget(),
        insert.returning());
  }
}
