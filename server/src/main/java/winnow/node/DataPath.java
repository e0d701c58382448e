package winnow.node;

import winnow.base.host.Host;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LinkKeeper;
import winnow.rows.freeze.Freezer;
import winnow.rows.ingest.Ingest;
import winnow.rows.ingest.Writer;
import winnow.rows.repair.Repair;
import winnow.rows.store.LocalStore;
import winnow.rows.store.Store;
import winnow.verdict.round.Reports;
import winnow.verdict.round.Sequencer;
import winnow.verdict.shard.Judging;
import winnow.verdict.shard.KeyLookup;

/** The parts of a node that a row passes through, wired alike on a machine and in the simulator. */
public record DataPath(Ingest ingest, Store store, KeyLookup lookup) {
  public static DataPath start(Host host, Ledger ledger) {
    LinkKeeper.start(host, ledger);
    Reports reports = Sequencer.start(host, ledger);
    LocalStore store = LocalStore.start(host, ledger);
    KeyLookup lookup = Judging.start(host, ledger, store, reports);
    Freezer.start(host, ledger, store);
    Repair.start(host, ledger, store);
    return new DataPath(Writer.start(host, ledger, reports), store, lookup);
  }
}
