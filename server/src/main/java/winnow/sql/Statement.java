package winnow.sql;

import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.row.Type;
import winnow.sql.rel.Variables;

/** What all parts of one statement share while it is bound. */
record Statement(Schemas schemas, Variables variables, Parameters parameters) {
  Statement(Schemas schemas, List<@Nullable Type> declared) {
    this(schemas, new Variables(), new Parameters(declared));
  }
}
