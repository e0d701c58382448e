package winnow.door.session;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.door.session.Jdbc.refused;
import static winnow.door.session.Jdbc.run;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import winnow.cluster.ledger.catalog.Catalog;
import winnow.door.definition.Subscription;
import winnow.door.session.role.Roles;

/** An open block meets what another connection has committed meanwhile. */
class ConcurrentChangesTest {
  private static final String SWAP = "ALTER TABLE a RENAME TO old; ALTER TABLE b RENAME TO a";
  private static final String SUBSCRIBE = "CREATE SUBSCRIPTION s CONNECTION 'k:1' TOPIC 't' INTO a";

  private LoneNode node;
  private Connection block;
  private Connection other;

  @BeforeEach
  void start(@TempDir Path folder) throws SQLException {
    node = new LoneNode(folder, Map.of(), null);
    node.admitSubscriptions();
    other = node.connect("preferQueryMode=simple");
    run(
        other,
        """
        CREATE TABLE a (k int PRIMARY KEY); CREATE TABLE b (k int PRIMARY KEY);
        CREATE TABLE c (k int PRIMARY KEY); CREATE VIEW v AS TABLE c;
        CREATE ROLE boss IN ROLE admin; CREATE ROLE g; CREATE ROLE h;
        CREATE ROLE x IN ROLE reader, h; GRANT SELECT ON c TO x
        """);
    block = node.connect("preferQueryMode=simple&user=boss");
  }

  @AfterEach
  void stop() throws SQLException {
    block.close();
    other.close();
    node.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "DROP TABLE a | REVOKE admin FROM boss",
        "GRANT g TO boss | REVOKE admin FROM boss",
        "CREATE ROLE y | CREATE ROLE y",
        "GRANT g TO x | REVOKE reader FROM x",
        "GRANT g TO x | DROP ROLE x",
        "GRANT g TO x | DROP ROLE g",
        "GRANT h TO x | REVOKE h FROM x",
        "GRANT x TO g | GRANT g TO h",
        "REVOKE SELECT ON c FROM x | DROP ROLE x; CREATE ROLE x",
        "DROP ROLE IF EXISTS x | DROP ROLE x; CREATE ROLE x",
        "ALTER ROLE x PASSWORD 'old' | ALTER ROLE x PASSWORD 'new'",
        "ALTER ROLE x RESET ALL; CREATE ROLE y | ALTER ROLE x SET statement_timeout = 5",
        "GRANT SELECT ON c TO x | REVOKE SELECT ON c FROM x",
        "GRANT SELECT ON a TO x | " + SWAP,
        "REVOKE SELECT ON ALL TABLES IN SCHEMA public FROM x | " + SWAP,
        "DROP TABLE IF EXISTS b | " + SWAP,
        "DROP TABLE IF EXISTS a | ALTER TABLE a RENAME TO kept",
        "ALTER TABLE a RENAME TO z | " + SWAP,
        "ALTER TABLE a ADD COLUMN n int | " + SWAP,
        "CREATE VIEW w AS TABLE a | " + SWAP,
        "CREATE VIEW w AS TABLE a | ALTER TABLE a RENAME COLUMN k TO j",
        "ALTER TABLE a ADD COLUMN n int; CREATE VIEW w AS TABLE a | ALTER TABLE a ADD COLUMN m int",
        "ALTER TABLE a ADD COLUMN IF NOT EXISTS n int; CREATE VIEW w AS TABLE a | ALTER TABLE a ADD COLUMN n text",
        "CREATE TABLE z (PRIMARY KEY (k)) AS TABLE a | " + SWAP,
        "CREATE ROLE y; INSERT INTO a VALUES (1) | " + SWAP,
        "INSERT INTO a VALUES (1); CREATE ROLE y | " + SWAP,
        "GRANT SELECT ON v TO x | CREATE OR REPLACE VIEW v AS TABLE a",
        "GRANT SELECT ON v TO x | DROP TABLE c CASCADE; ALTER TABLE a RENAME TO c; CREATE VIEW v AS TABLE c",
        "DROP TABLE c CASCADE | CREATE OR REPLACE VIEW v AS TABLE a",
        "DROP TABLE a | " + SUBSCRIBE,
        SUBSCRIBE + " | " + SWAP,
        SUBSCRIBE + " | DROP TABLE a",
      })
  void itCommitsNothingIfWhatItReadHasChanged(String waiting, String first) throws SQLException {
    run(block, "BEGIN", waiting);
    run(other, first);
    Catalog before = node.state().catalog().published();
    int writes = node.writes.size();

    refused("40001", block, "COMMIT");

    assertThat(node.state().catalog().published().tables()).isEqualTo(before.tables());
    assertThat(node.state().catalog().properties()).isEqualTo(before.properties());
    assertThat(node.state().catalog().objects()).isEqualTo(before.objects());
    assertThat(node.writes).hasSize(writes);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "GRANT g TO x | REVOKE h FROM x",
        "GRANT SELECT ON a TO x | GRANT SELECT ON a TO x, g; ALTER TABLE a ADD COLUMN n int",
        "DROP TABLE IF EXISTS a | DROP TABLE a",
        "DROP ROLE IF EXISTS x | DROP ROLE x",
        "DROP ROLE x | GRANT SELECT ON a TO x",
        "DROP ROLE x | ALTER ROLE x PASSWORD 'new'",
        "REVOKE reader FROM x | ALTER ROLE x PASSWORD 'new'",
        "CREATE ROLE y; SAVEPOINT s; DROP TABLE a; ROLLBACK TO s | " + SWAP,
        "INSERT INTO a VALUES (1); " + SWAP + "; INSERT INTO a VALUES (2) | DROP VIEW v",
      })
  void otherChangesDoNotStopIt(String waiting, String first) throws SQLException {
    run(block, "BEGIN", waiting);
    run(other, first);
    Catalog before = node.state().catalog();

    run(block, "COMMIT");

    assertThat(node.state().catalog().properties()).isNotEqualTo(before.properties());
  }

  @Test
  void aDropDoesNotTakeTheSubscriptionThatHasItsNameByThen() throws SQLException {
    run(other, SUBSCRIBE);
    run(block, "BEGIN", "DROP SUBSCRIPTION IF EXISTS s");
    run(other, "DROP SUBSCRIPTION s", SUBSCRIBE);

    refused("40001", block, "COMMIT");
    assertThat(Subscription.all(node.state().catalog())).hasSize(1);
  }

  @Test
  void noTwoRolesGetOneId() throws SQLException {
    run(block, "BEGIN", "CREATE ROLE y");
    run(other, "CREATE ROLE y");
    long first = Roles.find(node.state().catalog(), "y").id();
    run(other, "DROP ROLE y");
    run(block, "COMMIT");

    assertThat(Roles.find(node.state().catalog(), "y").id()).isNotEqualTo(first);
  }
}
