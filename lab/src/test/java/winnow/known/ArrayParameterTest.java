package winnow.known;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.KnownBug;
import winnow.lab.cluster.Sql;
import winnow.node.EmbeddedNode;

/** A driver such as asyncpg encodes each parameter by the type that the server describes. */
class ArrayParameterTest {
  @Test
  void aParameterThatIsCastToAnArrayIsDescribedAsOne(@TempDir Path dir) throws Exception {
    try (EmbeddedNode node = EmbeddedNode.start(dir);
        Connection db = node.connect(0)) {
      Sql.execute(db, "CREATE TABLE t (id bigint PRIMARY KEY)");
      try (PreparedStatement query =
          db.prepareStatement("SELECT id FROM t WHERE id = ANY (?::bigint[])")) {
        String type = query.getParameterMetaData().getParameterTypeName(1);

        KnownBug.shows("but was: \"text\"", () -> assertThat(type).isEqualTo("_int8"));
      }
    }
  }
}
