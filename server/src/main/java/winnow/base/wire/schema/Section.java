package winnow.base.wire.schema;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A paragraph of a schema file: a heading such as {@code record base.row.Field}, and indented lines
 * such as {@code 2 type base.row.Type}. A line that begins with {@code #} is a comment.
 */
public record Section(Sort sort, String name, List<Line> lines) {
  /** In place of a name, it keeps the number of something that is gone from being given again. */
  public static final String RETIRED = "-";

  /** A reader that does not know a field skips it if its number is this or higher. */
  public static final int FIRST_HINT = 1000;

  /** The level of a line that names none. */
  public static final int FIRST_LEVEL = 1;

  /** What the lines are. */
  public enum Sort {
    /** A record's fields, with their types. */
    RECORD,
    /** The cases of a sealed interface. */
    CHOICE,
    /** An enum's constants. */
    ENUM,
    /** The types as which a type is written, or once was. */
    FORMS,
    /** The versions of a file format, with the type of the content. */
    STORED,
    /** A message's tag, with the type of its answer. */
    MESSAGE
  }

  /**
   * {@code NUMBER NAME [TYPE] [since LEVEL] [was NAME]}.
   *
   * @param was the name that it had in the last release, if it has been renamed since
   * @param since the level that a cluster must have reached before this is written
   */
  public record Line(int number, String name, String type, String was, int since) {
    public boolean isRetired() {
      return name.equals(RETIRED);
    }

    private static Line parse(String text) {
      String[] renamed = text.strip().split(" was ", 2);
      String[] levelled = renamed[0].split(" since (?=[0-9]+$)", 2);
      String[] words = levelled[0].split(" ", 3);
      return new Line(
          Integer.parseInt(words[0]),
          words[1],
          words.length > 2 ? words[2] : "",
          renamed.length > 1 ? renamed[1] : "",
          levelled.length > 1 ? Integer.parseInt(levelled[1]) : FIRST_LEVEL);
    }
  }

  public static List<Section> parse(String text) {
    List<Section> sections = new ArrayList<>();
    for (String line : text.split("\n", -1)) {
      if (line.isBlank() || line.startsWith("#")) {
        continue;
      }
      if (line.startsWith(" ")) {
        sections.getLast().lines.add(Line.parse(line));
      } else {
        String[] words = line.strip().split(" ", 2);
        Sort sort = Sort.valueOf(words[0].toUpperCase(Locale.ROOT));
        sections.add(new Section(sort, words[1], new ArrayList<>()));
      }
    }
    return sections;
  }

  /** Whether any release may be sent this number, since one that does not know it skips it. */
  public boolean isHint(int number) {
    return sort == Sort.RECORD && number >= FIRST_HINT;
  }

  public @Nullable Line line(int number) {
    for (Line line : lines) {
      if (line.number == number) {
        return line;
      }
    }
    return null;
  }

  public @Nullable Line line(String named) {
    for (Line line : lines) {
      if (line.name.equals(named)) {
        return line;
      }
    }
    return null;
  }

  /** The number of each name. Those that have no line yet get the next free ones, in order. */
  public Map<String, Integer> numbers(Collection<String> names) {
    int last = 0;
    for (Line line : lines) {
      last = line.number < FIRST_HINT ? Math.max(last, line.number) : last;
    }
    Map<String, Integer> numbers = new LinkedHashMap<>();
    for (String each : names) {
      Line line = line(each);
      numbers.put(each, line == null ? ++last : line.number);
    }
    return numbers;
  }
}
