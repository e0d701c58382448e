package winnow.door.session.backend;

import org.jspecify.annotations.Nullable;
import winnow.cluster.ledger.LedgerState;
import winnow.door.session.role.Access;
import winnow.door.session.role.Roles;
import winnow.door.session.setting.Variables;

/** A session, as the list of connections and the advisory locks know it. */
public interface SessionState {
  long id();

  String user();

  Access access();

  /** The role that logged in; null once it is dropped, even if another takes its name. */
  default Roles.@Nullable Role role() {
    return access().known();
  }

  /** The ledger with every change that was made before the call. */
  LedgerState catchUp();

  /** Has later reads show the rows below this number. */
  void readAtLeast(long seq);

  Variables variables();

  TransactionStatus status();

  Cancellation cancellation();

  /** About how much heap the unfinished queries hold. */
  long queryBytes();

  /** Says that the client has sent a statement, which has its own {@code statement_timestamp()}. */
  void beginStatement();

  /**
   * Cancels the running step, if there is one, and further statements until the session is {@link
   * Backend#idle}. Safe from any thread.
   */
  void cancel();
}
