package winnow.query.sql;

import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Type;
import winnow.query.sql.rel.RelVariables;

/** What all parts of one statement share while it is bound. */
final class BindingContext {
  private final Schemas schemas;
  private final RelVariables variables = new RelVariables();
  private final Parameters parameters;
  private boolean readsCatalog;

  BindingContext(Schemas schemas, List<@Nullable Type> declared) {
    this.schemas = schemas;
    this.parameters = new Parameters(declared);
  }

  Schemas schemas() {
    return schemas;
  }

  RelVariables variables() {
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
