package winnow.door.session.transaction;

import java.util.List;
import java.util.function.Consumer;
import winnow.base.row.Table;
import winnow.cluster.ledger.Premise;
import winnow.cluster.ledger.catalog.Catalog;
import winnow.door.session.backend.SessionState;
import winnow.door.session.setting.Notice;

/** A session, as its transactions know it. */
public interface TransactionOwner extends SessionState {
  /** The session's portals, which end with a transaction or a savepoint. */
  interface Cursors {
    long mark();

    void closeSince(long mark);

    void endTransaction(boolean committed);
  }

  Cursors portals();

  void notify(Notice notice);

  /** What it acts under, besides its role: its advisory locks, or its subscription. */
  List<Premise> premises();

  /** A check, for any thread, that a later catalog still lets this session write to the tables. */
  Consumer<Catalog> writeCheck(List<Table> tables);
}
