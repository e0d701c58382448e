package winnow.query.read;

import java.util.List;
import winnow.base.row.Batch;

/** Takes what a worker's rows have become, at the top of a fragment. For one thread at a time. */
interface Sink extends AutoCloseable {
  void add(Batch batch);

  /** Takes partial states of the aggregate, in place of their rows. */
  default void addStates(Batch states) {
    throw new IllegalStateException("the fragment makes no states");
  }

  /** How much it counts toward the size of the page. */
  long sizeBytes();

  /** Whether it holds as many rows as the query wants. */
  default boolean hasEnough() {
    return false;
  }

  List<Batch> finish();

  @Override
  default void close() {}
}
