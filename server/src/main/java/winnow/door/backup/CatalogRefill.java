package winnow.door.backup;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import winnow.base.row.SqlState;
import winnow.base.row.Table;
import winnow.base.row.TableIndex;
import winnow.base.row.TableOption;
import winnow.base.row.WinnowException;
import winnow.base.wire.Codec;
import winnow.cluster.ledger.AwaitedFolder;
import winnow.cluster.ledger.CatalogCommand;
import winnow.cluster.ledger.Command;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.LoadPause;
import winnow.cluster.ledger.RelationCommand;
import winnow.cluster.ledger.Restoration;
import winnow.cluster.ledger.RestorationCommand;
import winnow.cluster.ledger.Stamp;
import winnow.cluster.ledger.TableSources;
import winnow.cluster.ledger.catalog.Catalog;
import winnow.cluster.ledger.catalog.CatalogItem;
import winnow.cluster.ledger.catalog.ChangeLog;
import winnow.cluster.ledger.catalog.OldRows;
import winnow.cluster.ledger.catalog.Relations;
import winnow.cluster.time.CountedTime;
import winnow.cluster.time.StampPage;

/**
 * Begins a restore, and makes the backup's tables, objects and properties. It may be done again.
 */
public final class CatalogRefill {
  /** The one way in which a property may mention a table's id, which a restore changes. */
  private static final Pattern OF_TABLE = Pattern.compile("(?s)table/([0-9]+)/(.*)");

  private static final int TABLES_AT_ONCE = 32;
  private static final int BYTES_AT_ONCE = 1 << 18;

  private CatalogRefill() {}

  /**
   * Blocks until all is in the ledger.
   *
   * @param restorer its role, as for {@link RestoredIds#items}
   */
  public static void begin(Ledger ledger, BackupCut cut, String restorer) {
    String backup = cut.name();
    Catalog before = WinnowException.await(ledger.read()).catalog();
    if (Restoration.hasFinished(before, backup)) {
      return;
    }
    Catalog saved = cut.catalog();
    if (before.tables().isEmpty() && Restoration.running(before) == null) {
      Relations.names(saved).forEach(name -> requireNoView(before, name));
    }
    requireNoOwnPages(ledger.state(), cut);
    WinnowException.await(propose(ledger, new RestorationCommand.Begin(backup)));
    // Only now can no further stamp come.
    requireNoOwnPages(ledger.state(), cut);
    Set<String> present = ledger.state().catalog().tables().keySet();
    Iterable<Table> missing = Iterables.filter(cut.tables(), t -> !present.contains(t.name()));
    for (List<Table> tables : Iterables.partition(missing, TABLES_AT_ONCE)) {
      WinnowException.await(
          CompletableFuture.allOf(
              tables.stream()
                  .map(
                      t ->
                          new CatalogCommand.CreateTable(
                              t.name(), t.fields(), t.key(), withoutRules(t)))
                  .map(create -> propose(ledger, new RestorationCommand.Within(backup, create)))
                  .toArray(CompletableFuture[]::new)));
    }
    cut.tables().forEach(table -> addIndexes(ledger, backup, table));
    Catalog now = ledger.state().catalog();
    boolean isOlder =
        saved.objects().past().oldRows() == null && now.objects().past().oldRows() != null;
    Catalog taken = ChangeLog.without(isOlder ? TableSources.allInDoubt(saved) : saved);
    Map<String, String> properties = withNewIds(taken.properties(), cut, now);
    properties.putAll(ChangeLog.toAppend(saved, now));
    properties.putAll(cut.endProperties());
    CountedTime own = CountedTime.in(now);
    if (own != null) {
      properties.putIfAbsent(CountedTime.PROPERTY, own.forOlderBackup(cut.watermark()).text());
    }
    properties.keySet().removeAll(Set.of(AwaitedFolder.PROPERTY, LoadPause.PROPERTY));
    inEntries(
        ledger,
        properties.entrySet(),
        property -> property.getKey().length() + property.getValue().length(),
        some -> new RestorationCommand.Define(backup, ImmutableMap.copyOf(some)));
    List<CatalogItem> items = new ArrayList<>(RestoredIds.items(backup, saved, now, restorer));
    if (isOlder) {
      items.add(new CatalogItem.OfOldRows(OldRows.allBelow(cut.watermark())));
    }
    inEntries(
        ledger,
        items,
        item -> Codec.encode(CatalogItem.class, item).length,
        some -> new RestorationCommand.AddItems(backup, some));
  }

