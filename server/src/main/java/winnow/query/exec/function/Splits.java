package winnow.query.exec.function;

import com.google.common.collect.AbstractIterator;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Effort;

/** Cuts text into pieces, for the functions that return them as rows or as an array. */
public final class Splits {
  private Splits() {}

  static void define(Library library) {
    for (String function : List.of("string_to_", "regexp_split_to_")) {
      library.factory(
          function + "array(text,text) text",
          (call, context) -> {
            BiFunction<String, String, Iterable<String>> split = named(function + "table");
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
                                ? ArrayFunctions.textOf(characters(row.text(0)))
                                : null);
          });
    }
  }

  /** string_to_table or regexp_split_to_table, for one thread. */
  public static BiFunction<String, String, Iterable<String>> named(String function) {
    return function.equals("string_to_table")
        ? (text, separator) -> text.isEmpty() ? List.of() : at(text, separator)
        : new Regexes()::split;
  }

  private static Iterable<String> at(String text, String separator) {
    return pieces(
        text,
        done -> {
          int at = separator.isEmpty() ? -1 : ByteSearch.indexOf(text, separator, done);
          return at < 0 ? null : new Gap(at, at + separator.length());
        });
  }

  private static Iterable<String> characters(String text) {
    return () -> text.codePoints().mapToObj(Character::toString).iterator();
  }

  /** What lies between two pieces. */
  record Gap(int start, int end) {}

  /** The pieces, cut as they are asked for, given the next gap from a position on. For one pass. */
  static Iterable<String> pieces(String text, IntFunction<@Nullable Gap> gaps) {
    return () ->
        new AbstractIterator<>() {
          private int done;

          @Override
          protected @Nullable String computeNext() {
            if (done < 0) {
              return endOfData();
            }
            Effort.tick();
            Gap gap = gaps.apply(done);
            String piece = text.substring(done, gap == null ? text.length() : gap.start);
            done = gap == null ? -1 : gap.end;
            return piece;
          }
        };
  }
}
