package winnow.door.copy;

/** Finds the rows and values of one COPY format. */
interface RowSplitter {

  /** How many readable bytes, of any value, must follow the input in its buffer. */
  int SLACK_BYTES = Long.SIZE;

  /**
   * Adds whole rows to the cells, undoing quotes and escapes in place. It stops before a malformed
   * row if it has added any, so that errors are met in the order of the lines.
   *
   * @param last whether the input ends at {@code to}
   * @return where the first row that it did not take begins
   */
  int split(byte[] bytes, int from, int to, boolean last, Cells cells);

  /** The line on which the next row begins. */
  long line();
}
