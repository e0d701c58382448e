package winnow.query.sql;

import java.util.function.ToLongFunction;
import winnow.base.row.Table;
import winnow.cluster.ledger.catalog.Catalog;
import winnow.cluster.ledger.catalog.Indexes;
import winnow.query.exec.function.KnownNames;

/**
 * The tables that a query may name.
 *
 * @param tableRows about how many rows a table has; it decides only the order of joins
 */
public record Schemas(Catalog catalog, SystemTables system, ToLongFunction<Table> tableRows)
    implements KnownNames {
  @Override
  public boolean hasRelation(String schema, String name) {
    if (!Tables.MODES.containsKey(schema)) {
      return BuiltIns.view(schema, name) != null
          || BuiltIns.emptyTable(schema, name) != null
          || system.fields(schema, name) != null
          || (schema.equals("pg_catalog") && BuiltIns.oid(name) != null);
    }
    Table table = catalog.tables().get(name);
    return (table != null && (table.isVersioned() || !schema.equals("latest")))
        || (schema.equals("public")
            && (catalog.views().get(name) != null
                || hasRelation("pg_catalog", name)
                || Indexes.tableOf(catalog, name) != null
                || catalog
                    .tables()
                    .containsKey(name.replaceFirst(RelationOids.KEY_SUFFIX + "$", ""))));
  }

  @Override
  public boolean hasRole(String name) {
    return catalog.roles().get(name) != null;
  }
}
