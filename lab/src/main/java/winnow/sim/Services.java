package winnow.sim;

import winnow.base.host.Host;
import winnow.cluster.ledger.Ledger;
import winnow.node.DataPath;
import winnow.query.exec.Workspace;
import winnow.query.read.Reads;
import winnow.query.schedule.ReaderCores;
import winnow.rows.ingest.Ingest;
import winnow.rows.repair.Repair;
import winnow.verdict.shard.KeyLookup;

/** A simulated node: the real data path and the real reads, without SQL or front doors. */
record Services(Ingest ingest, KeyLookup lookup, Repair repair, Reads reads) {
  static Services start(Host host, Ledger ledger) {
    DataPath data = DataPath.start(host, ledger);
    return new Services(
        data.ingest(),
        data.lookup(),
        data.repair(),
        Reads.start(
            data.host(),
            ledger,
            data.store(),
            data.lookup(),
            new Workspace(host),
            new ReaderCores(host, ledger)));
  }
}
