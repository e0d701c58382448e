package winnow.query.exec.function;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;

/** Cuts text into pieces, for the functions that return them as rows or as an array. */
public final class Splits {
  private Splits() {}

  static void define(Library library) {
    for (String function : List.of("string_to_", "regexp_split_to_")) {
      library.factory(
          function + "array(text,text) text",
          (call, context) -> {
            BiFunction<String, String, List<String>> split = named(function + "table");
            return Row.kernel(
                call,
                context,
                false,
                row ->
                    row.isNull(0)
                        ? null
                        : !row.isNull(1)
                            ? ArrayFunctions.textOf(split.apply(row.text(0), row.text(1)))
                            : function.equals("string_to_")
                                ? ArrayFunctions.textOf(
                                    row.text(0).codePoints().mapToObj(Character::toString).toList())
                                : null);
          });
    }
  }

  /** string_to_table or regexp_split_to_table, for one thread. */
  public static BiFunction<String, String, List<String>> named(String function) {
    return function.equals("string_to_table")
        ? (text, separator) -> text.isEmpty() ? List.of() : at(text, separator)
        : new Regexes()::split;
  }

  private static List<String> at(String text, String separator) {
    List<String> parts = new ArrayList<>();
    int done = 0;
    for (int at;
        !separator.isEmpty() && (at = text.indexOf(separator, done)) >= 0;
        done = at + separator.length()) {
      parts.add(text.substring(done, at));
    }
    parts.add(text.substring(done));
    return parts;
  }
}
