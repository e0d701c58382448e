package winnow.exec.function;

import winnow.row.Batch;
import winnow.row.Column;

/** A compiled expression. It may keep caches, so it belongs to one thread. */
public interface Evaluator {
  Column evaluate(Batch batch);
}
