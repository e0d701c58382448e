package winnow.query.sql.catalog;

import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import winnow.base.row.Batches;
import winnow.base.row.Field;
import winnow.cluster.ledger.LedgerState;
import winnow.query.sql.Schemas;

/** A table computed on the coordinator, such as sys.nodes. */
public interface SystemTable {
  /** How a column says which table or view its row is about. */
  enum Identifier {
    /** That relation's name, or its key's. */
    NAME,
    /** One of its oids, as a number or as text, or such a name after a schema and a dot. */
    OTHER
  }

  String schema();

  String name();

  List<Field> fields();

  /**
   * Its rows, which are made as they are pulled.
   *
   * @param whole also what the state leaves out for this user, to bind the texts that it shows
   * @param mayRead tells by its id whether this user may read a table whole
   */
  Batches rows(LedgerState state, Schemas whole, LongPredicate mayRead);

  /**
   * Whether it takes nothing from the catalog. Any other is given only the part of the catalog that
   * its user may see, which takes time for each.
   */
  default boolean isPublic() {
    return false;
  }

  /**
   * By their places, the columns that identify the relation that a row is about. They are never
   * NULL. When a query restricts one, the state may lack the relations that it does not ask for.
   */
  default Map<Integer, Identifier> identifiers() {
    return Map.of();
  }
}
