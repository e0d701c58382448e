package winnow.query.sql.syntax;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.query.sql.syntax.Term.Ordering;

/** A query as written. */
public record QuerySyntax(
    List<QuerySyntax.With> with,
    QuerySyntax.Body body,
    List<Ordering> order,
    @Nullable Term limit,
    @Nullable Term offset,
    boolean ties) {

  public static final int MAX_COLUMNS = 1664;

  public static WinnowException tooManyColumns() {
    return new WinnowException(
        SqlState.TOO_MANY_COLUMNS, "target lists can have at most " + MAX_COLUMNS + " entries");
  }

  public static QuerySyntax of(Body body) {
    return new QuerySyntax(List.of(), body, List.of(), null, null, false);
  }

  /** {@code SELECT item FROM from}, or without FROM. */
  public static QuerySyntax select(Term item, From... from) {
    List<Item> items = List.of(new Item(item, null));
    return of(new Select(null, items, List.of(from), null, List.of(), null, Map.of()));
  }

  /** One entry of a WITH clause. Under RECURSIVE it may refer to itself. */
  public record With(String name, List<String> columns, QuerySyntax query, boolean recursive) {}

  /** A query without its WITH, ORDER BY and LIMIT. */
  public sealed interface Body {}

  /**
   * A SELECT.
   *
   * @param distinctOn null without DISTINCT, and empty for DISTINCT on all columns
   * @param groupingSets empty without GROUP BY; a plain GROUP BY is one set
   */
  public record Select(
      @Nullable List<Term> distinctOn,
      List<Item> items,
      List<From> from,
      @Nullable Term where,
      List<List<Term>> groupingSets,
      @Nullable Term having,
      Map<String, Term.Window> windows)
      implements Body {}

  /** VALUES. */
  public record Values(List<List<Term>> rows) implements Body {}

  /** UNION, INTERSECT or EXCEPT of two or more queries, from left to right. */
  public record SetOperation(String operator, boolean all, List<QuerySyntax> inputs)
      implements Body {}

  /** A query in parentheses that has clauses of its own. */
  public record Nested(QuerySyntax query) implements Body {}

  /** One entry of a select list. */
  public record Item(Term term, @Nullable String alias) {}

  /** One entry of a FROM clause. */
  public sealed interface From {}

  /** A table or a WITH entry, by name. */
  public record Named(@Nullable String schema, String name) implements From {}

  /** A subquery. */
  public record Derived(QuerySyntax query, boolean lateral) implements From {}

  /** A function that returns rows. */
  public record Function(Term.Call call, boolean ordinality) implements From {}

  /** {@code from AS name (columns)}. */
  public record Aliased(From from, String name, List<String> columns) implements From {}

  /** A join: inner, left, right or full. A cross join is an inner one without a condition. */
  public record Join(
      String kind, From left, From right, @Nullable Term on, List<String> using, boolean natural)
      implements From {}
}
