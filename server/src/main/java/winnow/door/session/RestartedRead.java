package winnow.door.session;

import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;

/** A read that starts over if it loses a table before its first batch, as when that is replaced. */
final class RestartedRead implements Batches {
  private static final int MOST_RESTARTS = 8;

  private final Supplier<Batches> start;
  private final BooleanSupplier mayRestart;
  private Batches rows;
  private int restartsLeft = MOST_RESTARTS;

  RestartedRead(Supplier<Batches> start, BooleanSupplier mayRestart) {
    this.start = start;
    this.mayRestart = mayRestart;
    rows = start.get();
  }

  @Override
  public @Nullable Batch next() {
    while (true) {
      try {
        Batch batch = rows.next();
        restartsLeft = 0;
        return batch;
      } catch (WinnowException failure) {
        if (!failure.state().equals(SqlState.UNDEFINED_TABLE)
            || restartsLeft-- <= 0
            || !mayRestart.getAsBoolean()) {
          throw failure;
        }
        rows.close();
        rows = () -> null;
        rows = start.get();
      }
    }
  }

  @Override
  public void close() {
    rows.close();
  }
}
