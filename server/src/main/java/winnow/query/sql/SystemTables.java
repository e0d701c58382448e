package winnow.query.sql;

import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Field;

/** The tables that the coordinator computes. */
public interface SystemTables {
  /** The table's columns, or null if there is no such table. */
  @Nullable List<Field> fields(String schema, String name);
}
