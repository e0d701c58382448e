package winnow.lab.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.rows;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.node.EmbeddedNode;

class AmendmentsPageTest {
  private static final Pattern BLOCK = Pattern.compile("(?s)```sql\n(.*?)```");

  /** A statement, its end, and the rows that a comment on that line promises. */
  private static final Pattern STATEMENT =
      Pattern.compile("(?s)(.*?)(;|\\\\gset)(?: +-- ([^\n]*))?\n");

  @Test
  void theWorkedDayGivesTheAnswersThatItShows(@TempDir Path folder) throws Exception {
    String page = Files.readString(Path.of("../docs/amendments.md"));
    try (EmbeddedNode node = EmbeddedNode.start(folder);
        Connection db = node.connect(0)) {
      String close = "";
      String sql = "";
      int answers = 0;
      for (MatchResult step :
          BLOCK
              .matcher(page)
              .results()
              .flatMap(block -> STATEMENT.matcher(block.group(1)).results())
              .toList()) {
        sql = step.group(1).replace(":close", close);
        if (!step.group(2).equals(";")) {
          close = rows(db, sql).getFirst();
        } else if (step.group(3) == null) {
          execute(db, sql);
        } else {
          assertThat(String.join("  ", rows(db, sql))).as(sql).isEqualTo(step.group(3));
          answers++;
        }
      }
      assertThat(answers).isGreaterThanOrEqualTo(3);

      execute(db, "ALTER TABLE events EXPIRE BEFORE " + close);
      assertThat(Refusal.refused("22P02", db, sql))
          .as("the page's last query, once the first versions of T1 and T2 have expired")
          .containsPattern("version of T[12] has expired");
    }
  }
}
