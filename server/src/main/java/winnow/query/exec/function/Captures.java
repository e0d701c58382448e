package winnow.query.exec.function;

import static winnow.query.exec.function.RegexPart.UNBOUNDED;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.regex.Matcher;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Effort;

/**
 * What the groups of a match capture. Java gives each the first text that lets the rest match.
 * PostgreSQL gives each piece, from left to right, the longest that does, or the shortest if the
 * piece is lazy. So Java is only asked whether a piece matches a given stretch of the text.
 */
final class Captures {
  /** Where a repetition has got to, and how many more rounds it needs and may have. */
  private record Progress(int at, int least, int most) {
    Progress after(int end) {
      return new Progress(end, Math.max(0, least - 1), most == UNBOUNDED ? most : most - 1);
    }
  }

  private final RegexParts regex;
  private final String text;
  private final boolean ignoreCase;
  private final Function<String, Matcher> compile;
  private final Map<String, Matcher> matchers = new HashMap<>();
  private @Nullable String[] groups = {};
  private boolean asksRest;

  /** {@code compile} gives the matcher of a piece over the text. */
  Captures(RegexParts regex, String text, boolean ignoreCase, Function<String, Matcher> compile) {
    this.regex = regex;
    this.text = text;
    this.ignoreCase = ignoreCase;
    this.compile = compile;
  }

  /** The whole match, and then each group. */
  @Nullable String[] of(int start, int end) {
    groups = new String[regex.groups() + 1];
    if (!capture(regex.whole(), start, end)) {
      throw RegexParts.doubtfulReference();
    }
    groups[0] = text.substring(start, end);
    return groups;
  }

  /** The piece's source matches here, so only a back reference can make it fail. */
  private boolean capture(RegexPart part, int from, int to) {
    @Nullable String[] before = saved();
    boolean done =
        switch (part.shape()) {
          case RegexPart.Plain() -> true;
          case RegexPart.Group(int number, RegexPart content) -> {
            groups[number] = text.substring(from, to);
            yield capture(content, from, to);
          }
          case RegexPart.BackReference(int number) -> {
            String known = captured(number);
            yield known != null
                && known.length() == to - from
                && text.regionMatches(ignoreCase, from, known, 0, to - from);
          }
          case RegexPart.Sequence(RegexPart first, RegexPart rest) ->
              cut(first, from, to, at -> captureBoth(first, rest, from, at, to)) >= 0;
          case RegexPart.Choice(var branches) ->
              branches.stream()
                  .anyMatch(
                      branch -> matches(branch.source(), from, to) && capture(branch, from, to));
          case RegexPart.Repeat repeat -> repeat(repeat, from, to);
        };
    groups = done ? groups : before;
    return done;
  }

  private boolean captureBoth(RegexPart first, RegexPart rest, int from, int at, int to) {
    if (!bothMatch(first, rest, from, at, to)) {
      return false;
    }
    @Nullable String[] before = saved();
    boolean done = capture(first, from, at) && capture(rest, at, to);
    groups = done ? groups : before;
    return done;
  }

  /** A match reads its whole stretch, and a failure seldom does. So the last to fail goes first. */
  private boolean bothMatch(RegexPart first, RegexPart rest, int from, int at, int to) {
    for (int side = 0; side < 2; side++) {
      if (!(asksRest ? matches(rest.source(), at, to) : matches(first.source(), from, at))) {
        return false;
      }
      asksRest = !asksRest;
    }
    return true;
  }

  private @Nullable String[] saved() {
    return regex.whole().traits().refersBack() ? groups.clone() : groups;
  }

  /** Only the last round's groups are kept. A round is empty only if it has to be. */
  private boolean repeat(RegexPart.Repeat repeat, int from, int to) {
    RegexPart each = repeat.each();
    if (from == to) {
      boolean none = repeat.least() == 0;
      return (none && each.traits().preference() < 0)
          || (matches(each.source(), from, to) && capture(each, from, to))
          || none;
    }
    @Nullable String[] before = groups;
    if (rounds(repeat, from, to, false)) {
      return true;
    }
    groups = before;
    return rounds(repeat, from, to, true);
  }

