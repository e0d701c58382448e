package winnow.tools.files;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import winnow.door.doubt.Doubt;
import winnow.tools.client.Problems;
import winnow.tools.files.Records.Line;

/** Finds the header of a joined file whose columns are not those of the first. */
final class OtherHeaders {
  private final List<String> header;
  private final Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);

  /**
   * Whether the load leaves out rows or columns, so that no error in a value need show the line.
   */
  private final boolean partial;

  private final long quotedNames;

  OtherHeaders(Line first, boolean partial) {
    this.partial = partial;
    quotedNames = quoted(first);
    header = Headers.names(first).stream().map(String::strip).toList();
    header.stream().filter(name -> name.chars().anyMatch(Character::isLetter)).forEach(names::add);
  }

  /**
   * Throws if a line has the header's names in another order, or in a partial load half of them.
   */
  void refuse(Line line) {
    Set<String> found = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    boolean same = true;
    for (int cell = 0; cell < Math.min(line.cells().length, header.size()); cell++) {
      String value = line.cells()[cell];
      String name = value == null ? "" : value.strip();
      same &= name.equalsIgnoreCase(header.get(cell));
      if (names.contains(name)) {
        found.add(name);
      }
    }
    boolean alike =
        partial
            ? 2 * found.size() >= names.size()
            : found.size() == names.size() && Headers.names(line).containsAll(header);
    if (!same && found.size() > 1 && alike && (partial || quoted(line) <= quotedNames)) {
      throw Problems.of(
          "line "
              + line.line()
              + " looks like a header with other columns than the first: "
              + Doubt.shown(String.join(",", Headers.names(line))),
          "Load the files that were joined one by one. If it is a row, say --all-rows.");
    }
  }

  private static long quoted(Line line) {
    return Arrays.stream(line.given()).filter(Objects::nonNull).count();
  }
}
