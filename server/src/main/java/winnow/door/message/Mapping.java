package winnow.door.message;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.door.copy.PointCheck;
import winnow.door.copy.Target;

/**
 * How named fields become a table's columns, in a subscription, a load or a POST.
 *
 * @param columns the field of each column that the map names
 * @param rest the object whose fields the other columns take by name; empty for the row itself
 * @param where a row is kept only if each of these fields has one of its values
 * @param optional the fields that a row may lack
 * @param skipIsStated whether the user said what becomes of unknown fields, and no default did
 * @param decimalStrings whether JSON's numbers in quotes are digits, and not Base64
 * @param keysAreNumbers whether 007 and +7 are the key 7
 * @param pointIsStated whether the user said that the decimal mark is a point
 * @param round whether a value may lose digits, as in COPY
 */
public record Mapping(
    Map<String, FieldPath> columns,
    List<String> rest,
    Map<FieldPath, List<String>> where,
    Set<FieldPath> optional,
    UnknownFields unknownFields,
    boolean skipIsStated,
    @Nullable Epoch epoch,
    boolean decimalStrings,
    boolean keysAreNumbers,
    boolean pointIsStated,
    boolean round) {
  public static final Set<String> OPTIONS =
      Set.of(
          "map",
          "where",
          "unknown_fields",
          "epoch",
          "decimal_mark",
          "decimal_strings",
          "keys_are_numbers",
          "round");

  private static final int MAX_CHARACTERS = 100_000;
  private static final String PATH =
      FieldPath.NAME + "(?:\\." + FieldPath.NAME + ")*+(?:\\?\\s*+)?";
  private static final Pattern COLUMN_IS_FIELD = pair(FieldPath.NAME, PATH);
  private static final Pattern FIELD_IS_VALUE = pair(PATH, "[^\",=]++|" + FieldPath.NAME);

  /** What happens to a field that no column takes. */
  public enum UnknownFields {
    SKIP,
    /** It is an error if it has a value. */
    SKIP_NULL,
    /** It is an error, and so is a column's name with other punctuation. */
    REJECT
  }

  private static Pattern pair(String left, String right) {
    return Pattern.compile("(" + left + ")(?<![!<>])=(" + right + ")(?:,|\\z)");
  }

  /** Reads those of the options that are among {@link #OPTIONS}. */
  public static Mapping of(Map<String, String> options) {
    Map<String, FieldPath> columns = new LinkedHashMap<>();
    Set<FieldPath> optional = new HashSet<>();
    for (MatchResult pair : pairs(options, "map", COLUMN_IS_FIELD, "COLUMN = FIELD")) {
      String column = FieldPath.unquoted(pair.group(1));
      require(
          columns.put(column, field(pair.group(2), optional)) == null,
          "the map names " + column + " twice");
    }
    String unknown =
        options.getOrDefault("unknown_fields", columns.isEmpty() ? "skip_null" : "skip");
    FieldPath rest = columns.remove("*");
    require(rest == null || !rest.outside(), "* takes the fields of an object in the value");
    Map<FieldPath, List<String>> where = new LinkedHashMap<>();
    for (MatchResult pair : pairs(options, "where", FIELD_IS_VALUE, "FIELD = VALUE")) {
      where
          .computeIfAbsent(field(pair.group(1), optional), _ -> new ArrayList<>())
          .add(FieldPath.unmarked(pair.group(2)));
    }
    require(where.size() <= Long.SIZE, "where tests at most " + Long.SIZE + " fields");
    where.keySet().forEach(field -> require(!field.isComputed(), "where cannot test " + field));
    String epoch = options.get("epoch");
    List<String> restNames =
        rest == null ? List.of() : rest.names().stream().filter(name -> !name.equals("*")).toList();
    if (optional.contains(rest)) {
      optional.add(new FieldPath(restNames, false));
    }
    require(
        options.getOrDefault("decimal_mark", ".").equals("."),
        "decimal_mark can only be a point. For commas, use winnow load");
    return new Mapping(
        columns,
        restNames,
        where,
        optional,
        choice("unknown_fields", unknown, UnknownFields.values()),
        options.containsKey("unknown_fields"),
        epoch == null ? null : choice("epoch", epoch, Epoch.values()),
        flag(options, "decimal_strings"),
        flag(options, "keys_are_numbers"),
        options.containsKey("decimal_mark"),
        flag(options, "round"));
  }

  /** Adds it to {@code optional} if a question mark follows it. */
  private static FieldPath field(String text, Set<FieldPath> optional) {
    if (!text.strip().endsWith("?")) {
      return FieldPath.parse(text);
    }
    FieldPath field = FieldPath.parse(text.substring(0, text.lastIndexOf('?')));
    require(!field.toString().isEmpty(), "a question mark follows a field's name");
    optional.add(field);
    return field;
  }

  private static boolean flag(Map<String, String> options, String option) {
    String word = options.getOrDefault(option, "false");
    require(word.matches("(?i)true|on|false|off"), option + " is true or false");
    return word.matches("(?i)true|on");
  }

  private static List<MatchResult> pairs(
      Map<String, String> options, String option, Pattern pair, String form) {
    String text = options.getOrDefault(option, "").strip();
    require(
        text.length() <= MAX_CHARACTERS, option + " has over " + MAX_CHARACTERS + " characters");
    List<MatchResult> pairs = new ArrayList<>();
    Matcher next = pair.matcher(text);
    for (int at = 0; at < text.length(); at = next.end()) {
      if (!next.region(at, text.length()).lookingAt()) {
        throw invalid(
            "%s lists %s with commas between, and not \"%s\""
                .formatted(option, form, text.substring(at).strip()));
      }
      pairs.add(next.toMatchResult());
    }
    return pairs;
  }

  private static <T extends Enum<T>> T choice(String option, String word, T[] choices) {
    return Arrays.stream(choices)
        .filter(choice -> choice.name().equalsIgnoreCase(word))
        .findAny()
        .orElseThrow(
            () ->
                invalid(
                    option + " is one of " + Arrays.toString(choices).toLowerCase(Locale.ROOT)));
  }

  /** The fields that the conditions name, and then the map's other ones. */
  public List<FieldPath> fields() {
    Set<FieldPath> fields = new LinkedHashSet<>(where.keySet());
    if (!rest.isEmpty()) {
      fields.add(new FieldPath(rest, false));
    }
    fields.addAll(columns.values());
    return List.copyOf(fields);
  }

  /** With each field optional that only such columns take, and that no condition tests. */
  Mapping notNeeding(Predicate<String> column) {
    Set<FieldPath> spare = new HashSet<>(Maps.filterKeys(columns, column::test).values());
    spare.removeAll(Maps.filterKeys(columns, name -> !column.test(name)).values());
    spare.removeAll(where.keySet());
    return new Mapping(
        columns,
        rest,
        where,
        Set.copyOf(Sets.union(optional, spare)),
        unknownFields,
        skipIsStated,
        epoch,
        decimalStrings,
        keysAreNumbers,
        pointIsStated,
        round);
  }

  /** Whether it takes every row, and every column by its own name. */
  public boolean isByName() {
    return fields().isEmpty();
  }

  public PointCheck pointCheck(PointCheck.Beside beside, boolean commaLikely) {
    return pointIsStated ? PointCheck.stated() : new PointCheck(beside, commaLikely, round);
  }

  /** The target with this mapping's rules for values and keys. */
  public Target applyTo(Target target) {
    return target.rounding(round).checkingKeys(keysAreNumbers);
  }

  /** For rows that are no Kafka messages. */
  public void requireOnlyValues() {
    fields()
        .forEach(
            field ->
                require(
                    !field.outside() || field.isComputed(), "only a Kafka message has " + field));
  }

  static void require(boolean condition, String problem) {
    if (!condition) {
      throw invalid(problem);
    }
  }

  static WinnowException invalid(String problem) {
    return new WinnowException(SqlState.INVALID_PARAMETER, problem);
  }
}
