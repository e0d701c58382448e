package winnow.query.exec.function;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.ContiguousSet;
import com.google.common.collect.Iterables;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Effort;
import winnow.base.row.WinnowException;

/**
 * PostgreSQL's regular expressions, translated to Java's. Among alternatives PostgreSQL takes the
 * longest match and Java the first, so the functions that return matched text look for the longest.
 */
final class Regexes {
  private static final List<String> CLASSES =
      List.of(
          "Alnum", "Alpha", "Blank", "Cntrl", "Digit", "Graph", "Lower", "Print", "Punct", "Space",
          "Upper", "XDigit");

  /** Compiling cannot be stopped, and may take the square of the length. */
  private static final int MAX_LENGTH = 32 << 10;

  private static final int READS_PER_CHECK = 4096;
  private static final Pattern HEX_CODE = Pattern.compile("\\\\x(\\p{XDigit}+)");

  private String source = "";
  private String flags = "";
  private int preference;
  private Pattern pattern = Pattern.compile("");

  static void define(Library library) {
    for (String kind : List.of("text", "char")) {
      define(
          library,
          "~(" + kind + ",text) bool",
          (cache, row) -> cache.matcher(row.text(0), row.text(1), "").find());
      define(
          library,
          "~*(" + kind + ",text) bool",
          (cache, row) -> cache.matcher(row.text(0), row.text(1), "i").find());
    }
    for (String more : List.of("", ",text")) {
      define(
          library,
          "regexp_like(text,text" + more + ") bool",
          (cache, row) -> cache.matcher(row.text(0), row.text(1), row.text(2, "")).find());
      define(
          library,
          "regexp_match(text,text" + more + ") text",
          (cache, row) -> cache.groups(row.text(0), row.text(1), row.text(2, "")));
      define(
          library,
          "regexp_replace(text,text,text" + more + ") text",
          (cache, row) -> cache.replace(row.text(0), row.text(1), row.text(2), row.text(3, "")));
      define(
          library,
          "similar to(text,text" + more + ") bool",
          (cache, row) ->
              cache
                  .matcher(row.text(0), fromSimilar(row.text(1), row.text(2, "\\")), "")
                  .matches());
    }
    define(
        library,
        "regexp_count(text,text) int4",
        (cache, row) -> Iterables.size(cache.matches(row.text(0), row.text(1), "g")));
    define(
        library,
        "regexp_instr(text,text) int4",
        (cache, row) -> {
          Matcher matcher = cache.matcher(row.text(0), row.text(1), "");
          return matcher.find() ? row.text(0).codePointCount(0, matcher.start()) + 1 : 0;
        });

    define(
        library,
        "substring(text,text) text",
        (cache, row) -> cache.part(row.text(0), row.text(1), 1));
    define(
        library,
        "regexp_substr(text,text) text",
        (cache, row) -> cache.part(row.text(0), row.text(1), 0));
  }

  private static void define(
      Library library, String signature, BiFunction<Regexes, Row, @Nullable Object> function) {
    library.factory(
        signature,
        (call, context) -> {
          Regexes cache = new Regexes();
          return Row.kernel(
              call,
              context,
              true,
              row -> {
                try {
                  return function.apply(cache, row);
                } catch (StackOverflowError tooDeep) {
                  throw invalid("it is too complex for so long a text");
                }
              });
        });
  }

  private Matcher matcher(String text, String regex, String options) {
    if (!regex.equals(source) || !options.equals(flags)) {
      if (!options.matches("[gic]*")) {
        throw FunctionErrors.unsupported("the regular expression option \"" + options + "\"");
      }
      if (regex.length() > MAX_LENGTH) {
        throw invalid("regular expression is too complex");
      }
      try {
        pattern =
            Pattern.compile(
                translate(regex),
                Pattern.DOTALL
                    | (options.lastIndexOf('i') > options.lastIndexOf('c')
                        ? Pattern.CASE_INSENSITIVE
                        : 0));
      } catch (PatternSyntaxException malformed) {
        throw invalid(malformed.getDescription());
      }
      source = regex;
      preference = preference(regex);
      flags = options;
    }
    return pattern
        .matcher(new Cancelable(text))
        .useTransparentBounds(true)
        .useAnchoringBounds(false);
  }

