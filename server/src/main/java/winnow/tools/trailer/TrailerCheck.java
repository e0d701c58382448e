package winnow.tools.trailer;

import com.google.common.base.Suppliers;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import winnow.door.copy.Doubts;
import winnow.tools.trailer.RunningSum.Match;

/**
 * Decides whether one line could be about the rows, and not one of them. Few signs are enough
 * alone: the more its key stands out, the less else is needed. journal/load-checks-first.md has the
 * rates of false alarms.
 */
final class TrailerCheck {
  private static final Pattern FIGURE = Pattern.compile("\\d{1,40}(?:[.,']\\d{1,9}){0,9}");
  private static final int MAX_LABEL_BYTES = 200;
  private static final int LEAST_WORD_BYTES = 3;

  /** At a file's edge, a few odd rows elsewhere must not hide a trailer. */
  private static final double RARE_SHARE = 0.01;

  private static final double EMPTY_SHARE = 0.25;

  /** Rows that a total could be of. A count may take in the header and the trailer too. */
  record Scope(long leastCount, long mostCount, List<RunningSum> sums) {}

  /**
   * What the line is compared with.
   *
   * @param rows how many {@code columns} have seen
   * @param key none if any columns could be the key
   * @param scopes this file's rows, and then those of all files if there were others
   */
  record Others(long rows, List<SeenColumn> columns, List<Integer> key, List<Scope> scopes) {}

  private final SeenValue[] values;
  private final SeenValue[] neighbour;
  private final Others others;
  private final boolean atEdge;
  private final double share;
  private final Match match;

  /** How many values a row usually has, and how many of those the line lacks. */
  private final long filled;

  private final long lacking;
  private final boolean nearlyEmpty;

  /** The columns whose value has a sum of any column. Few lines need them. */
  private final Supplier<List<Integer>> withSum =
      Suppliers.memoize(() -> columns().filter(this::statesSum).boxed().toList());

  private final Supplier<List<Integer>> withCount =
      Suppliers.memoize(() -> columns().filter(this::statesCount).boxed().toList());

  TrailerCheck(SeenValue[] values, SeenValue[] neighbour, Others others, boolean atEdge) {
    this.values = values;
    this.neighbour = neighbour;
    this.others = others;
    this.atEdge = atEdge;
    this.share = atEdge ? RARE_SHARE : 0;
    this.filled = columns().filter(this::isFilled).count();
    this.lacking = columns().filter(this::isGap).count();
    this.nearlyEmpty =
        columns().filter(c -> values[c].isEmpty() && seen(c).isFilled(1)).count()
                > columns().filter(c -> !values[c].isEmpty()).count()
            && keys().anyMatch(key -> values[key].has(SeenValue.LETTER) && !repeats(key));
    this.match = bestMatch();
  }

  /** Why it is in doubt, to follow "is unlike the others"; null if it passes for a row. */
  @Nullable String doubt() {
    if (keys().noneMatch(atEdge ? this::isDoubtfulAtEdge : this::isDoubtfulInside)) {
      return null;
    }
    return holdsSum() ? " and holds their sum" : holdsCount() ? " and holds their count" : "";
  }

  /**
   * For a file's last lines, which need not look odd: what it has of the rows above, "sum" or
   * "count", or else null. Small numbers often match by chance, so a match that is not rare is
   * excused by a key that goes on with the rows' series.
   */
  @Nullable String closingFigure() {
    Match best =
        amounts().mapToObj(this::closingMatch).max(Comparator.naturalOrder()).orElse(Match.NONE);
    if (best.isAtLeast(Match.RARE)
        || (best != Match.NONE
            && keys()
                .anyMatch(
                    key ->
                        (isWord(key) && !hasKeyThatGoesOn())
                            || (others.rows() > 1 && couldClose(key))))) {
      return "sum";
    }
    long rows = others.scopes().getFirst().leastCount();
    boolean counted =
        rows > 1 && amounts().anyMatch(c -> values[c].number() == rows && statesCount(c));
    return counted && keys().anyMatch(this::couldClose) ? "count" : null;
  }

