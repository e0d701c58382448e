package winnow.query.coordination;

import winnow.base.row.Batches;

/** An input that a plan may open more than once, as a recursive query does. */
public interface Rereadable extends Batches {
  /** These rows, or the same anew if an operator has them already. */
  Batches fromStart();
}
