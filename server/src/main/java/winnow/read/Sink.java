package winnow.read;

import java.util.List;
import winnow.row.Batch;
import winnow.row.Batches;

/** Takes a worker's scanned rows through the rest of a fragment. For one thread at a time. */
interface Sink extends AutoCloseable {
  void consume(Batches rows);

  long sizeBytes();

  /** Whether it holds as many rows as the query wants. */
  boolean hasEnough();

  List<Batch> finish();

  @Override
  void close();
}
