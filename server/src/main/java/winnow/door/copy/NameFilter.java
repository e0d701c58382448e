package winnow.door.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.stream.Stream;

/** Tells quickly, for each row of a file, that a value is no spelling of any of some names. */
public final class NameFilter {
  private final int[] outlines;

  public NameFilter(Stream<String> names) {
    outlines =
        names
            .filter(name -> !name.isEmpty())
            .map(name -> name.getBytes(UTF_8))
            .mapToInt(name -> outline(name, 0, name.length))
            .sorted()
            .toArray();
  }

  public boolean mayHave(byte[] value, int from, int to) {
    return Arrays.binarySearch(outlines, outline(value, from, to)) >= 0;
  }

  /** A hash that all spellings of a name share, since it is of only ASCII's letters and digits. */
  private static int outline(byte[] text, int from, int to) {
    int hash = 0;
    for (int at = from; at < to; at++) {
      int lower = text[at] | ' ';
      if ((lower >= 'a' && lower <= 'z') || (text[at] >= '0' && text[at] <= '9')) {
        hash = 31 * hash + lower;
      }
    }
    return hash;
  }
}