  private IntStream amounts() {
    return columns().filter(c -> values[c].isNumber() && !others.key().contains(c) && !counts(c));
  }

  private Match closingMatch(int column) {
    return others.scopes().getFirst().sums().get(column).matchOfEitherSign(values[column].number());
  }

  /** Among many small files, chance has many tries, so only a word will do after the first. */
  private boolean couldClose(int key) {
    return (isWord(key)
            || (others.scopes().size() == 1
                && !repeats(key)
                && !goesOn(key)
                && !hasKeyThatGoesOn()))
        && !hasOwnAmount(key);
  }

  private boolean hasKeyThatGoesOn() {
    return others.key().stream().anyMatch(this::goesOn);
  }

  private boolean goesOn(int key) {
    return !repeats(key) && values[key].stepsFrom(neighbour[key]) <= others.rows();
  }

  /** For a load's only line. */
  boolean endsEmptyFile() {
    return keys().anyMatch(this::statesNoRows);
  }

  /** Whether it could be one of several lines before or after the rows. */
  boolean standsOut() {
    return keys().anyMatch(key -> isLabel(key) || (isOdd(key) && gaps(key) > 0));
  }

  private boolean isDoubtfulAtEdge(int key) {
    long gaps = gaps(key);
    boolean several = others.rows() > 1;
    if (isLabel(key)
        && (holdsSum()
            || (holdsCount() && (several || gaps > 0))
            || isSparse(key)
            || (several && lacksAmounts(key))
            || any(column -> column != key && isFigureAmongWords(column)))) {
      return true;
    }
    if (several && isCaption(key)) {
      return true;
    }
    if (several ? isOdd(key) && lacksAmounts(key) && holdsCount() : statesNoRows(key)) {
      return true;
    }
    if (((isOdd(key) && gaps > 0) || (isWord(key) && gaps > 1)) && holdsOnlyTotals(key)) {
      return several || gaps > 1;
    }
    if (several && isOdd(key) && values[key].has(SeenValue.SPACE) && statesCount(key)) {
      return true;
    }
    if (isAlone(key)
        && !isSparseRow(key)
        && (isOdd(key) ? several : isWord(key) && others.rows() >= SeenColumn.MANY)) {
      return true;
    }
    if (match.isAtLeast(Match.BEYOND_CHANCE) || isNamedSum()) {
      return true;
    }
    // Among many small files, some end in an unusual sum by chance.
    boolean unlikely =
        match.isAtLeast(Match.RARE)
            || (match == Match.UNUSUAL && others.scopes().size() == 1 && !hasOwnAmount(key));
    return unlikely
        ? isOdd(key)
            || gaps > 0
            || isWord(key)
            || holdsCount()
            || any(this::isOddText)
            || holdsTwoSums()
        : match == Match.UNUSUAL && (isOdd(key) || isSparse(key));
  }

  /** A file has many such lines, so chance has many tries. */
  private boolean isDoubtfulInside(int key) {
    if (isNamedSum()
        || (match.isAtLeast(Match.RARE) && (isOdd(key) || gaps(key) > 0 || isWord(key)))) {
      return true;
    }
    if (isLabel(key)) {
      return match == Match.UNUSUAL
          || (match == Match.COMMON && others.rows() > 1 && (gaps(key) > 0 || filled <= 2))
          || (isSparse(key) && (holdsSum() || holdsCount()))
          || (isAlone(key) && others.rows() > 1);
    }
    return others.rows() > 1 && isOdd(key) && isSparse(key) && holdsOnlyTotals(key);
  }

  private IntStream keys() {
    return others.key().isEmpty() ? columns() : others.key().stream().mapToInt(key -> key);
  }

  private IntStream columns() {
    return IntStream.range(0, values.length);
  }

