package winnow.node;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import winnow.base.host.Host;
import winnow.cluster.lag.LagWatch;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.overlay.Overlay;
import winnow.cluster.time.StampKeeper;
import winnow.rows.freeze.Freezer;
import winnow.rows.ingest.HolderLinks;
import winnow.rows.ingest.Ingest;
import winnow.rows.ingest.Writer;
import winnow.rows.repair.Repair;
import winnow.rows.store.DiskHealth;
import winnow.rows.store.LocalStore;
import winnow.rows.store.Store;
import winnow.verdict.round.Reports;
import winnow.verdict.round.Sequencer;
import winnow.verdict.shard.Judging;
import winnow.verdict.shard.KeyLookup;

/**
 * The parts of a node that a row passes through, wired alike on a machine and in the simulator.
 *
 * @param host with the overlay as its network, for the parts that are built on these
 */
public record DataPath(
    Host host,
    Ingest ingest,
    Store store,
    KeyLookup lookup,
    Repair repair,
    DiskHealth disk,
    Supplier<CompletableFuture<Census.Stock>> stock) {
  public static DataPath start(Host machine, Ledger ledger) {
    Host host = Overlay.start(machine, ledger);
    LagWatch.start(host, ledger);
    StampKeeper stamps = StampKeeper.start(host, ledger);
    Reports reports = Sequencer.start(host, ledger);
    LocalStore store = LocalStore.start(host, ledger);
    Judging judging = Judging.start(host, ledger, store, store.health().room(), reports);
    HolderLinks.start(host, ledger);
    Freezer.start(host, ledger, store);
    Repair repair = Repair.start(host, ledger, store);
    Supplier<CompletableFuture<Census.Stock>> stock =
        () ->
            judging
                .lackedRanges()
                .thenApply(
                    ranges ->
                        new Census.Stock(
                            ledger.isCurrent() && stamps.hasItsPages(),
                            repair.shortfall(),
                            ranges,
                            repair.lostTables()));
    TableSizes.serve(host, ledger, store.shelf(), judging);
    Census.serve(host, ledger, stock);
    return new DataPath(
        host,
        Writer.start(host, ledger, judging.writersReports()),
        store,
        judging,
        repair,
        store.health(),
        stock);
  }
}