  /**
   * 1 if the whole match is the longest, -1 if it is the shortest, and 0 if Java's first will do.
   * An alternative at the top decides, or else the first quantifier.
   */
  private static int preference(String regex) {
    String bare =
        regex
            .replaceAll("(?s)\\\\.|\\[\\^?]?(\\[:\\w+:]|\\\\.|[^]])*]|\\{\\d+}\\??", "x")
            .replace("(?", "(");
    String top = bare;
    for (String outer = ""; !outer.equals(top); top = top.replaceAll("\\([^()]*\\)", "x")) {
      outer = top;
    }
    if (!top.contains("|") && bare.matches("(?s)[^*+?}|]*[*+?}]\\?.*")) {
      return -1;
    }
    return bare.matches("(?s).*(\\||\\)[*+?{]|[*+?}]\\?).*") ? 1 : 0;
  }

  /** Finds the next match, with the preferred length among those that start first. */
  private boolean findBest(Matcher matcher, int from, int length) {
    Effort.tick();
    if (!matcher.find(from)) {
      return false;
    }
    if (preference == 0) {
      return true;
    }
    int start = matcher.start();
    int end = preference > 0 ? length : start;
    while (!matcher.region(start, end).matches()) {
      Effort.tick();
      end -= preference;
    }
    return true;
  }

  private @Nullable String part(String text, String regex, int group) {
    Matcher matcher = matcher(text, regex, "");
    return findBest(matcher, 0, text.length())
        ? matcher.group(Math.min(group, matcher.groupCount()))
        : null;
  }

  /**
   * The matches that do not overlap: only the first, without the option g. Each is valid until the
   * next is sought.
   */
  private Iterable<MatchResult> matches(String text, String regex, String options) {
    Matcher matcher = matcher(text, regex, options);
    return () ->
        new AbstractIterator<>() {
          private int from;

          @Override
          protected @Nullable MatchResult computeNext() {
            if (from > text.length() || !findBest(matcher, from, text.length())) {
              return endOfData();
            }
            int end = matcher.end();
            from =
                !options.contains("g")
                    ? Integer.MAX_VALUE
                    : end > matcher.start()
                        ? end
                        : end
                            + (end < text.length()
                                ? Character.charCount(text.codePointAt(end))
                                : 1);
            return matcher;
          }
        };
  }

  /** The array of the first match's groups, or of the whole match if it has none. */
  private @Nullable String groups(String text, String regex, String options) {
    if (options.contains("g")) {
      throw FunctionErrors.invalid("regexp_match() does not support the \"global\" option");
    }
    Iterator<MatchResult> found = matches(text, regex, options).iterator();
    if (found.hasNext()) {
      MatchResult match = found.next();
      return ArrayFunctions.textOf(
          Iterables.transform(
              ContiguousSet.closed(Math.min(1, match.groupCount()), match.groupCount()),
              match::group));
    }
    return null;
  }

  private String replace(String text, String regex, String with, String options) {
    StringBuilder out = new StringBuilder();
    int done = 0;
    for (MatchResult match : matches(text, regex, options)) {
      expand(with, match, out.append(text, done, match.start()));
      Row.checkTextLength(out.length());
      done = match.end();
    }
    return out.append(text, done, text.length()).toString();
  }

  /** An empty match at either end, or right after another, cuts nothing. */
  Iterable<String> split(String text, String regex) {
    Iterator<MatchResult> matches = matches(text, regex, "g").iterator();
    return Splits.pieces(
        text,
        done -> {
          while (matches.hasNext()) {
            MatchResult match = matches.next();
            if (match.start() < text.length() && match.end() > done) {
              return new Splits.Gap(match.start(), match.end());
            }
          }
          return null;
        });
  }

  private static void expand(String with, MatchResult matcher, StringBuilder out) {
    for (int at = 0; at < with.length(); at++) {
      char next = at + 1 < with.length() && with.charAt(at) == '\\' ? with.charAt(at + 1) : ' ';
      if (next == '&' || (next >= '1' && next <= '9')) {
        int group = next == '&' ? 0 : next - '0';
        out.append(group <= matcher.groupCount() ? Objects.toString(matcher.group(group), "") : "");
        Row.checkTextLength(out.length());
        at++;
      } else {
        out.append(with.charAt(at));
        at += next == '\\' ? 1 : 0;
      }
    }
  }

