package winnow.base.row;

import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A stream of batches that its one consumer pulls, and closes. */
public interface Batches extends AutoCloseable {
  /** The next batch, or null at the end. */
  @Nullable Batch next();

  /** Hands on all the rest. It holds no batch while it waits for the next, as a variable would. */
  default void forEach(Consumer<Batch> receiver) {
    for (boolean more = true; more; ) {
      more = handOn(receiver);
    }
  }

  private boolean handOn(Consumer<Batch> receiver) {
    Batch batch = next();
    if (batch != null) {
      receiver.accept(batch);
    }
    return batch != null;
  }

  /** For a query's result: the memory that it keeps from other queries until the next pull. */
  default long heldBytes() {
    return 0;
  }

  @Override
  default void close() {}

  static Batches of(List<Batch> batches) {
    Iterator<Batch> rest = batches.iterator();
    return () -> rest.hasNext() ? rest.next() : null;
  }
}
