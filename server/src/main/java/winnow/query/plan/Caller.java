package winnow.query.plan;

import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;

/** The client whose statement the coordinator's thread is running. */
public interface Caller {
  ScopedValue<Caller> CURRENT = ScopedValue.newInstance();

  /** Its number, which no other connection to the cluster has. */
  int pid();

  /** Cancels another client's statement, or ends its connection. False if there is none such. */
  boolean signal(int pid, boolean terminate);

  /** Notes that its query waits for its turn, or no longer does. */
  void setQueued(boolean queued);

  static void noteQueued(boolean queued) {
    if (CURRENT.isBound()) {
      CURRENT.get().setQueued(queued);
    }
  }

  static Caller get() {
    return CURRENT.orElseThrow(
        () -> new WinnowException(SqlState.NOT_SUPPORTED, "there is no client's connection here"));
  }
}
