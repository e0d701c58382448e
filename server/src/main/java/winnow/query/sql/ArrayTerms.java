package winnow.query.sql;

import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import winnow.query.exec.function.QuotedTimes;
import winnow.query.sql.syntax.QuerySyntax;
import winnow.query.sql.syntax.Term;
import winnow.query.sql.syntax.Tokens;

/** An array that is written out can be used as the list of its elements. */
final class ArrayTerms {

  private ArrayTerms() {}

  /** The elements of {@code ARRAY[1,2]} or <code>'{1,2}'::int[]</code>; null for anything else. */
  static @Nullable List<Term> elements(Term array) {
    return switch (array) {
      case Term.Array(List<Term> elements) -> elements;
      case Term.Text(String text) ->
          QuotedTimes.elements(text).stream()
              .<Term>map(element -> element == null ? new Term.Null() : new Term.Text(element))
              .toList();
      case Term.Cast(Term operand, Term.TypeName type) when type.array() -> {
        List<Term> elements = elements(operand);
        if (elements != null && elements.stream().anyMatch(Term.Array.class::isInstance)) {
          throw Tokens.unsupported("an array of arrays");
        }
        Term.TypeName each = new Term.TypeName(type.name(), type.modifiers(), false);
        yield elements == null
            ? null
            : elements.stream().<Term>map(element -> new Term.Cast(element, each)).toList();
      }
      default -> null;
    };
  }

  /** {@code ARRAY(query)} as an aggregate of the query's rows. */
  static Term aggregated(QuerySyntax query) {
    Term all =
        Term.Call.of(
            "coalesce",
            Term.Call.of("array_agg", new Term.Name(List.of("x"))),
            new Term.Text("{}"));
    QuerySyntax.From rows =
        new QuerySyntax.Aliased(new QuerySyntax.Derived(query, false), "elements", List.of("x"));
    return new Term.Subquery(QuerySyntax.select(all, rows));
  }

  /** A percentile of several fractions as an array of single ones, which is NULL over no rows. */
  static Term percentiles(Term.Call call, List<Term> fractions) {
    Function<Term, Term> at =
        fraction ->
            new Term.Call(
                call.name(), List.of(fraction), false, call.order(), true, call.filter(), null);
    Term any =
        Term.Operator.of("not", Term.Operator.of("is null", at.apply(new Term.Numeral("0"))));
    return new Term.Case(
        null, List.of(any), List.of(new Term.Array(fractions.stream().map(at).toList())), null);
  }
}