  private boolean any(IntPredicate test) {
    return columns().anyMatch(test);
  }

  private SeenColumn seen(int column) {
    return others.columns().get(column);
  }

  private boolean isLabel(int key) {
    return isOtherKind(key) || namesTotals(key);
  }

  private boolean isOtherKind(int key) {
    return seen(key).isOtherKind(values[key], share) && !isNextInSeries(key);
  }

  /** Counting reaches 0000 and 9999 too, which elsewhere fill a trailer's key. */
  private boolean isNextInSeries(int key) {
    return counts(key)
        || (values[key].has(SeenValue.FILLER) && values[key].stepsFrom(neighbour[key]) == 1);
  }

  /** As SALDO, Balance 31 May or 99999 after B1 and B2. Nothing else tells a balance from a row. */
  private boolean isCaption(int key) {
    SeenValue value = values[key];
    boolean isCode = value.has(SeenValue.DIGIT) && !value.has(SeenValue.FILLER);
    boolean isPhrase = value.has(SeenValue.SPACE) && seen(key).hasOnlyCodes(share);
    return (isPhrase || (!isCode && isOtherKind(key) && !seen(key).couldBeRandomCode(value)))
        && !repeats(key)
        && others.key().stream().noneMatch(other -> other != key && numbersARow(other));
  }

  /** Whether its key has digits and the rows' letters, and it lacks only what many rows lack. */
  private boolean isSparseRow(int key) {
    return values[key].has(SeenValue.DIGIT)
        && !values[key].has(SeenValue.SPACE)
        && !seen(key).hasOtherPrefix(values[key])
        && !any(column -> isGap(column) && seen(column).isFilled(RARE_SHARE));
  }

  /** Whether it has the sum of several rows and a word for that, as in {@code K1 Total}. */
  private boolean isNamedSum() {
    return others.rows() > 1
        && match != Match.NONE
        && any(
            column ->
                values[column].length() <= MAX_LABEL_BYTES
                    && !repeats(column)
                    && Arrays.stream(values[column].text().split(" "))
                        .anyMatch(Doubts::namesTotals));
  }

  private boolean namesTotals(int column) {
    return values[column].length() <= MAX_LABEL_BYTES && Doubts.namesTotals(values[column].text());
  }

  private boolean isOdd(int key) {
    return (seen(key).isOtherForm(values[key], share) && !isNextInSeries(key))
        || seen(key).hasOtherPrefix(values[key]);
  }

  private boolean isOddText(int column) {
    return values[column].has(SeenValue.LETTER) && isOdd(column);
  }

  /** Whether only words set its key apart. Among such keys, a word for totals cannot stand out. */
  private boolean isWord(int key) {
    return values[key].length() >= LEAST_WORD_BYTES
        && !values[key].has(SeenValue.DIGIT)
        && !repeats(key)
        && others.key().stream().noneMatch(this::numbersARow);
  }

  /** A trailer has to fill the key's other columns too, as with 0 or its count. */
  private boolean numbersARow(int key) {
    return values[key].has(SeenValue.DIGIT)
        && !values[key].has(SeenValue.FILLER)
        && !repeats(key)
        && !statesCount(key);
  }

  private boolean repeats(int column) {
    return values[column].text().equals(neighbour[column].text());
  }

  private boolean isFigureAmongWords(int column) {
    return values[column].isNumber()
        && seen(column).differsIn(SeenValue.LETTER, values[column], share)
        && seen(column).isOtherKind(values[column], share);
  }

  private boolean isFilled(int column) {
    return seen(column).isFilled(atEdge ? EMPTY_SHARE : 0);
  }

  private boolean isGap(int column) {
    return isFilled(column) && (values[column].isEmpty() || isFigureAmongWords(column));
  }

  private long gaps(int key) {
    return lacking - (isGap(key) ? 1 : 0);
  }

  private boolean isSparse(int key) {
    return gaps(key) > 0 && 2 * gaps(key) >= filled;
  }

