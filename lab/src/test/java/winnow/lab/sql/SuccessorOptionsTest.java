package winnow.lab.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.number;
import static winnow.lab.cluster.Sql.rows;
import static winnow.lab.sql.Refusal.refused;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A table that takes another's place has the options that give its rows their meaning. */
class SuccessorOptionsTest extends OnFollowedTable {
  private static final String COLUMNS =
      "(at text, version int, cancelled boolean, void boolean, PRIMARY KEY (at, version))";
  private static final List<String> OPTIONS =
      List.of(
          "cancel_column = cancelled",
          "time_of_day = short",
          "expire_after_backup = on",
          "version_column = version");
  private static final String RENAMES = "ALTER TABLE s RENAME TO old; ALTER TABLE next RENAME TO s";

  private void source(String options) throws SQLException {
    execute(admin, "CREATE TABLE s " + COLUMNS + " WITH (" + options + ")");
    execute(admin, "INSERT INTO s VALUES ('14:30', 1, false), ('14:30', 2, true)");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE next (PRIMARY KEY (at, version)) WITH (#) AS TABLE s; " + RENAMES,
        "CREATE TABLE next (PRIMARY KEY (at, version)) WITH (#) AS TABLE s WITH NO DATA; "
            + RENAMES,
        "CREATE TABLE next (PRIMARY KEY (at, version)) WITH (#) AS TABLE s; DROP TABLE s;"
            + " ALTER TABLE next RENAME TO s",
        "ALTER TABLE s RENAME TO old; CREATE TABLE s " + COLUMNS + " WITH (#)"
      })
  void aSwapIsRefusedUntilEachOptionIsThere(String swap) throws SQLException {
    source(String.join(", ", OPTIONS));

    for (String lost : OPTIONS.subList(0, 3)) {
      List<String> others = new ArrayList<>(OPTIONS);
      others.remove(lost);
      assertThat(refused("55000", admin, swap.replace("#", String.join(", ", others))))
          .contains("lacks its " + lost);
    }
    assertThat(refused("55000", admin, swap.replace("#", "retention = '1 day'"))).contains(OPTIONS);
    String otherColumn = String.join(", ", OPTIONS).replace("cancelled", "void");
    refused("55000", admin, swap.replace("#", otherColumn));

    execute(admin, swap.replace("#", String.join(", ", OPTIONS)));
    assertThat(number(job, "SELECT count(*) FROM latest.s")).isZero();
  }

  @Test
  void aCopyFromAnEarlierTransactionIsCheckedAsItsSourceGoes() throws SQLException {
    source("expire_after_backup = on");
    execute(admin, "CREATE TABLE next (PRIMARY KEY (at, version)) AS TABLE s");

    assertThat(refused("55000", admin, "DROP TABLE s"))
        .contains("ALTER TABLE ... SET (expire_after_backup = on)");
    execute(admin, "ALTER TABLE next SET (expire_after_backup = true)");
    execute(admin, "DROP TABLE s");
  }

  @Test
  void aTableThatHasTheNameAlreadyIsNotFilledWithKeysOfAnotherSpelling() throws SQLException {
    source("time_of_day = short");
    execute(admin, "ALTER TABLE s RENAME TO old");
    refused("55000", admin, "CREATE TABLE s " + COLUMNS);
    execute(admin, "CREATE TABLE s (spelt text PRIMARY KEY)");

    refused("55000", admin, "INSERT INTO s SELECT at FROM old GROUP BY at");
    execute(admin, "ALTER TABLE s SET (time_of_day = short)");
    execute(admin, "INSERT INTO s SELECT at FROM old GROUP BY at");
    assertThat(rows(job, "TABLE s")).containsExactly("14:30");
  }

  @Test
  void aCopyMayMoveColumnsAddVersionsAndLeaveOutRules() throws SQLException {
    source("version_column = version, retention = '1 day', expire_after_backup = off");
    String copy =
        "CREATE TABLE next (PRIMARY KEY (at, version)) WITH (version_column = version,"
            + " cancel_column = cancelled%s) AS SELECT cancelled, version, at FROM s; "
            + RENAMES;

    assertThat(refused("55000", admin, copy.formatted(", time_of_day = short")))
        .contains("time_of_day = full");
    execute(admin, copy.formatted(""));
    assertThat(number(job, "SELECT count(*) FROM s")).isEqualTo(2);
  }

  @Test
  void aCopyNeedsADefaultWhereItsSourceHasOne() throws SQLException {
    execute(admin, "CREATE TABLE s (id int PRIMARY KEY, fee int DEFAULT 10)");
    execute(admin, "CREATE TABLE next (id PRIMARY KEY, fee numeric(9,2)) AS TABLE s");

    assertThat(refused("55000", admin, RENAMES)).contains("default of its column \"fee\"");
    refused("55000", admin, "ALTER TABLE next ALTER fee SET DEFAULT 12; " + RENAMES);
    execute(admin, "ALTER TABLE next ALTER fee SET DEFAULT 10; " + RENAMES);
  }

