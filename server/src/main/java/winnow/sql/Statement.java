package winnow.sql;

import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.row.Type;
import winnow.sql.rel.Variables;

/** What all parts of one statement share while it is bound. */
final class Statement {
  private final Schemas schemas;
  private final Variables variables = new Variables();
  private final Parameters parameters;
  private boolean readsCatalog;

  Statement(Schemas schemas, List<@Nullable Type> declared) {
    this.schemas = schemas;
    this.parameters = new Parameters(declared);
  }

  Schemas schemas() {
    return schemas;
  }

  Variables variables() {
    return variables;
  }

  Parameters parameters() {
    return parameters;
  }

  /** Whether it has named a table of pg_catalog or information_schema so far. */
  boolean readsCatalog() {
    return readsCatalog;
  }

  void noteCatalogRead() {
    readsCatalog = true;
  }
}
