package winnow.query.exec.function;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterables;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Effort;

/**
 * The functions of regular expressions. Among alternatives PostgreSQL takes the longest match and
 * Java the first, so the functions that return matched text look for the longest, and leave its
 * groups to {@link Captures}.
 */
final class Regexes {
  /** Compiling cannot be stopped, and may take the square of the length. */
  private static final int MAX_LENGTH = 32 << 10;

  private static final int READS_PER_CHECK = 4096;
  private static final Pattern GROUP_NUMBER = Pattern.compile("\\\\[1-9]");

  /** Only with a counted group or a back reference can Java be wrong about what matches. */
  private static final Pattern NEEDS_PARSING = Pattern.compile("\\)\\{|" + GROUP_NUMBER.pattern());

  private String source = "";
  private String flags = "";
  private Pattern pattern = Pattern.compile("");
  private @Nullable RegexParts parts;
  private final Map<String, Pattern> pieces = new HashMap<>();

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
      for (String kind : List.of("text", "char")) {
        define(
            library,
            "similar to(" + kind + ",text" + more + ") bool",
            (cache, row) ->
                cache
                    .matcher(
                        row.text(0), RegexSyntax.fromSimilar(row.text(1), row.text(2, "\\")), "")
                    .matches());
      }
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
                  throw RegexSyntax.invalid("it is too complex for so long a text");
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
        throw RegexSyntax.invalid("regular expression is too complex");
      }
      int mode =
          Pattern.DOTALL
              | (options.lastIndexOf('i') > options.lastIndexOf('c')
                      || regex.startsWith(RegexParts.IGNORE_CASE)
                  ? Pattern.CASE_INSENSITIVE
                  : 0);
      Pattern asWritten = compile(regex, mode);
      RegexParts parsed = NEEDS_PARSING.matcher(regex).find() ? new RegexParts(regex) : null;
      pattern =
          parsed != null && parsed.isUnrolled()
              ? compile(parsed.whole().source(), mode)
              : asWritten;
      source = regex;
      flags = options;
      parts = parsed;
      pieces.clear();
    }
    return matcher(pattern, text);
  }

  private static Pattern compile(String regex, int mode) {
    try {
      return Pattern.compile(RegexSyntax.translate(regex), mode);
    } catch (PatternSyntaxException malformed) {
      throw RegexSyntax.invalid(malformed.getDescription());
    }
  }

  private static Matcher matcher(Pattern pattern, String text) {
    return pattern
        .matcher(new Cancelable(text))
        .useTransparentBounds(true)
        .useAnchoringBounds(false);
  }

  private RegexParts parts() {
    if (parts == null) {
      parts = new RegexParts(source);
    }
    return parts;
  }

  /** The whole of a match and then its groups. Where there is no choice, Java's are right. */
  private List<@Nullable String> captured(MatchResult match, String text) {
    if (parts().groups() == 0 || parts().isStraight()) {
      return IntStream.rangeClosed(0, parts().groups()).mapToObj(match::group).toList();
    }
    int options = pattern.flags();
    Function<String, Pattern> compile = piece -> compile(piece, options);
    return Arrays.asList(
        new Captures(
                parts(),
                text,
                (options & Pattern.CASE_INSENSITIVE) != 0,
                piece -> matcher(pieces.computeIfAbsent(piece, compile), text))
            .of(match.start(), match.end()));
  }

  /** Finds the next match, with the preferred length among those that start first. */
  private boolean findBest(Matcher matcher, int from, String text) {
    Effort.tick();
    if (!matcher.find(from)) {
      return false;
    }
    if (parts().isStraight() || parts().endsWithText()) {
      return true;
    }
    int preference = parts().whole().traits().preference() < 0 ? -1 : 1;
    int start = matcher.start();
    int end =
        preference > 0
            ? Captures.reach(matcher, text, start, matcher.end(), text.length())
            : shortest(matcher, text, start, matcher.end());
    while (Captures.splitsPair(text, end) || !matcher.region(start, end).matches()) {
      Effort.tick();
      end -= preference;
    }
    return true;
  }

  /**
   * The first end of a match from {@code start}, given one at {@code found}. It halves the range,
   * but first asks whether any ends sooner at all, as few do.
   */
  private static int shortest(Matcher matcher, String text, int start, int found) {
    int least = start;
    int end = found;
    for (int probe = end - 1; least < end; probe = least + (end - least) / 2) {
      Effort.tick();
      int within = probe > start && Captures.splitsPair(text, probe) ? probe - 1 : probe;
      if (matcher.region(start, within).lookingAt()) {
        end = matcher.end();
      } else {
        least = probe + 1;
      }
    }
    return end;
  }

  private @Nullable String part(String text, String regex, int group) {
    Matcher matcher = matcher(text, regex, "");
    if (!findBest(matcher, 0, text)) {
      return null;
    }
    return group == 0 ? matcher.group() : groupsOrWhole(matcher, text).getFirst();
  }

  private List<@Nullable String> groupsOrWhole(MatchResult match, String text) {
    List<@Nullable String> all = captured(match, text);
    return all.size() == 1 ? all : all.subList(1, all.size());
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
            if (from > text.length() || !findBest(matcher, from, text)) {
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
    return found.hasNext() ? ArrayFunctions.textOf(groupsOrWhole(found.next(), text)) : null;
  }

  private String replace(String text, String regex, String with, String options) {
    StringBuilder out = new StringBuilder();
    boolean readsGroups = GROUP_NUMBER.matcher(with).find();
    int done = 0;
    for (MatchResult match : matches(text, regex, options)) {
      Row.checkTextLength((long) out.length() + match.start() - done + with.length());
      expand(
          with,
          readsGroups ? captured(match, text) : List.of(match.group()),
          out.append(text, done, match.start()));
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

  private static void expand(String with, List<@Nullable String> groups, StringBuilder out) {
    for (int at = 0; at < with.length(); at++) {
      char next = at + 1 < with.length() && with.charAt(at) == '\\' ? with.charAt(at + 1) : ' ';
      if (next == '&' || (next >= '1' && next <= '9')) {
        int group = next == '&' ? 0 : next - '0';
        String part = group < groups.size() ? Objects.toString(groups.get(group), "") : "";
        Row.checkTextLength((long) out.length() + part.length());
        out.append(part);
        at++;
      } else {
        out.append(with.charAt(at));
        at += next == '\\' ? 1 : 0;
      }
    }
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
      read();
      return text.charAt(index);
    }

    @Override
    public int length() {
      read();
      return text.length();
    }

    private void read() {
      if (++reads % READS_PER_CHECK == 0) {
        Effort.check();
      }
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
