package winnow.sql;

import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.sql.syntax.Term;
import winnow.value.ArrayText;

/** There are no array values. An array that is written out is the list of its elements. */
final class ArrayTerms {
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
}
