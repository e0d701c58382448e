package winnow.cluster.ledger;

import java.util.Collection;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;
import winnow.base.row.Table;

/**
 * What users have defined.
 *
 * @param version the index of the last entry that changed a table
 * @param tables by name, with the {@link StagingCommand staged} ones, whose rows are stored and
 *     judged like any others. SQL sees only {@link #published}.
 * @param properties small named texts of the front doors, such as {@code role/alice}
 * @param byId the same tables
 */
public record Catalog(
    long version,
    TreePMap<String, Table> tables,
    TreePMap<String, String> properties,
    TreePMap<Long, Table> byId) {
  static final Catalog EMPTY = new Catalog(0, TreePMap.empty(), TreePMap.empty());

  record Stored(
      long version, TreePMap<String, Table> tables, TreePMap<String, String> properties) {}

  public Catalog(
      long version, TreePMap<String, Table> tables, TreePMap<String, String> properties) {
    this(version, tables, properties, index(tables.values()));
  }

  static Catalog fromWire(Stored stored) {
    return new Catalog(stored.version, stored.tables, stored.properties);
  }

  Stored toWire() {
    return new Stored(version, tables, properties);
  }

  /** The table with this id, or null once it is dropped. */
  public @Nullable Table table(long id) {
    return byId.get(id);
  }

  /** The tables that transactions have made and not yet committed. */
  public Collection<Table> staged() {
    return tables.headMap(StagingCommand.FIRST_PUBLISHED_NAME, false).values();
  }

  public Catalog published() {
    Catalog rest = this;
    for (Table table : staged()) {
      rest = rest.without(table, version);
    }
    return rest;
  }

  /** With this table in place of any that has its id. */
  public Catalog with(Table table, long newVersion) {
    Table old = table(table.id());
    TreePMap<String, Table> others = old == null ? tables : tables.minus(old.name());
    return new Catalog(
        newVersion, others.plus(table.name(), table), properties, byId.plus(table.id(), table));
  }

  public Catalog without(Table table, long newVersion) {
    return new Catalog(newVersion, tables.minus(table.name()), properties, byId.minus(table.id()));
  }

  /** Null removes the property. */
  public Catalog withProperty(String name, @Nullable String value) {
    return new Catalog(
        version,
        tables,
        value == null ? properties.minus(name) : properties.plus(name, value),
        byId);
  }

  public Catalog at(long newVersion) {
    return new Catalog(newVersion, tables, properties, byId);
  }

  private static TreePMap<Long, Table> index(Collection<Table> tables) {
    TreePMap<Long, Table> byId = TreePMap.empty();
    for (Table table : tables) {
      byId = byId.plus(table.id(), table);
    }
    return byId;
  }
}
