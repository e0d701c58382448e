package winnow.door.pgwire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static winnow.door.pgwire.RawClient.message;
import static winnow.door.session.Jdbc.run;

import com.google.common.primitives.Longs;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.cluster.ledger.LedgerState;
import winnow.door.session.LoneNode;

/** A feed's statements meet the replacement of their table by one with a text key. */
class ChangedTableTest {
  private static final String REPLACE = "DROP TABLE t; CREATE TABLE t (id text PRIMARY KEY)";
  private static final short NONE = 0;
  private static final short ONE = 1;

  private LoneNode node;
  private Connection admin;
  private RawClient feed;

  @BeforeEach
  void start(@TempDir Path folder) throws Exception {
    node = new LoneNode(folder, Map.of(), null);
    admin = node.connect("");
    run(admin, "CREATE TABLE t (id bigint PRIMARY KEY); CREATE TABLE other (id int PRIMARY KEY)");
    feed = new RawClient(node.port()).logIn();
  }

  @AfterEach
  void stop() throws Exception {
    feed.close();
    admin.close();
    node.close();
  }

  private String answerTo(byte[]... messages) throws Exception {
    feed.send(messages);
    return feed.readUntil('Z');
  }

  private String insert(short format, byte[] id) throws Exception {
    return answerTo(
        message('B', "", "s", ONE, format, ONE, id.length, id, NONE),
        message('E', "", 0),
        message('S'));
  }

  @Test
  void aPreparedInsertReadsItsParametersByTheNewColumns() throws Exception {
    answerTo(message('P', "s", "INSERT INTO t VALUES ($1)", NONE), message('S'));
    run(admin, REPLACE);

    assertThat(insert(NONE, "007".getBytes(UTF_8))).isEqualTo("2CZ");
    assertThat(node.rows()).containsExactly("007");
    assertThat(insert(ONE, Longs.toByteArray(7))).isEqualTo("2CZ");
    assertThat(node.rows()).containsExactly("007", "7");
  }

  @Test
  void aBinaryValueThatTheClientMayHaveCutShortIsRefused() throws Exception {
    run(admin, "DROP TABLE t; CREATE TABLE t (at date PRIMARY KEY)");
    answerTo(message('P', "s", "INSERT INTO t VALUES ($1)", NONE), message('S'));
    run(admin, "DROP TABLE t; CREATE TABLE t (at timestamp PRIMARY KEY)");

    assertThat(insert(ONE, new byte[Integer.BYTES])).isEqualTo("2E(0A000)Z");
  }

  @Test
  void rowsWhoseTableWentAreWorthSendingAgain() throws Exception {
    answerTo(message('Q', "BEGIN; INSERT INTO t VALUES (1)"));
    run(admin, REPLACE);

    assertThat(answerTo(message('Q', "COMMIT"))).isEqualTo("E(40001)Z");
  }

  @Test
  void soAreThoseThatALaggingNodeCheckedAgainstTheOldTable() throws Exception {
    answerTo(message('Q', "BEGIN; INSERT INTO other VALUES (1)"));
    LedgerState before = node.state();
    run(admin, REPLACE);
    node.lagUntilRead(before);

    assertThat(answerTo(message('Q', "INSERT INTO t VALUES ('T1')"))).isEqualTo("E(40001)Z");
    assertThat(answerTo(message('Q', "ROLLBACK; INSERT INTO other VALUES ('T1')")))
        .isEqualTo("CE(22P02)Z");
  }

  @Test
  void soIsAQueryThatWasOnlyJustPrepared() throws Exception {
    feed.send(message('P', "", "TABLE t", NONE), message('H'));
    feed.readUntil('1');
    run(admin, REPLACE);

    assertThat(answerTo(message('B', "", "", NONE, NONE, NONE), message('E', "", 0), message('S')))
        .isEqualTo("2E(40001)Z");
  }
}