  @Test
  void aCatchUpAfterADroppedColumnShiftsNoValue() throws SQLException {
    execute(admin, "CREATE TABLE s (id int PRIMARY KEY, fee int, amount int)");
    execute(admin, "INSERT INTO s VALUES (1, 1, 100)");
    execute(admin, "CREATE TABLE next (PRIMARY KEY (id)) AS TABLE s");
    execute(admin, "CREATE TABLE renamed (k PRIMARY KEY, f, a) AS TABLE s");
    execute(admin, "ALTER TABLE s DROP fee");
    String later = " SELECT * FROM s WHERE _seq >= 0";
    execute(admin, "INSERT INTO s VALUES (2, 200)");

    refused("55000", admin, "INSERT INTO next" + later);
    execute(admin, "INSERT INTO next (id, amount)" + later);
    refused("55000", admin, "INSERT INTO next" + later);
    refused("55000", admin, "INSERT INTO renamed" + later);
    execute(admin, "INSERT INTO renamed SELECT id, 0, sum(amount) FROM s GROUP BY id");
    execute(admin, RENAMES);
    assertThat(number(job, "SELECT sum(amount) FROM s")).isEqualTo(300);
  }

  @Test
  void aFirstFillAndExchangedNamesShiftNoValue() throws SQLException {
    execute(admin, "CREATE TABLE s (id int PRIMARY KEY, fee int, tax int)");
    execute(admin, "INSERT INTO s VALUES (1, 10, 20)");
    execute(admin, "CREATE TABLE next (PRIMARY KEY (id)) AS TABLE s");
    execute(admin, "CREATE TABLE bare (PRIMARY KEY (id)) AS TABLE s WITH NO DATA");
    execute(
        admin,
        "ALTER TABLE s RENAME fee TO x; ALTER TABLE s RENAME tax TO fee; ALTER TABLE s RENAME x TO tax");

    refused("55000", admin, "INSERT INTO next SELECT * FROM s WHERE _seq >= 0");
    execute(admin, "INSERT INTO next (id, tax, fee) SELECT * FROM s WHERE _seq >= 0");
    assertThat(refused("55000", admin, RENAMES)).contains("changes to its columns");
    execute(admin, "ALTER TABLE s DROP fee");
    refused("55000", admin, "INSERT INTO bare TABLE s");
  }

  @Test
  void aStagingTableIsDroppedWhateverItsOptions() throws SQLException {
    source("time_of_day = short");
    execute(admin, "CREATE TABLE staging " + COLUMNS + " WITH (expire_after_backup = on)");
    execute(admin, "ALTER TABLE staging ALTER void SET DEFAULT false");

    execute(admin, "INSERT INTO staging VALUES ('a', 1)");
    execute(admin, "INSERT INTO s TABLE staging");
    execute(admin, "DROP TABLE staging");

    assertThat(number(job, "SELECT count(*) FROM s")).isEqualTo(3);
  }

  @Test
  void aCopyWithOtherNamesInItsKeyIsCheckedAsItsSourceGoes() throws SQLException {
    source("expire_after_backup = on");
    execute(admin, "CREATE TABLE next (time, version, PRIMARY KEY (time, version)) AS TABLE s");

    assertThat(refused("55000", admin, "DROP TABLE s")).contains("expire_after_backup");
  }

  @Test
  void undoingASwapKeepsTheOptionsToo() throws SQLException {
    source("retention = '1 day'");
    execute(admin, "CREATE TABLE next (PRIMARY KEY (at, version)) AS TABLE s; " + RENAMES);
    execute(admin, "ALTER TABLE s SET (expire_after_backup = on)");
    execute(admin, "INSERT INTO old TABLE s");

    assertThat(refused("55000", admin, "DROP TABLE s")).contains("expire_after_backup");
  }

  @Test
  void aDefaultMayGetAnotherType() throws SQLException {
    execute(admin, "CREATE TABLE s (id int PRIMARY KEY, due timestamp DEFAULT '2026-01-01')");
    execute(admin, "CREATE TABLE next (id PRIMARY KEY, due timestamptz) AS TABLE s");

    refused("55000", admin, RENAMES);
    execute(admin, "ALTER TABLE next ALTER due SET DEFAULT '2026-01-01 00:00+00'; " + RENAMES);
  }

  @Test
  void aTableThatIsDroppedAndMadeAgainIsAnother() throws SQLException {
    source(String.join(", ", OPTIONS));

    execute(admin, "DROP TABLE s; CREATE TABLE s " + COLUMNS);

    assertThat(rows(job, "SELECT * FROM sys.table_options")).isEmpty();
  }
}
