package winnow.sim;

import winnow.exec.Workspace;
import winnow.host.Host;
import winnow.ingest.Ingest;
import winnow.judge.KeyLookup;
import winnow.ledger.Ledger;
import winnow.node.DataPath;
import winnow.read.Reads;

/** A simulated node: the real data path and the real reads, without SQL or front doors. */
record Services(Ingest ingest, KeyLookup lookup, Reads reads) {
  static Services start(Host host, Ledger ledger) {
    DataPath data = DataPath.start(host, ledger);
    return new Services(
        data.ingest(), data.lookup(), Reads.start(host, ledger, data.store(), new Workspace(host)));
  }
}