  private boolean isAlone(int key) {
    return isSparse(key) && !any(c -> !values[c].isEmpty() && keys().noneMatch(k -> k == c));
  }

  /** Whether it has no number but 0 or the count, where rows have amounts. */
  private boolean lacksAmounts(int key) {
    return any(c -> c != key && isFilled(c) && neighbour[c].isAmount() && !values[c].isAmount())
        && !any(c -> c != key && values[c].isAmount() && !statesCount(c));
  }

  /** As {@code TRAILER,0,,0.00} on a day without rows, when there are none to compare it with. */
  private boolean statesNoRows(int key) {
    long zeros = columns().filter(column -> values[column].number() == 0).count();
    return isWord(key)
        && !values[key].has(SeenValue.LOWER_CASE)
        && zeros > (gaps(key) > 0 ? 0 : 1)
        && !any(column -> values[column].isAmount() || neighbour[column].isAmount());
  }

  /** The best match of any value with the sum of its own column. */
  private Match bestMatch() {
    return columns().mapToObj(this::match).max(Comparator.naturalOrder()).orElse(Match.NONE);
  }

  private Match match(int column) {
    return others.scopes().stream()
        .filter(_ -> !counts(column))
        .map(scope -> scope.sums().get(column).match(values[column].number()))
        .max(Comparator.naturalOrder())
        .orElse(Match.NONE);
  }

  private boolean holdsTwoSums() {
    return columns().filter(column -> match(column).isAtLeast(Match.UNUSUAL)).count() > 1;
  }

  private boolean holdsSum() {
    return !withSum.get().isEmpty();
  }

  /** Whether the value has the sum of any column. */
  private boolean statesSum(int column) {
    List<RunningSum> sums = others.scopes().stream().flatMap(s -> s.sums().stream()).toList();
    return figures(column)
        .anyMatch(figure -> sums.stream().anyMatch(sum -> sum.isControlTotal(figure)));
  }

  private boolean holdsOnlyTotals(int key) {
    return (holdsSum() || holdsCount()) && (!hasOwnAmount(key) || any(this::isFigureAmongWords));
  }

  private boolean holdsCount() {
    return !withCount.get().isEmpty();
  }

  private boolean statesCount(int column) {
    return !(repeats(column) && isSteady(column))
        && figures(column)
            .filter(figure -> figure > 0 && figure == Math.rint(figure))
            .anyMatch(
                figure ->
                    others.scopes().stream()
                        .anyMatch(s -> figure >= s.leastCount() && figure <= s.mostCount()));
  }

  /**
   * Whether the column's steadiness explains the value. In a nearly empty line it may be chance.
   */
  private boolean isSteady(int column) {
    return seen(column).isSteady() && !nearlyEmpty;
  }

  /** A total has no amount of its own beside the sums. */
  private boolean hasOwnAmount(int key) {
    return any(
        column ->
            column != key
                && values[column].isAmount()
                && !withSum.get().contains(column)
                && !repeats(column)
                && !statesCount(column));
  }

  /** Whether the column numbers the rows, so that each has the count of those before it. */
  private boolean counts(int column) {
    return isSteady(column) && Math.abs(values[column].number() - neighbour[column].number()) == 1;
  }

  /** The value, or the numbers in an odd text such as {@code 3 rows, 1,200.50 in all}. */
  private DoubleStream figures(int column) {
    SeenValue value = values[column];
    if (value.isNumber()) {
      return counts(column) ? DoubleStream.empty() : DoubleStream.of(value.number());
    }
    if (value.length() > MAX_LABEL_BYTES || !seen(column).isOtherForm(value, share)) {
      return DoubleStream.empty();
    }
    return FIGURE
        .matcher(value.text())
        .results()
        .map(MatchResult::group)
        .map(figure -> figure.replaceAll("\\D(?!\\d\\d?$)", "").replaceAll("\\D", "."))
        .mapToDouble(Double::parseDouble);
  }
}
