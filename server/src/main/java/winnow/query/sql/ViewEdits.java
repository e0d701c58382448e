package winnow.query.sql;

import static java.util.stream.Collectors.joining;

import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.base.value.ArrayText;
import winnow.base.value.Identifiers;
import winnow.base.value.ValueReader;
import winnow.base.value.ValueWriter;
import winnow.cluster.ledger.Catalog;
import winnow.cluster.ledger.View;
import winnow.query.exec.function.QuotedTimes;
import winnow.query.sql.syntax.QueryParser;
import winnow.query.sql.syntax.QuerySyntax;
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
   * None for a view that reads system tables or what the catalog hides, or that no longer binds.
   *
   * @param ends those of all its tokens
   */
  static List<Edit> of(Catalog catalog, View view, NavigableSet<Integer> ends) {
    try {
      return find(catalog, view, ends);
    } catch (WinnowException failure) {
      if (!FAULTS_OF_TEXT.contains(failure.state().code().substring(0, 2))) {
        throw failure;
      }
      return List.of();
    }
  }

  private static List<Edit> find(Catalog catalog, View view, NavigableSet<Integer> ends) {
    List<Token> tokens = new ArrayList<>();
    QueryParser parser = new QueryParser(new Tokens(view.sql(), tokens::add));
    QuerySyntax query = parser.statement();
    BindingContext statement =
        BindingContext.withoutViews(new Schemas(catalog, (_, _) -> null, _ -> 1));
    Set<String> times =
        QuotedTimes.during(() -> new QueryBinder(statement).bind(query, Scope.EMPTY.inside(view)));
    List<Edit> edits = new ArrayList<>();
    for (Token token : tokens) {
      if (view.zone() != null && times.contains(token.text())) {
        String fixed = withOffsets(token.text(), ZoneId.of(view.zone()));
        if (fixed != null) {
          edits.add(new Edit(token.written().from(), token.written().to(), "'" + fixed + "'"));
        }
      }
    }
    statement
        .dependents()
        .forEach(
            (select, columns) -> {
              int end = Objects.requireNonNull(ends.floor(parser.afterGrouping(select)));
              edits.add(
                  new Edit(end, end, columns.stream().map(ViewEdits::item).collect(joining())));
            });
    return edits;
  }

  /** Null if the time, or the array of times, is the same in every zone. */
  private static @Nullable String withOffsets(String constant, ZoneId zone) {
    return shown(constant, ZoneOffset.MIN, zone).equals(shown(constant, ZoneOffset.MAX, zone))
        ? null
        : shown(constant, zone, zone);
  }

  private static String shown(String constant, ZoneId readIn, ZoneId zone) {
    if (constant.strip().startsWith("{")) {
      return ArrayText.elements(constant).stream()
          .map(time -> ArrayText.quote(time == null ? null : shown(time, readIn, zone)))
          .collect(joining(",", "{", "}"));
    }
    return ValueWriter.text(Type.TIMESTAMPTZ, zone)
        .string(ValueReader.parse(Type.TIMESTAMPTZ, readIn, constant), 0);
  }

  private static String item(List<String> column) {
    return column.stream().map(Identifiers::quote).collect(joining(".", ", ", ""));
  }
}
