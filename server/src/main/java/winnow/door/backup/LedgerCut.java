package winnow.door.backup;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import winnow.base.row.Table;
import winnow.cluster.ledger.BucketLosses;
import winnow.cluster.ledger.Extent;
import winnow.cluster.ledger.ForgottenStubs;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.LifetimeCommand;
import winnow.cluster.ledger.LockCommand;
import winnow.cluster.ledger.SinkHistory;
import winnow.cluster.ledger.StoredSink;
import winnow.cluster.ledger.catalog.Catalog;
import winnow.cluster.ledger.catalog.CatalogItem;
import winnow.cluster.ledger.catalog.ChangeLog;
import winnow.cluster.ledger.catalog.ObjectSet;
import winnow.cluster.ledger.catalog.OldCatalog;
import winnow.cluster.ledger.catalog.StoredRole;
import winnow.cluster.ledger.catalog.TableLifetime;
import winnow.door.definition.Subscription;
import winnow.door.session.transaction.LateWrites;

/** What a backup takes from the state at a {@link CutPoint}, for a folder and a bucket alike. */
public record LedgerCut(LedgerState state) {
  public long watermark() {
    return state.order().numbered();
  }

  public List<Table> tables() {
    return List.copyOf(state.catalog().published().tables().values());
  }

  /** The state without the stubs that reads at its watermark no longer show. */
  public LedgerState shown() {
    LedgerState shown = state;
    for (long table : state.extents().archives().keySet()) {
      shown = ForgottenStubs.freedAt(shown, table, watermark());
    }
    return shown;
  }

  /**
   * The catalog, and what each table's rows must add up to.
   *
   * @param admin whether it may have the passwords and the log of changes
   * @param losersOf counts all that a table has ever had below the watermark
   */
  public CountedCut counted(boolean admin, ToLongFunction<Table> losersOf) {
    LedgerState shown = shown();
    Catalog catalog = OldCatalog.converted(shown.catalog());
    Catalog allowed = admin ? catalog : withoutPasswords(ChangeLog.without(catalog));
    Map<String, String> properties = new TreeMap<>(allowed.properties());
    properties.keySet().removeIf(name -> name.startsWith("kafka") || LockCommand.owns(name));
    properties.keySet().removeIf(name -> SinkHistory.owns(name) || BucketLosses.owns(name));
    properties.remove(LateWrites.SETTLED);
    List<Table> tables = tables();
    Map<Long, Long> losers = new TreeMap<>();
    for (Table table : tables) {
      if (state.catalog().objects().lifetimeOf(table.id()).mayLoseStubs()) {
        losers.put(table.id(), losersOf.applyAsLong(table));
        long forgotten = shown.extents().archiveOf(table.id()).removed().rows();
        properties.put(ForgottenStubs.atCutProperty(table.id()), Long.toString(forgotten));
      }
    }
    int level = state.releases().level();
    return new CountedCut(
        new BackupCut(
            state.cluster().id(),
            watermark(),
            tables,
            properties,
            admin,
            Subscription.all(state.catalog()).stream().map(Subscription::name).toList(),
            state.timeline().pages(),
            new SavedStamps(state.timeline().recent()),
            allowed.objects().withSubscriptions(ObjectSet.of(List.of())).items().stream()
                .map(this::asFreed)
                .toList(),
            state.sinks().values().stream().map(StoredSink::name).sorted().toList(),
            level < BackupCut.FIRST_NAMED_LEVEL ? 0 : level),
        numberedRows(tables),
        losers);
  }

  /** A backup may have only the keys of rows below a floor, so no restored past can show those. */
  private CatalogItem asFreed(CatalogItem item) {
    return item instanceof CatalogItem.OfLifetime(long table, TableLifetime lifetime)
            && lifetime.floor().freed() < lifetime.floor().seq()
        ? new CatalogItem.OfLifetime(
            table, new LifetimeCommand.Free(table, lifetime.floor().seq()).outcome(state))
        : item;
  }

  private static Catalog withoutPasswords(Catalog catalog) {
    List<StoredRole> roles =
        catalog.roles().all().stream().map(role -> role.withVerifier(null)).toList();
    return catalog.with(catalog.objects().withRoles(ObjectSet.of(roles)));
  }

  private Map<Long, Long> numberedRows(List<Table> tables) {
    Map<Long, Long> rows = new TreeMap<>();
    tables.forEach(table -> rows.put(table.id(), state.extents().everOf(table.id()).rows()));
    for (Extent log : state.extents().unfrozen().values()) {
      rows.computeIfPresent(log.table(), (_, others) -> others + log.rows());
    }
    return rows;
  }
}
