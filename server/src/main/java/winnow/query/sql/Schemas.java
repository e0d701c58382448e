package winnow.query.sql;

import java.util.function.ToLongFunction;
import winnow.base.row.Table;
import winnow.cluster.ledger.Catalog;

/**
 * The tables that a query may name.
 *
 * @param tableRows about how many rows a table has; it decides only the order of joins
 */
public record Schemas(Catalog catalog, SystemTables system, ToLongFunction<Table> tableRows) {}