  private static void addIndexes(Ledger ledger, String backup, Table saved) {
    Table made = Objects.requireNonNull(ledger.state().catalog().tables().get(saved.name()));
    for (TableIndex index : saved.indexes()) {
      if (!made.indexes().contains(index)) {
        CatalogCommand add = new RelationCommand.AddIndex(made.id(), index);
        WinnowException.await(propose(ledger, new RestorationCommand.Within(backup, add)));
      }
    }
  }

  /**
   * The restored rows are old, and would otherwise expire as soon as they are back. And the periods
   * whose rows have yet to be sent again would close.
   */
  private static Map<String, String> withoutRules(Table table) {
    return table
        .withOptions(Map.of(), TableOption.RULES.stream().map(TableOption::sqlName).toList())
        .options();
  }

  private static <T> void inEntries(
      Ledger ledger,
      Collection<T> all,
      ToIntFunction<T> size,
      Function<List<T>, RestorationCommand> step) {
    for (Iterator<T> rest = all.iterator(); rest.hasNext(); ) {
      List<T> some = new ArrayList<>();
      for (long bytes = 0; bytes < BYTES_AT_ONCE && rest.hasNext(); ) {
        some.add(rest.next());
        bytes += size.applyAsInt(some.getLast());
      }
      WinnowException.await(propose(ledger, step.apply(some)));
    }
  }

  /**
   * Its grants would pass to the backup's relation, and once the restore has begun, nobody could
   * drop it.
   */
  private static void requireNoView(Catalog catalog, String name) {
    if (Relations.fields(catalog, name) != null) {
      throw new WinnowException(
          SqlState.DUPLICATE_TABLE,
          "view \"" + name + "\" has the name of a table or view of the backup",
          "Drop it, and restore again.");
    }
  }

  /**
   * Pages of the timeline never change, so the backup's stamps cannot take their place. Those come
   * after its tables, so any pages before that are the cluster's own.
   */
  private static void requireNoOwnPages(LedgerState state, BackupCut cut) {
    List<Stamp> recent = state.timeline().recent();
    if ((state.timeline().pages() > 0 || recent.size() > StampPage.MOST_STAMPS)
        && recent.getLast().endSeq() == 0
        && state.catalog().tables().isEmpty()
        && cut.watermark() > 0) {
      throw new WinnowException(
          SqlState.WRONG_STATE,
          "this cluster has recorded so many times of its own that it cannot keep the backup's times",
          "Restore into a new cluster.");
    }
  }

  public static CompletableFuture<Long> propose(Ledger ledger, RestorationCommand step) {
    return ledger.propose(new Command.Restore(step));
  }

  private static Map<String, String> withNewIds(
      Map<String, String> properties, BackupCut cut, Catalog now) {
    Map<String, Table> made = new HashMap<>();
    cut.tables().forEach(old -> made.put(Long.toString(old.id()), now.tables().get(old.name())));
    Map<String, String> restored = new TreeMap<>();
    properties.forEach(
        (name, value) -> {
          String renamed = withNewIds(name, made);
          if (renamed != null) {
            restored.put(renamed, value);
          }
        });
    return restored;
  }

  /** Null if it mentions a table that the backup lacks. */
  private static @Nullable String withNewIds(String name, Map<String, Table> made) {
    Matcher ofTable = OF_TABLE.matcher(name);
    if (!ofTable.matches()) {
      return name;
    }
    Table table = made.get(ofTable.group(1));
    String rest = withNewIds(ofTable.group(2), made);
    return table == null || rest == null ? null : "table/" + table.id() + "/" + rest;
  }
}
