package winnow.query.exec.vector;

import java.util.ArrayList;
import java.util.List;
import winnow.base.row.Batch;
import winnow.base.row.Column;
import winnow.base.row.Kind;
import winnow.base.row.Type;

/** Puts computed rows back in the form that a table holds them in. */
public final class StoredForm {
  private StoredForm() {}

  public static Batch of(Batch rows, List<Type> types) {
    List<Column> columns = new ArrayList<>(rows.columns());
    for (int i = 0; i < columns.size(); i++) {
      if (types.get(i).kind() == Kind.NUMERIC) {
        columns.set(i, Decimals.stored(columns.get(i), types.get(i)));
      }
    }
    return new Batch(rows.rows(), columns);
  }
}
