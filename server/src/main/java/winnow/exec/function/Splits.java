package winnow.exec.function;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;

/** Cuts text into pieces, for the functions that return them as rows or by their number. */
public final class Splits {
  private Splits() {}

  static void define(Library library) {
    for (String function : List.of("string_to_table", "regexp_split_to_table")) {
      library.factory(
          "piece of " + function + "(text,text,int4) text",
          (call, context) -> {
            BiFunction<String, String, List<String>> split = named(function);
            return Row.kernel(
                call,
                context,
                true,
                row -> {
                  List<String> pieces = split.apply(row.text(0), row.text(1));
                  return row.integer(2) < 1 || row.integer(2) > pieces.size()
                      ? null
                      : pieces.get(row.integer(2) - 1);
                });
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
