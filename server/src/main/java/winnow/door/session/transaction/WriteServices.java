package winnow.door.session.transaction;

import winnow.base.host.Host;
import winnow.base.row.SqlState;
import winnow.cluster.ledger.Ledger;
import winnow.door.copy.ClientMemory;
import winnow.door.session.backend.Backends;
import winnow.door.session.spool.Spool;
import winnow.query.engine.QueryEngine;
import winnow.rows.ingest.Ingest;

/** What all of a node's transactions share. */
public interface WriteServices {
  long LINGER_MILLIS = 5_000;

  Host host();

  Ledger ledger();

  Ingest ingest();

  QueryEngine engine();

  Backends backends();

  CatalogLease lease();

  StagedTables staged();

  ClientMemory memory();

  Spool newSpool();

  void countError(SqlState state);

  /** Gives the rows below a number a moment to become readable on this node. */
  default void linger(long needed) {
    ledger()
        .await(state -> state.watermark() >= needed, LINGER_MILLIS)
        .handle((state, late) -> true)
        .join();
  }
}
