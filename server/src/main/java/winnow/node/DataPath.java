package winnow.node;

import winnow.freeze.Freezer;
import winnow.host.Host;
import winnow.ingest.Ingest;
import winnow.ingest.Writer;
import winnow.judge.Judging;
import winnow.judge.KeyLookup;
import winnow.ledger.Ledger;
import winnow.ledger.LinkKeeper;
import winnow.order.Reports;
import winnow.order.Sequencer;
import winnow.repair.Repair;
import winnow.store.LocalStore;
import winnow.store.Store;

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
