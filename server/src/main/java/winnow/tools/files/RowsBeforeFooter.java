package winnow.tools.files;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import winnow.base.row.WinnowException;
import winnow.base.value.ValueErrors;
import winnow.door.message.FieldNode;
import winnow.door.message.FieldReader;
import winnow.door.message.FieldValues;
import winnow.tools.client.Problems;

/** A reader's rows without the last few, which nothing has then tested or checked. */
final class RowsBeforeFooter {
  private record Row(long line, FieldValues values) {}

  private final FieldReader reader;
  private final FieldNode root;
  private final int footerRows;
  private final Deque<Row> ahead = new ArrayDeque<>();
  private Row current;
  private boolean ended;

  RowsBeforeFooter(FieldReader reader, FieldNode root, int footerRows) {
    this.reader = reader;
    this.root = root;
    this.footerRows = footerRows;
    current = new Row(0, new FieldValues(root));
  }

  /**
   * Goes to the next row, if there is one.
   *
   * @param withSkipped whether the rows that are now read keep the values that no column takes
   */
  boolean advance(boolean withSkipped) throws IOException {
    FieldValues spare = current.values;
    while (!ended && ahead.size() <= footerRows) {
      FieldValues values = spare != null ? spare : new FieldValues(root);
      spare = null;
      values.clear();
      values.skipped().collect(withSkipped);
      ended = !read(values);
      ahead.add(new Row(reader.line(), values));
    }
    if (!ended) {
      current = ahead.removeFirst();
    }
    return !ended;
  }

  private boolean read(FieldValues into) throws IOException {
    try {
      boolean found = reader.next(into);
      if (found) {
        into.complete();
      }
      return found;
    } catch (WinnowException failure) {
      boolean encoding = failure.state().equals(ValueErrors.BAD_ENCODING);
      throw Problems.at(
          "line " + reader.line(),
          encoding ? Problems.of(failure.getMessage(), TextFile.SAY_ENCODING) : failure);
    }
  }

  long line() {
    return current.line;
  }

  FieldValues values() {
    return current.values;
  }
}
