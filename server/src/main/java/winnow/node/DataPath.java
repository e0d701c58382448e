package winnow.node;

import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import winnow.base.host.Host;
import winnow.cluster.lag.LagWatch;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.overlay.Overlay;
import winnow.cluster.time.StampKeeper;
import winnow.rows.freeze.Freezer;
import winnow.rows.freeze.SegmentWorkers;
import winnow.rows.ingest.HolderLinks;
import winnow.rows.ingest.Ingest;
import winnow.rows.ingest.Writer;
import winnow.rows.repair.Repair;
import winnow.rows.store.DiskHealth;
import winnow.rows.store.LocalStore;
import winnow.verdict.round.Reports;
import winnow.verdict.round.Sequencer;
import winnow.verdict.shard.Judging;
import winnow.verdict.shard.KeyLookup;

/**
 * The parts of a node that a row passes through, wired alike on a machine and in the simulator.
 *
 * @param host with the overlay as its network, for the parts that are built on these
 * @param stock counts a key range as lacked also if it is short of the given sequence number
 */
public record DataPath(
    Host host,
    Ingest ingest,
    LocalStore store,
    SegmentWorkers workers,
    KeyLookup lookup,
    Repair repair,
    DiskHealth disk,
    LongFunction<CompletableFuture<Census.Stock>> stock) {
  public static DataPath start(Host machine, Ledger ledger) {
    Host host = Overlay.start(machine, ledger);
    LagWatch.start(host, ledger);
    StampKeeper stamps = StampKeeper.start(host, ledger);
    Reports reports = Sequencer.start(host, ledger);
    LocalStore store = LocalStore.start(host, ledger);
    Judging judging = Judging.start(host, ledger, store, store.health().room(), reports);
    HolderLinks.start(host, ledger);
    SegmentWorkers workers = Freezer.start(host, ledger, store);
    Repair repair = Repair.start(host, ledger, store);
    LongFunction<CompletableFuture<Census.Stock>> stock =
        seq ->
            judging
                .lackedRanges(seq)
                .thenApply(
                    ranges ->
                        new Census.Stock(
                            ledger.isCurrent() && stamps.hasItsPages(),
                            repair.shortfall(),
                            ranges,
                            repair.lostTables()));
    TableSizes.serve(host, ledger, store.extentFiles(), judging);
    Census.serve(host, ledger, () -> stock.apply(0));
    return new DataPath(
        host,
        Writer.start(host, ledger, judging.writersReports()),
        store,
        workers,
        judging,
        repair,
        store.health(),
        stock);
  }
}
