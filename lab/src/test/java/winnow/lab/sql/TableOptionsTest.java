package winnow.lab.sql;

import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.sql.Refusal.refused;

import java.nio.file.Path;
import java.sql.Connection;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.node.EmbeddedNode;

class TableOptionsTest {
  private static final String CREATE =
      "CREATE TABLE t (id text, v int, gone boolean, note text, PRIMARY KEY (%s)) WITH (%s)";

  @Test
  void optionsThatDoNotFitTheTableAreRefused(@TempDir Path folder) throws Exception {
    try (EmbeddedNode node = EmbeddedNode.start(folder);
        Connection db = node.connect(0)) {
      refused("22023", db, CREATE.formatted("id, v", "colour = red"));
      refused("42703", db, CREATE.formatted("id, v", "version_column = w"));
      refused("42P16", db, CREATE.formatted("v, id", "version_column = v"));
      refused("42P16", db, CREATE.formatted("v", "version_column = v"));
      refused("42P16", db, CREATE.formatted("id, note", "version_column = note"));
      refused("42P16", db, CREATE.formatted("id, v", "cancel_column = gone"));
      refused("42P16", db, CREATE.formatted("id, v", "version_column = v, cancel_column = note"));
      execute(db, CREATE.formatted("id, v", "version_column = V, cancel_column = 'gone'"));
      refused("0A000", db, "ALTER TABLE t SET (version_column = v)");
      refused("0A000", db, "ALTER TABLE t RESET (cancel_column)");
      refused("22023", db, "ALTER TABLE t RESET (colour)");
    }
  }
}
