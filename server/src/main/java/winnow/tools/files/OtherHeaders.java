package winnow.tools.files;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toSet;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Field;
import winnow.base.row.Table;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.door.copy.Doubts;
import winnow.door.copy.NameFilter;
import winnow.door.message.ColumnNames;
import winnow.tools.client.Problems;
import winnow.tools.files.Records.Line;
import winnow.tools.trailer.Doubt;

/** Finds the header of a joined file. Its names are matched as those of the first header are. */
final class OtherHeaders {
  private final List<String> header;

  /** The header's names, and then those of the table's other columns. */
  private final List<String> known;

  private final ColumnNames names;
  private final NameFilter filter;

  /** What {@link #names} finds for the columns of the key. */
  private final List<Integer> key;

  /** For each of the header's places, what {@link #names} finds for it. */
  private final int[] first;

  /**
   * Whether the load leaves out rows or columns, so that no error in a value need show the line.
   */
  private final boolean partial;

  private final long quotedNames;

  private final char delimiter;

  /** The line before, if it has names all in quotes, and so is a header or an export's row. */
  private @Nullable Line inQuotes;

  OtherHeaders(Line first, char delimiter, @Nullable Table table, boolean partial) {
    this.delimiter = delimiter;
    this.partial = partial;
    quotedNames = quoted(first);
    header = Headers.names(first);
    List<String> own = header.stream().filter(name -> !name.isBlank()).distinct().toList();
    ColumnNames inHeader = namesOf(own);
    Stream<String> others = table == null ? Stream.of() : table.fields().stream().map(Field::name);
    known = Stream.concat(own.stream(), others.filter(name -> inHeader.find(name) < 0)).toList();
    names = namesOf(known);
    filter = new NameFilter(known.stream());
    key =
        table == null
            ? List.of(-1)
            : table.key().stream().map(at -> names.find(table.fields().get(at).name())).toList();
    this.first = columns(first);
  }

  private static ColumnNames namesOf(List<String> names) {
    List<Field> fields = names.stream().map(name -> new Field(name, Type.TEXT, false)).toList();
    return new ColumnNames(new Table(0, "", fields, List.of()));
  }

  /** A header's values are among these, in some spelling. */
  List<String> names() {
    return known;
  }

  /** A number such as -2024 or 20.24 is no spelling of the name 2024. */
  private int column(@Nullable String name) {
    return name != null && mayBeName(name) && name.chars().anyMatch(Character::isLetter)
        ? names.find(name)
        : -1;
  }

  private int[] columns(Line line) {
    return Arrays.stream(line.cells()).mapToInt(this::column).toArray();
  }

  /** Whether a line has the header's names in their places, in whatever spelling. */
  boolean isRepeat(Line line) {
    List<String> values = Headers.names(line);
    return values.size() == header.size()
        && IntStream.range(0, values.size())
            .allMatch(
                cell ->
                    values.get(cell).equals(header.get(cell))
                        || (first[cell] >= 0 && column(values.get(cell)) == first[cell]));
  }

  /** Whether the next line must be seen, whatever it begins with. */
  boolean awaitsLine() {
    return inQuotes != null;
  }

  /**
   * Takes the lines in order. Throws if one has only names of columns, or mostly those and the
   * key's, or in a partial load half of the header's, and is no {@linkplain #isRepeat repeat}.
   */
  void refuse(Line line) {
    boolean repeat = isRepeat(line);
    boolean hasNames = repeat || looksLikeHeader(line);
    if (inQuotes != null && !hasNames && isNewlyQuoted(line) && hasPlainValue(line)) {
      // Those quotes were another program's habit.
      throw refusal(inQuotes);
    }
    inQuotes = hasNames && isNewlyQuoted(line) ? line : null;
    if (hasNames && !repeat && (partial || quoted(line) <= quotedNames || isQuotedAsHeader(line))) {
      throw refusal(line);
    }
  }

  /**
   * Between commas, an export marks a row that looks like a header by quotes around one value,
   * which no program gives a header. Between tabs it has to quote all.
   */
  boolean isQuotedAsHeader(Line line) {
    return delimiter != '\t' && isNewlyQuoted(line);
  }

  /** Whether it is all in quotes, and the first header has none. */
  private boolean isNewlyQuoted(Line line) {
    return header.size() > 1
        && quotedNames == 0
        && quoted(line) == Arrays.stream(line.cells()).filter(Objects::nonNull).count();
  }

  /** Whether it has one to which an export gives no quotes. */
  private static boolean hasPlainValue(Line line) {
    return Headers.names(line).stream()
        .filter(value -> value.matches("[^,;\t\"\\\\\r\n]+"))
        .map(value -> value.getBytes(UTF_8))
        .anyMatch(value -> !Doubts.about(value, 0, value.length));
  }

  private boolean looksLikeHeader(Line line) {
    if (Arrays.stream(line.cells()).noneMatch(this::mayBeName)) {
      return false;
    }
    Set<Integer> found =
        Arrays.stream(columns(line)).filter(column -> column >= 0).boxed().collect(toSet());
    long named = Arrays.stream(first).filter(column -> column >= 0).count();
    return found.size() > 1
        && (found.size() >= named
            || (partial && 2L * found.size() >= named)
            || (2L * found.size() > named && found.containsAll(key) && hasOnlyWords(line)));
  }

  /** Whether it has a word wherever the header has one. */
  private boolean hasOnlyWords(Line line) {
    List<String> values = Headers.names(line);
    return IntStream.range(0, Math.min(first.length, values.size()))
        .allMatch(
            cell -> first[cell] < 0 || values.get(cell).chars().anyMatch(Character::isLetter));
  }

  private boolean mayBeName(@Nullable String value) {
    byte[] bytes = value == null ? new byte[0] : value.getBytes(UTF_8);
    return bytes.length > 0 && filter.mayHave(bytes, 0, bytes.length);
  }

  private static WinnowException refusal(Line line) {
    return Problems.of(
        "line "
            + line.line()
            + " looks like a header of another file: "
            + Doubt.shown(String.join(",", Headers.names(line))),
        "Load the files that were joined one by one. If it is a row, say --all-rows.");
  }

  private static long quoted(Line line) {
    return Arrays.stream(line.given()).filter(Objects::nonNull).count();
  }
}
