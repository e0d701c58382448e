package winnow.sql;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import winnow.sql.rel.Rel;
import winnow.sql.syntax.Term;
import winnow.value.ArrayText;

/** There are no array values. An array that is written out is the list of its elements. */
final class ArrayTerms {
  private static final Map<String, String> ROW_FUNCTIONS =
      Map.of(
          "string_to_array", "string_to_table", "regexp_split_to_array", "regexp_split_to_table");

  private ArrayTerms() {}

  /** The elements of {@code ARRAY[1,2]} or <code>'{1,2}'::int[]</code>; null for anything else. */
  static @Nullable List<Term> elements(Term array) {
    return switch (array) {
      case Term.Array(List<Term> elements) -> elements;
      case Term.Text(String text) ->
          ArrayText.elements(text).stream()
              .<Term>map(element -> element == null ? new Term.Null() : new Term.Text(element))
              .toList();
      case Term.Cast(Term operand, Term.TypeName type) when type.array() -> {
        List<Term> elements = elements(operand);
        Term.TypeName each = new Term.TypeName(type.name(), type.modifiers(), false);
        yield elements == null
            ? null
            : elements.stream().<Term>map(element -> new Term.Cast(element, each)).toList();
      }
      default -> null;
    };
  }

  /** The call that returns this array's elements as rows; null if there is none. */
  static Term.@Nullable Call asRows(Term array) {
    return array instanceof Term.Call call
            && ROW_FUNCTIONS.containsKey(call.name())
            && call.equals(Term.Call.of(call.name(), call.arguments()))
        ? Term.Call.of(requireNonNull(ROW_FUNCTIONS.get(call.name())), call.arguments())
        : null;
  }

  /** An element of the array that a function would make, stated without the array; else null. */
  static @Nullable Term withoutArray(Term term) {
    if (!(term instanceof Term.Subscript(Term.Call array, Term index))) {
      return null;
    }
    Term.Call rows = array.name().equals("regexp_match") ? array : asRows(array);
    return rows == null || rows.arguments().size() != 2
        ? null
        : Term.Call.of("piece of " + rows.name(), Rel.concat(rows.arguments(), List.of(index)));
  }
}
