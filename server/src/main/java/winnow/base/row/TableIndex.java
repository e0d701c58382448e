package winnow.base.row;

import java.util.List;

/**
 * What CREATE INDEX made.
 *
 * @param columns positions in the table, or -1 for {@code _seq}. Rows are looked up by the first.
 */
public record TableIndex(String name, List<Integer> columns) {
  public static final int SEQ = -1;

  public TableIndex {
    columns = List.copyOf(columns);
  }

  public List<String> columnNames(Table table) {
    return columns.stream().map(at -> at == SEQ ? "_seq" : table.fields().get(at).name()).toList();
  }
}