  private static String translate(String regex) {
    StringBuilder out = new StringBuilder();
    for (int at = 0; at < regex.length(); at++) {
      char unit = regex.charAt(at);
      Matcher code = HEX_CODE.matcher(regex).region(at, regex.length());
      if (code.lookingAt()) {
        out.append("\\x{").append(code.group(1)).append('}');
        at = code.end() - 1;
      } else if (unit == '\\' && at + 1 < regex.length()) {
        out.append(escape(regex.charAt(++at)));
      } else if (unit == '[') {
        at = bracket(regex, at, out);
      } else if (unit == '$') {
        out.append("\\z");
      } else if (unit == '{'
          && (at + 1 == regex.length() || !Character.isDigit(regex.charAt(at + 1)))) {
        out.append("\\{");
      } else if (regex.startsWith("(?", at)
          && !regex.substring(at + 2).matches("(?s)([:=!]|<[=!]|i\\)).*")) {
        throw FunctionErrors.unsupported("that embedded option of a regular expression");
      } else {
        out.append(unit);
      }
    }
    return out.toString();
  }

  private static String escape(char unit) {
    return switch (unit) {
      case 'y' -> "\\b";
      case 'Y' -> "\\B";
      case 'm' -> "\\b(?=\\w)";
      case 'M' -> "\\b(?<=\\w)";
      case 'Z' -> "\\z";
      case 'b' -> "\\x08";
      case 'B' -> "\\\\";
      case 'v' -> "\\x0B";
      default -> {
        if (Character.isLetter(unit) && "AadDefnrsStuwWx".indexOf(unit) < 0) {
          throw invalid("invalid escape \\ sequence");
        }
        yield "\\" + unit;
      }
    };
  }

  /** Translates a bracket expression, and returns where it ends. */
  private static int bracket(String regex, int start, StringBuilder out) {
    int first = regex.startsWith("[^", start) ? start + 2 : start + 1;
    out.append(regex, start, first);
    for (int at = first; at < regex.length(); at++) {
      char unit = regex.charAt(at);
      if (unit == ']' && at > first) {
        out.append(unit);
        return at;
      } else if (regex.startsWith("[:", at) && regex.indexOf(":]", at + 2) > 0) {
        String name = regex.substring(at + 2, regex.indexOf(":]", at + 2));
        out.append("\\p{")
            .append(
                CLASSES.stream()
                    .filter(name::equalsIgnoreCase)
                    .findAny()
                    .orElseThrow(() -> invalid("invalid character class")))
            .append('}');
        at += name.length() + 3;
      } else if (unit == '\\' && at + 1 < regex.length()) {
        out.append(escape(regex.charAt(++at)));
      } else {
        out.append("[]&".indexOf(unit) >= 0 ? "\\" : "").append(unit);
      }
    }
    throw invalid("brackets [] not balanced");
  }

  private static String fromSimilar(String pattern, String escape) {
    StringBuilder out = new StringBuilder();
    boolean inBracket = false;
    for (int at = 0; at < pattern.length(); at++) {
      char unit = pattern.charAt(at);
      if (escape.indexOf(unit) >= 0 && at + 1 < pattern.length()) {
        out.append('\\').append(pattern.charAt(++at));
      } else if (inBracket || unit == '[') {
        out.append(unit == '\\' ? "\\" : "").append(unit);
        inBracket = unit != ']';
      } else {
        out.append(
            unit == '%'
                ? ".*"
                : unit == '_' ? "." : (".^$\\".indexOf(unit) >= 0 ? "\\" : "") + unit);
      }
    }
    return out.toString();
  }

  private static WinnowException invalid(String reason) {
    return FunctionErrors.coded("2201B", "invalid regular expression: " + reason);
  }

  /** Lets a match that backtracks without end be stopped. */
  private static final class Cancelable implements CharSequence {
    private final String text;
    private int reads;

    Cancelable(String text) {
      this.text = text;
    }

    @Override
    public char charAt(int index) {
      if (++reads % READS_PER_CHECK == 0) {
        Effort.check();
      }
      return text.charAt(index);
    }

    @Override
    public int length() {
      return text.length();
    }

    @Override
    public CharSequence subSequence(int from, int to) {
      return text.substring(from, to);
    }

    @Override
    public String toString() {
      return text;
    }
  }
}
