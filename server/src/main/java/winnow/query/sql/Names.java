package winnow.query.sql;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.query.plan.Expr;
import winnow.query.sql.rel.Exprs;
import winnow.query.sql.rel.Rel;

/**
 * The names that a FROM clause brings.
 *
 * @param tables what a qualified name may start with
 * @param columns what a bare name may be, in the order of {@code *}
 */
record Names(List<Names.Range> tables, List<Names.Column> columns) {
  static final Names NONE = new Names(List.of(), List.of());

  /**
   * A hidden column can be named, but is not part of {@code *}.
   *
   * @param later whether it got the name after the query's watermark. Such a name counts only where
   *     no other fits.
   */
  record Column(String name, Expr value, boolean hidden, boolean later) {
    Column(String name, Expr value, boolean hidden) {
      this(name, value, hidden, false);
    }
  }

  /** Only a table or view that has no alias has a schema. */
  record Range(@Nullable String schema, String name, List<Column> columns) {
    List<String> path(Column column) {
      return schema == null ? List.of(name, column.name()) : List.of(schema, name, column.name());
    }
  }

  static Names of(Bound query) {
    List<Column> columns = new ArrayList<>();
    for (int i = 0; i < query.outputs().size(); i++) {
      columns.add(new Column(query.names().get(i), query.outputs().get(i), false));
    }
    return new Names(List.of(), columns);
  }

  /** The same columns as one table, the first ones under new names. */
  Names as(String table, List<String> renamed) {
    List<Column> all = new ArrayList<>();
    int next = 0;
    for (Column column : columns) {
      boolean renames = !column.hidden() && next < renamed.size();
      all.add(renames ? new Column(renamed.get(next++), column.value(), false) : column);
    }
    if (next < renamed.size()) {
      throw SqlErrors.badReference(
          "table \"%s\" has %d columns available but %d columns specified"
              .formatted(table, next, renamed.size()));
    }
    return new Names(List.of(new Range(null, table, all)), all);
  }

  /** The same columns as one table, whose name may follow this schema. */
  Names in(@Nullable String schema, String table) {
    return new Names(List.of(new Range(schema, table, columns)), columns);
  }

  Names and(Names other) {
    for (Range range : other.tables) {
      if (table(range.name()) != null) {
        throw SqlErrors.repeated("table name \"" + range.name() + "\"");
      }
    }
    return new Names(Rel.concat(tables, other.tables), Rel.concat(columns, other.columns));
  }

  @Nullable Range table(String name) {
    return tables.stream().filter(range -> range.name().equals(name)).findAny().orElse(null);
  }

  static @Nullable Column find(List<Column> columns, String name) {
    Column found = null;
    for (Column column : columns) {
      if (!column.later() && column.name().equals(name)) {
        if (found != null) {
          throw SqlErrors.ambiguous("column reference \"" + name + "\"");
        }
        found = column;
      }
    }
    return found;
  }

  /** Finds a name that was given after the query's watermark, if only one column has had it. */
  static @Nullable Column findLater(List<Column> columns, String name) {
    List<Column> found =
        columns.stream().filter(one -> one.later() && one.name().equals(name)).distinct().toList();
    if (found.size() > 1) {
      throw new WinnowException(
          SqlState.INVALID_PARAMETER,
          "several columns have been named \"" + name + "\" since this query's watermark",
          "Use the name that the column had then, or name its table.");
    }
    return found.isEmpty() ? null : found.getFirst();
  }

  /** The name of a variable, for messages. */
  String describe(Expr variable) {
    List<String> path = path(variable);
    return String.join(".", path.subList(Math.max(0, path.size() - 2), path.size()));
  }

  /** The table, after its schema if it has one, and the column that a variable is. */
  List<String> path(Expr variable) {
    for (Range range : tables) {
      for (Column column : range.columns()) {
        if (column.value().equals(variable)) {
          return range.path(column);
        }
      }
    }
    return List.of("?column?");
  }

  /** The same for one of the columns. One that a join has merged has no table. */
  List<String> path(Column column) {
    return tables.stream()
        .filter(range -> range.columns().contains(column))
        .findFirst()
        .map(range -> range.path(column))
        .orElse(List.of(column.name()));
  }

  /** The variables behind all these names. */
  BitSet variables() {
    return Exprs.reads(
        Stream.concat(columns.stream(), tables.stream().flatMap(range -> range.columns().stream()))
            .map(Column::value)
            .toList());
  }
}
