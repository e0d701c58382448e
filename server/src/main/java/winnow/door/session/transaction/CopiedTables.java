package winnow.door.session.transaction;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.pcollections.TreePMap;
import winnow.cluster.ledger.CatalogCommand;
import winnow.cluster.ledger.CatalogCommit;
import winnow.cluster.ledger.RelationCommand;
import winnow.cluster.ledger.TableCopy;
import winnow.cluster.ledger.catalog.Catalog;
import winnow.cluster.ledger.catalog.Relations;

/**
 * The tables from which a transaction may have stored rows: all that it has read before or during a
 * statement that stores some. So a client that fetches rows and sends them back counts too.
 *
 * @param read by table id, the lowest watermark at which the transaction has read it
 * @param copied those among them that a storing statement has followed
 * @param added the tables that its queries have filled, for later transactions to check
 * @param forSinks the rows of those queries that a sink's target may have
 */
record CopiedTables(
    TreePMap<Long, Long> read,
    TreePMap<Long, Long> copied,
    NewSources added,
    CopiesForSinks forSinks) {
  static final CopiedTables NONE =
      new CopiedTables(TreePMap.empty(), TreePMap.empty(), NewSources.NONE, CopiesForSinks.NONE);

  CopiedTables afterRead(Set<Long> tables, long watermark) {
    TreePMap<Long, Long> all = read;
    for (long table : tables) {
      all = all.plus(table, Math.min(watermark, all.getOrDefault(table, watermark)));
    }
    return new CopiedTables(all, copied, added, forSinks);
  }

  CopiedTables with(NewSources sources, CopiesForSinks copies) {
    return new CopiedTables(read, copied, sources, copies);
  }

  /** Also if it stored no row: the copy of an empty table lacks later rows all the same. */
  CopiedTables afterStoring() {
    return read == copied ? this : new CopiedTables(read, read, added, forSinks);
  }

  /** Without what was stored since an earlier state. What the client has seen, it still knows. */
  CopiedTables rolledBackTo(CopiedTables earlier) {
    return new CopiedTables(read, earlier.copied, earlier.added, earlier.forSinks);
  }

  /** The ids of all that these steps rename, and of the tables that they drop. */
  static Set<Long> leaving(List<CatalogCommit.Step> steps) {
    Set<Long> leaving = new TreeSet<>();
    for (CatalogCommit.Step step : steps) {
      switch (step.command()) {
        case CatalogCommand.DropTable drop -> leaving.add(drop.table());
        case RelationCommand.SetName rename -> leaving.add(rename.relation());
        default -> {}
      }
    }
    return leaving;
  }

  /** Those that these steps rename or drop. */
  List<TableCopy> leaving(List<CatalogCommit.Step> steps, Catalog catalog) {
    Set<Long> leaving = leaving(steps);
    List<TableCopy> copies = new ArrayList<>();
    copied.forEach(
        (table, watermark) -> {
          String name = Relations.name(catalog, table);
          if (name != null && leaving.contains(table)) {
            copies.add(new TableCopy(table, name, watermark));
          }
        });
    return copies;
  }
}
