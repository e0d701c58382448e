package winnow.tools.client;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.lab.cluster.Sql.execute;

import com.google.common.reflect.Reflection;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Statement;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.base.row.Table;
import winnow.node.EmbeddedNode;

/** The commands read a table's columns from nodes of earlier releases too, which list less. */
class ListedColumnsTest {
  private static final String OF_ALL_RELEASES =
      "table_id, table_name, position, name, type_oid, precision, scale, not_null, key_position";

  @ParameterizedTest
  @ValueSource(strings = {"", ", time_of_day", ", time_of_day, default_value"})
  void eachLaterColumnMayBeMissing(String later, @TempDir Path dir) throws Exception {
    try (EmbeddedNode node = EmbeddedNode.start(dir);
        Connection db = node.connect(0)) {
      execute(db, "CREATE TABLE t (id int PRIMARY KEY, amount int)");
      Statement statement = db.createStatement();
      Statement narrowed =
          Reflection.newProxy(
              Statement.class,
              (_, method, arguments) ->
                  method.getName().equals("executeQuery")
                      ? statement.executeQuery(
                          ((String) arguments[0]).replace("*", OF_ALL_RELEASES + later))
                      : method.invoke(statement, arguments));
      Connection old = Reflection.newProxy(Connection.class, (_, _, _) -> narrowed);

      Table table = Schema.tables(old).getFirst();

      assertThat(table.fields()).extracting("name").containsExactly("id", "amount");
      assertThat(table.options()).containsValue(later.isEmpty() ? "unknown" : "full");
    }
  }
}
