package winnow.door.session;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.door.session.Jdbc.firstColumn;
import static winnow.door.session.Jdbc.refused;
import static winnow.door.session.Jdbc.run;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClosedTotalsTest {
  @Test
  void aReadAfterAClosingWaitsForAllRowsOfThePeriod(@TempDir Path folder) throws SQLException {
    try (LoneNode node = new LoneNode(folder, Map.of(), null);
        Connection feed = node.connect("");
        Connection reader = node.connect("")) {
      run(feed, "CREATE TABLE fills (day int PRIMARY KEY)");
      node.judge(false);
      run(feed, "INSERT INTO fills VALUES (1)");
      assertThat(firstColumn(reader, "SELECT watermark()")).containsExactly("0");

      node.closeBefore("fills", 2);

      refused("57014", reader, "SET statement_timeout = 200; SELECT watermark()");
      node.judge(true);
      assertThat(firstColumn(reader, "SELECT watermark()")).containsExactly("1");
    }
  }
}
