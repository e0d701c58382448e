package winnow.tools.files;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLDecoder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Table;
import winnow.tools.client.Problems;

/**
 * A folder such as {@code venue=XLON}, whose name gives a column's value for all files below it.
 *
 * @param certain whether it lies in a folder that the user named. Any other may only happen to have
 *     such a name, so it need not be a column.
 */
public record Partition(String folder, boolean certain) {
  private static final String HIVE_NULL = "__HIVE_DEFAULT_PARTITION__";

  /** Those above a file, outermost first. The user named the file, or a folder above it. */
  static List<Partition> above(Path file, Path named) {
    Path whole = file.toAbsolutePath().normalize();
    int namedDepth = named.toAbsolutePath().normalize().getNameCount();
    List<Partition> found = new ArrayList<>();
    for (int depth = 0; depth < whole.getNameCount() - 1; depth++) {
      String folder = whole.getName(depth).toString();
      if (isName(folder)) {
        found.add(new Partition(folder, depth >= namedDepth));
      }
    }
    return found;
  }

  static boolean isName(String folder) {
    return folder.indexOf('=') > 0;
  }

  String name() {
    return unescaped(folder.substring(0, folder.indexOf('=')));
  }

  public int column(Table table) {
    return Headers.column(table, name());
  }

  @Nullable String value(FileOptions reading) {
    String written = folder.substring(folder.indexOf('=') + 1);
    if (reading.nullText == null && written.equalsIgnoreCase("null")) {
      throw Problems.of(
          "its folder " + folder + " could mean NULL or text",
          "Say --null " + written + " or --null ''.");
    }
    return written.equals(HIVE_NULL) || (!written.isEmpty() && written.equals(reading.nullText))
        ? null
        : unescaped(written);
  }

  /** As in a URL, except that a plus sign, and a percent sign that begins no escape, are text. */
  private String unescaped(String text) {
    String plain =
        URLDecoder.decode(text.replaceAll("%(?!\\p{XDigit}{2})", "%25").replace("+", "%2B"), UTF_8);
    if (plain.contains("\uFFFD")) {
      throw Problems.of("the name of its folder " + folder + " is not UTF-8", "Rename it.");
    }
    return plain;
  }
}
