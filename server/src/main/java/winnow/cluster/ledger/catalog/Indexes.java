package winnow.cluster.ledger.catalog;

import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import winnow.base.row.SqlState;
import winnow.base.row.Table;
import winnow.base.row.TableIndex;
import winnow.base.row.WinnowException;

/** The rules of indexes. Each is a part of its table, so it follows that through any renaming. */
public final class Indexes {
  private static final int MOST_OF_A_TABLE = 16;

  private Indexes() {}

  /** The table that has an index of this name. */
  public static @Nullable Table tableOf(Catalog catalog, String name) {
    return catalog.tables().values().stream()
        .filter(table -> table.indexes().stream().anyMatch(index -> index.name().equals(name)))
        .findFirst()
        .orElse(null);
  }

  public static boolean isFree(Catalog catalog, String name) {
    return Relations.fields(catalog, name) == null && tableOf(catalog, name) == null;
  }

  /** The id of its projection, which indexes of the same columns share. It is not negative. */
  public static long idOf(Table table, TableIndex index) {
    return ~CatalogObject.foreignId("index/" + table.id() + "/" + index.columns());
  }

  public static Set<Long> ids(Catalog catalog) {
    return catalog.tables().values().stream()
        .flatMap(table -> table.indexes().stream().map(index -> idOf(table, index)))
        .collect(Collectors.toSet());
  }

  /** Without the indexes of other tables. Their sizes tell of the values in them. */
  public static Catalog onlyOf(Catalog catalog, LongPredicate tables) {
    Catalog left = catalog;
    for (Table table : catalog.tables().values()) {
      if (!table.indexes().isEmpty() && !tables.test(table.id())) {
        left = left.with(table.withIndexes(List.of()), catalog.version());
      }
    }
    return left;
  }

  public static Table added(Catalog catalog, Table table, TableIndex index) {
    if (tableOf(catalog, index.name()) != null) {
      throw new WinnowException(
          SqlState.DUPLICATE_TABLE, "relation \"" + index.name() + "\" already exists");
    } else if (index.columns().stream().anyMatch(at -> at >= table.fields().size())) {
      throw Conflicts.conflict("\"" + table.name() + "\" is not as it was");
    } else if (table.indexes().size() >= MOST_OF_A_TABLE) {
      throw new WinnowException(
          SqlState.LIMIT_EXCEEDED, "a table can have at most " + MOST_OF_A_TABLE + " indexes");
    }
    return table.withIndexes(Stream.concat(table.indexes().stream(), Stream.of(index)).toList());
  }

  public static Table removed(Table table, String name) {
    return table.withIndexes(
        table.indexes().stream().filter(index -> !index.name().equals(name)).toList());
  }
}
