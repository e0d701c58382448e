package winnow.door.session;

import java.util.List;
import java.util.function.ToLongFunction;
import winnow.base.row.Batches;
import winnow.base.row.Field;
import winnow.door.copy.ByteSource;
import winnow.door.copy.CopyWriter;

/** What a front door has to do for a statement that has started. */
public sealed interface Result {
  /** Nothing more. The tag is PostgreSQL's, and is empty for an empty statement. */
  record Done(String tag) implements Result {}

  /**
   * Send the rows, which {@link Portal#next} gives.
   *
   * @param verb the tag's first word
   */
  record Rows(String verb, List<Field> fields, Batches batches) implements Result {}

  /** Send the rows, which {@link Portal#next} gives, in a COPY format. */
  record CopyOut(CopyWriter writer, int width, Batches batches) implements Result {}

  /** Hand the client's data to {@code load}, which returns the number of rows. */
  record CopyIn(boolean binary, int width, ToLongFunction<ByteSource> load) implements Result {}
}
