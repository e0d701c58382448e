package winnow.sim;

import winnow.base.host.Host;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.RunningReads;
import winnow.node.Activation;
import winnow.node.DataPath;
import winnow.node.RestartMark;
import winnow.query.exec.Workspace;
import winnow.query.read.ReadService;
import winnow.query.schedule.ReaderCores;
import winnow.rows.ingest.Ingest;
import winnow.rows.repair.Repair;
import winnow.verdict.shard.KeyLookup;

/** A simulated node: the real data path and the real reads, without SQL or front doors. */
record Services(
    Ingest ingest,
    KeyLookup lookup,
    Repair repair,
    RunningReads running,
    ReadService reads,
    Workspace workspace,
    DataPath data) {
  static Services start(Host host, Ledger ledger) {
    DataPath data = DataPath.start(host, ledger);
    RunningReads running = new RunningReads();
    running.serve(host.network());
    Activation.start(host, ledger, data.disk()::works);
    RestartMark.start(host, ledger, data.stock());
    Workspace workspace = new Workspace(host);
    return new Services(
        data.ingest(),
        data.lookup(),
        data.repair(),
        running,
        ReadService.start(
            data.host(),
            ledger,
            data.store(),
            data.lookup(),
            workspace,
            new ReaderCores(host, ledger)),
        workspace,
        data);
  }
}
