package winnow.known;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.rows;

import java.nio.file.Path;
import java.sql.Connection;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.KnownBug;
import winnow.lab.cluster.ProcessCluster;

class LongRegexTest {
  /** To rule out a shorter match, the JDK's engine tries every division of the line. */
  @Test
  void severalLazyGroupsSplitALineUpToItsLastCharacter(@TempDir Path folder) throws Exception {
    try (ProcessCluster node = ProcessCluster.start(folder, 1);
        Connection db = node.connect(0)) {
      String first = "SELECT substring(repeat('word ', 10000) || ';', '^(.*?) (.*?) (.*);')";
      String withoutLazyGroups = first.replace(".*?", "\\S*");
      assertThat(rows(db, first.replace("10000", "10"))).containsExactly("word");
      execute(db, "SET statement_timeout = '2s'");
      assertThat(rows(db, withoutLazyGroups)).containsExactly("word");

      KnownBug.shows(
          "statement timeout", () -> assertThat(rows(db, first)).containsExactly("word"));
    }
  }

  /** The JDK's engine takes stack for each round of a group whose length can vary. */
  @Test
  void aGroupRepeatsThousandsOfTimes(@TempDir Path folder) throws Exception {
    try (ProcessCluster node = ProcessCluster.start(folder, 1);
        Connection db = node.connect(0)) {
      String once = "SELECT regexp_replace(repeat('ab ', %d), '\\y(\\w+)(\\s+\\1\\y)+', '\\1')";
      assertThat(rows(db, once.formatted(100))).containsExactly("ab ");

      KnownBug.shows(
          "too complex for so long a text",
          () -> assertThat(rows(db, once.formatted(100_000))).containsExactly("ab "));
    }
  }
}
