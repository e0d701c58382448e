package winnow.query.sql;

import static java.util.stream.Collectors.joining;

import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.base.value.ArrayText;
import winnow.base.value.Identifiers;
import winnow.base.value.ValueReader;
import winnow.base.value.ValueWriter;
import winnow.cluster.ledger.catalog.View;
import winnow.query.exec.function.QuotedTimes;
import winnow.query.sql.syntax.QueryParser;
import winnow.query.sql.syntax.QuerySyntax;
import winnow.query.sql.syntax.Sql;
import winnow.query.sql.syntax.Token;
import winnow.query.sql.syntax.Tokens;

/**
 * Spells out what only binding tells of a view's text, so that it depends neither on a connection's
 * zone nor on keys, which a dump adds after its views.
 */
final class ViewEdits {
  /** The classes of SQLSTATE that come from a query's text, and not from the moment. */
  private static final Set<String> FAULTS_OF_TEXT = Set.of("0A", "22", "42", "54");

  /** A text in place of the bytes {@code [from, to)}. */
  record Edit(int from, int to, String text) {}

  private ViewEdits() {}

  /**
   * None for a view that no longer binds.
   *
   * @param ends those of all its tokens
   * @param addsColumns whether the edits may name columns that the text does not
   * @param spellsOut whether stars and natural joins have to name their columns
   * @param aliases by schema and name, what the tables that have changed are now called
   */
  static List<Edit> of(
      Schemas schemas,
      View view,
      NavigableSet<Integer> ends,
      boolean addsColumns,
      boolean spellsOut,
      Map<List<String>, String> aliases) {
    try {
      return find(schemas, view, ends, addsColumns, spellsOut, aliases);
    } catch (WinnowException failure) {
      if (!FAULTS_OF_TEXT.contains(failure.state().code().substring(0, 2))) {
        throw failure;
      }
      return List.of();
    }
  }

  private static List<Edit> find(
      Schemas schemas,
      View view,
      NavigableSet<Integer> ends,
      boolean addsColumns,
      boolean spellsOut,
      Map<List<String>, String> aliases) {
    List<Token> tokens = new ArrayList<>();
    QueryParser parser = new QueryParser(new Tokens(view.sql(), tokens::add));
    QuerySyntax query = parser.statement();
    BindingContext statement = BindingContext.withoutViews(schemas);
    Set<String> times =
        QuotedTimes.during(() -> new QueryBinder(statement).bind(query, Scope.EMPTY.inside(view)));
    List<Edit> edits = new ArrayList<>();
    for (Token token : tokens) {
      if (view.zone() != null && times.contains(token.text()) && dependsOnZone(token.text())) {
        edits.add(withOffsets(token, ZoneId.of(view.zone())));
      }
    }
    if (spellsOut) {
      // Of two edits in one place, the first counts.
      statement
          .impliedColumns()
          .forEach(
              (syntax, columns) -> {
                Sql written = parser.placeOf(syntax);
                if (written != null) {
                  edits.addAll(
                      spelledOut(
                          syntax,
                          written,
                          columns.stream()
                              .map(column -> item(column, aliases))
                              .collect(joining(", ")),
                          ends));
                }
              });
    }
    statement
        .qualified()
        .forEach(
            (column, table) -> {
              Sql written = parser.qualifierOf(column);
              String alias =
                  table.schema() == null
                      ? null
                      : aliases.get(List.of(table.schema(), table.name()));
              if (written != null && alias != null && !isNamed(written, alias)) {
                edits.add(new Edit(written.from(), written.to(), alias));
              }
            });
    if (!addsColumns) {
      return edits;
    }
    statement
        .dependents()
        .forEach(
            (select, columns) -> {
              int end = Objects.requireNonNull(ends.floor(parser.afterGrouping(select)));
              edits.add(
                  new Edit(
                      end,
                      end,
                      columns.stream()
                          .map(column -> ", " + item(column, aliases))
                          .collect(joining())));
            });
    return edits;
  }

  private static List<Edit> spelledOut(
      Object syntax, Sql written, String columns, NavigableSet<Integer> ends) {
    int end = Objects.requireNonNull(ends.floor(written.to()));
    return syntax instanceof QuerySyntax.Join
        ? List.of(
            new Edit(written.from(), Objects.requireNonNull(ends.higher(written.from())), ""),
            new Edit(end, end, columns.isEmpty() ? " ON true" : " USING (" + columns + ")"))
        : List.of(new Edit(written.from(), end, " " + columns + " "));
  }

  private static boolean isNamed(Sql qualifier, String alias) {
    Tokens in = new Tokens(qualifier.toString());
    return Identifiers.quote(in.take().text()).equals(alias) && !in.sees(".");
  }

  private static boolean dependsOnZone(String constant) {
    ZoneId utc = ZoneOffset.UTC;
    return !shown(constant, ZoneOffset.MIN, utc).equals(shown(constant, ZoneOffset.MAX, utc));
  }

  private static Edit withOffsets(Token time, ZoneId zone) {
    return new Edit(
        time.written().from(), time.written().to(), "'" + shown(time.text(), zone, zone) + "'");
  }

  private static boolean isArray(String constant) {
    return constant.strip().startsWith("{");
  }

  private static String shown(String constant, ZoneId readIn, ZoneId zone) {
    if (isArray(constant)) {
      return ArrayText.elements(constant).stream()
          .map(time -> ArrayText.quote(time == null ? null : shown(time, readIn, zone)))
          .collect(joining(",", "{", "}"));
    }
    return ValueWriter.text(Type.TIMESTAMPTZ, zone)
        .string(ValueReader.parse(Type.TIMESTAMPTZ, readIn, constant), 0);
  }

  private static String item(List<String> column, Map<List<String>, String> aliases) {
    if (column.size() == 1) {
      return Identifiers.quote(column.getFirst());
    }
    List<String> table = column.subList(0, column.size() - 1);
    return "%s.%s"
        .formatted(
            aliases.getOrDefault(table, Identifiers.quote(table.getLast())),
            Identifiers.quote(column.getLast()));
  }
}
