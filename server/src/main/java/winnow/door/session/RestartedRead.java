package winnow.door.session;

import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.catalog.Conflicts;
import winnow.query.exec.function.CatalogArguments;

/** A read that starts over if it loses a table before its first batch, as when that is replaced. */
final class RestartedRead implements Batches {
  private static final int MOST_RESTARTS = 8;

  private final Supplier<Batches> start;
  private final BooleanSupplier mayRestart;
  private Batches rows;
  private int restarts;
  private boolean begun;

  RestartedRead(Supplier<Batches> start, BooleanSupplier mayRestart) {
    this.start = start;
    this.mayRestart = mayRestart;
    rows = open();
  }

  @Override
  public @Nullable Batch next() {
    while (true) {
      try {
        Batch batch = rows.next();
        begun = true;
        return batch;
      } catch (WinnowException failure) {
        allowRestart(failure);
        rows.close();
        rows = () -> null;
        rows = open();
      }
    }
  }

  /** A table that is missing every time it is looked for is simply not there. */
  private Batches open() {
    for (int tries = 1; ; tries++) {
      try {
        return start.get();
      } catch (WinnowException failure) {
        if (!isLoss(failure) || tries == MOST_RESTARTS) {
          throw failure;
        }
      }
    }
  }

  private void allowRestart(WinnowException failure) {
    if (!isLoss(failure) || begun) {
      throw failure;
    }
    if (++restarts > MOST_RESTARTS) {
      throw new WinnowException(
          Conflicts.CONFLICT, "a table was replaced each time the query began", "Try again.");
    }
  }

  private boolean isLoss(WinnowException failure) {
    return failure.state().equals(SqlState.UNDEFINED_TABLE)
        && !CatalogArguments.isUnknownName(failure)
        && mayRestart.getAsBoolean();
  }

  @Override
  public long heldBytes() {
    return rows.heldBytes();
  }

  @Override
  public void close() {
    rows.close();
  }
}
