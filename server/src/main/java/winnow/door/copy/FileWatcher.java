package winnow.door.copy;

import java.util.List;
import java.util.function.IntPredicate;

/**
 * Sees delimited text that is a file, and no COPY, as it is split. Such text may have rows of only
 * delimiters, and a delimiter at the end of every line.
 */
public interface FileWatcher {
  /** The column that a name in the header means, or else the name. */
  String column(String name);

  /**
   * How the header is written.
   *
   * @param quotedNames those of its names that are in quotes
   */
  record HeaderForm(List<String> quotedNames, boolean endsWithDelimiter) {
    public static final HeaderForm NONE = new HeaderForm(List.of(), false);
  }

  /** Before any row. */
  void begin(Target target, HeaderForm header);

  /** Takes a row whose values are decoded. What it finds is thrown by {@link #end}. */
  void row(long line, RowScanner row, byte[] bytes, IntPredicate isNull);

  /** Throws if the file is in doubt. */
  void end();
}
