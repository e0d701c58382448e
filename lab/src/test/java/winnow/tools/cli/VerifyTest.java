package winnow.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.number;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.base.wire.Envelope;
import winnow.lab.cluster.ProcessCluster;
import winnow.tools.backup.Meddling;
import winnow.tools.cli.VerifySlice.Finding;

class VerifyTest {
  private static ProcessCluster cluster;
  private static Connection db;

  @BeforeAll
  static void start(@TempDir Path data) throws IOException, SQLException {
    cluster = ProcessCluster.start(data, 1, "exchange.minRows=100");
    db = cluster.connect(0);
    execute(
        db,
        """
        CREATE TABLE "Odd" (sent integer, c char(3), n numeric(30,2), u uuid, d date, t timestamp,
          z timestamptz, y bytea, b boolean, v varchar(5), PRIMARY KEY (sent, c, n, u, d, t, z, y, b, v));
        INSERT INTO "Odd" SELECT g % 2000, 'c', 1.5, 'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11',
          '2026-01-01', '2026-01-01', '2026-01-01', 'y', true, 'v' FROM generate_series(1, 3000) g""");
    number(db, "SELECT watermark()");
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void rightVerdictsPassAndTheSharesTileTheKeys() throws SQLException {
    assertThat(verify())
        .endsWith("3,000 rows, 2,000 winners, 1,000 excluded: all verdicts agree\n");
    assertThat(verify("--share=2/4")).contains("shares 251 to 500 of 1000", "all verdicts agree");
    assertThat(verify("--share=0%")).startsWith("winnow: --share is from");
    Finding all = Finding.NONE;
    for (String share : List.of("1/3", "2/3", "3/3")) {
      VerifyPlan.Subject table = plan(share).tables().getFirst();
      try (Connection own = cluster.connect(0)) {
        Finding third =
            table
                .slices()
                .getFirst()
                .audit(own, ListedTable.all(own).get(table.name()), table.watermark());
        assertThat(third.keys()).isBetween(550L, 800L);
        all = all.plus(third);
      }
    }
    assertThat(all).isEqualTo(new Finding(3000, 2000, 0, 2000, List.of()));
  }

  @Test
  void aRepeatedAuditReadsTheRowsAgain() throws SQLException {
    String cached = "SELECT sum(value) FROM sys.meters WHERE name = 'winnow.query.cache'";
    long before = number(db, cached);

    assertThat(List.of(verify(), verify())).allMatch(said -> said.contains("all verdicts agree"));

    assertThat(number(db, cached)).isEqualTo(before);
  }

  @Test
  void anAuditThatSpillsCountsEveryKeyOnce(@TempDir Path data) throws Exception {
    try (ProcessCluster small = ProcessCluster.start(data, 1, "exec.spillBytes=50000");
        Connection own = small.connect(0)) {
      execute(own, "CREATE TABLE t (k text PRIMARY KEY)");
      execute(own, "INSERT INTO t SELECT md5((g % 40000)::text) FROM generate_series(1, 60000) g");
      number(own, "SELECT watermark()");

      assertThat(verify(small))
          .endsWith("60,000 rows, 40,000 winners, 20,000 excluded: all verdicts agree\n");
      assertThat(
              number(own, "SELECT value FROM sys.meters WHERE name = 'winnow.exec.spilled.bytes'"))
          .isPositive();
    }
  }

  @Test
  void aDuplicateALostRowAndTheWrongWinnerAreEachFound() throws SQLException {
    String raw =
        """
        (VALUES ('a', 1, false), ('a', 2, false), ('b', 3, true), ('c', 9, true), ('c', 10, false),
          ('d', 11, false), ('d', 12, true)) AS v (k, _seq, _excluded)""";
    try (Statement statement = db.createStatement()) {
      Finding found = new VerifySlice("v", List.of("k"), 0, 1000).audit(statement, raw, raw, 0);
      assertThat(found.wrongKeys()).isEqualTo(3);
      assertThat(found.examples().getLast()).contains("key (c): row 9");
    }
  }

  @Test
  void aResumedAuditKeepsWhatItHadFound(@TempDir Path dir) throws Exception {
    VerifyPlan plan = plan("100%");
    var before = new Finding(3000, 2000, 1, 2000, List.of("found before"));
    var state =
        new VerifyCommand.State(
            List.of(), "100%", plan, Map.of(plan.tables().getFirst().slices().getFirst(), before));
    Path file = dir.resolve("audit");
    Files.write(file, new Envelope<>("audit", 1, VerifyCommand.State.class).seal(state));
    assertThat(verify("--resume=" + file, "--share=1%")).contains("is of another audit");
    assertThat(verify("--resume=" + file)).contains("WRONG, for 1 keys", "found before", "exit 1");
    assertThat(verify("--resume=" + file)).contains("all verdicts agree");
    assertThat(dir).isEmptyDirectory();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aResumedAuditFollowsARenamedTable(boolean nameIsTaken, @TempDir Path dir) throws Exception {
    execute(db, "CREATE TABLE z (k int PRIMARY KEY); INSERT INTO z VALUES (1), (2), (2)");
    try {
      execute(db, "SET winnow.fresh = on; SELECT count(*) FROM z; RESET winnow.fresh");
      VerifyPlan plan = plan("100%");
      var before = new Finding(3000, 2000, 1, 2000, List.of("found before"));
      var found = Map.of(plan.tables().getFirst().slices().getFirst(), before);
      var state = new VerifyCommand.State(List.of(), "100%", plan, found);
      Path file = dir.resolve("audit");
      Files.write(file, new Envelope<>("audit", 1, VerifyCommand.State.class).seal(state));
      execute(db, "ALTER TABLE z RENAME TO y");
      if (nameIsTaken) {
        execute(db, "CREATE TABLE z (k int PRIMARY KEY)");
      }

      assertThat(verify("--resume=" + file))
          .contains("found before", "3 rows, 2 winners, 1 excluded: all verdicts agree")
          .doesNotContain("the ledger numbered");
      assertThat(dir).isEmptyDirectory();
    } finally {
      execute(db, "DROP TABLE IF EXISTS y, z");
    }
  }

  @Test
  void aResumedAuditOfAllTablesCoversThoseThatWereMadeSince(@TempDir Path dir) throws Exception {
    var state = new VerifyCommand.State(List.of(), "100%", plan("100%"), Map.of());
    Path file = dir.resolve("audit");
    Files.write(file, new Envelope<>("audit", 1, VerifyCommand.State.class).seal(state));
    execute(db, "CREATE TABLE later (k int PRIMARY KEY)");
    try {
      assertThat(verify("--resume=" + file)).contains("later at watermark").doesNotContain("exit");
    } finally {
      execute(db, "DROP TABLE later");
    }
  }

  @Test
  void aTableThatIsRenamedWhileTheAuditIsPlannedIsNotLeftOut() throws SQLException {
    Meddling rename =
        new Meddling("sys.columns", () -> execute(db, "ALTER TABLE \"Odd\" RENAME TO even"));
    try (Connection own = rename.with(cluster.connect(0))) {
      assertThat(VerifyPlan.of(own, List.of(), VerifyPlan.Share.parse("100%")).tables()).hasSize(1);
    } finally {
      execute(db, "ALTER TABLE even RENAME TO \"Odd\"");
    }
  }

  private static VerifyPlan plan(String share) throws SQLException {
    return VerifyPlan.of(db, List.of(), VerifyPlan.Share.parse(share));
  }

  private static String verify(String... options) {
    return verify(cluster, options);
  }

  private static String verify(ProcessCluster target, String... options) {
    List<String> words = new ArrayList<>(List.of("verify", "--url=" + target.endpoints().url()));
    words.addAll(List.of(options));
    StringWriter said = new StringWriter();
    PrintWriter out = new PrintWriter(said, true);
    int status = Main.commandLine().setOut(out).setErr(out).execute(words.toArray(String[]::new));
    return said + (status == 0 ? "" : "exit " + status);
  }
}