  /**
   * If each round takes what it prefers and the last ends in the right place, they are the right
   * ones. Only otherwise need each look whether the rest can still match. That look takes a back
   * reference for any text, so a round may yet lead nowhere, and must then end elsewhere.
   */
  private boolean rounds(RegexPart.Repeat repeat, int from, int to, boolean looksAhead) {
    RegexPart each = repeat.each();
    boolean retries =
        looksAhead
            && each.traits().refersBack()
            && !(each.shape() instanceof RegexPart.BackReference);
    @Nullable String[] before = groups;
    Deque<Progress> earlier = new ArrayDeque<>();
    Set<Progress> hopeless = new HashSet<>();
    Progress done = new Progress(from, repeat.least(), repeat.most());
    while (done.at < to
        || (done.least > 0 && !(matches(each.source(), to, to) && capture(each, to, to)))) {
      Progress start = done;
      String rest = each.repeated(start.after(to).least, start.after(to).most);
      IntPredicate fits =
          end -> {
            if (end == start.at
                || (retries && hopeless.contains(start.after(end)))
                || !matches(each.source(), start.at, end)
                || (looksAhead && !matches(rest, end, to))) {
              return false;
            }
            groups = before.clone();
            return capture(each, start.at, end);
          };
      int end = start.most == 0 ? -1 : cut(each, start.at, to, fits);
      if (end >= 0) {
        if (retries) {
          earlier.push(start);
        }
        done = start.after(end);
      } else if (earlier.isEmpty()) {
        return false;
      } else {
        hopeless.add(start);
        done = earlier.pop();
      }
    }
    return true;
  }

  /** The end for a piece that fits, and that it prefers; -1 if there is none. */
  private int cut(RegexPart part, int from, int to, IntPredicate fits) {
    if (part.shape() instanceof RegexPart.BackReference(int number)) {
      String known = captured(number);
      int end = known == null ? -1 : from + known.length();
      return end >= 0 && end <= to && fits.test(end) ? end : -1;
    }
    boolean lazy = part.traits().preference() < 0;
    int last = lazy ? to : reach(matcher(part.source()), text, from, from, limit(part, from, to));
    for (int step = 0; step <= last - from; step++) {
      int at = lazy ? from + step : last - step;
      if (!splitsPair(text, at) && fits.test(at)) {
        return at;
      }
    }
    return -1;
  }

  /** Where a piece ends at the latest, given that a back reference is as long as its group. */
  private int limit(RegexPart part, int from, int to) {
    if (!part.traits().refersBack()) {
      return to;
    }
    int[] longest = Arrays.stream(groups).mapToInt(g -> g == null ? 0 : g.length()).toArray();
    return limit(part, from, from, to, longest);
  }

  /**
   * The same for a piece that starts anywhere from {@code first} to {@code last}. {@code longest}
   * bounds the length of each group, and is raised for those in the piece.
   */
  private int limit(RegexPart part, int first, int last, int to, int[] longest) {
    return switch (part.shape()) {
      case RegexPart.Plain() -> {
        int end = last;
        for (int at = last; at >= first && end < to; at--) {
          end = Math.max(end, reach(matcher(part.source()), text, at, at, to));
        }
        yield end;
      }
      case RegexPart.Group(int number, RegexPart content) -> {
        int end = limit(content, first, last, to, longest);
        longest[number] = Math.max(longest[number], end - first);
        yield end;
      }
      case RegexPart.BackReference(int number) ->
          number < longest.length ? last + Math.min(longest[number], to - last) : to;
      case RegexPart.Sequence(RegexPart head, RegexPart rest) ->
          limit(rest, first, limit(head, first, last, to, longest), to, longest);
      case RegexPart.Choice(var branches) ->
          branches.stream()
              .mapToInt(branch -> limit(branch, first, last, to, longest))
              .reduce(last, Math::max);
      case RegexPart.Repeat repeat -> to;
    };
  }

  private @Nullable String captured(int group) {
    return group < groups.length ? groups[group] : null;
  }

  /**
   * A place after {@code least}, or else {@code to}, beyond which no match from {@code from} ends.
   * A search that failed without coming to the end of its stretch would fail on any longer one.
   */
  @SuppressWarnings("JdkObsolete") // Only hitEnd tells this of a search that failed.
  static int reach(Matcher matcher, String text, int from, int least, int to) {
    for (long more = 1; least + more < to; more *= 2) {
      Effort.tick();
      int end = (int) (least + more);
      if (!splitsPair(text, end) && !matcher.region(from, end).matches() && !matcher.hitEnd()) {
        return end;
      }
    }
    return to;
  }

  static boolean splitsPair(String text, int at) {
    return at < text.length() && Character.isLowSurrogate(text.charAt(at));
  }

  private boolean matches(String source, int from, int to) {
    Effort.tick();
    return matcher(source).region(from, to).matches();
  }

  private Matcher matcher(String source) {
    return matchers.computeIfAbsent(source, compile);
  }
}
