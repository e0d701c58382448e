package winnow.cluster.ledger;

import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;
import winnow.base.row.Table;

/**
 * What users have defined.
 *
 * @param version the index of the last entry that changed a table
 * @param properties small named texts of the front doors, such as {@code role/alice}
 */
public record Catalog(
    long version, TreePMap<String, Table> tables, TreePMap<String, String> properties) {
  static final Catalog EMPTY = new Catalog(0, TreePMap.empty(), TreePMap.empty());

  /** The table with this id, or null once it is dropped. */
  public @Nullable Table table(long id) {
    for (Table table : tables.values()) {
      if (table.id() == id) {
        return table;
      }
    }
    return null;
  }
}
