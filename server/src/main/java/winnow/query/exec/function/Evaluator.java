package winnow.query.exec.function;

import winnow.base.row.Batch;
import winnow.base.row.Column;

/** A compiled expression. It may keep caches, so it belongs to one thread. */
public interface Evaluator {
  Column evaluate(Batch batch);
}
