package winnow.door.pgwire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.door.session.Jdbc.copy;
import static winnow.door.session.Jdbc.firstColumn;
import static winnow.door.session.Jdbc.refused;
import static winnow.door.session.Jdbc.refusedAndEnded;
import static winnow.door.session.Jdbc.run;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.Logs;
import winnow.base.net.Secrets;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.catalog.Catalog;
import winnow.door.session.LoneNode;
import winnow.door.session.Session;
import winnow.door.session.role.Login;
import winnow.door.session.role.Roles;
import winnow.door.session.syntax.Script;
import winnow.query.sql.syntax.Sql;

class SecurityTest {
  private LoneNode node;
  private Connection admin;

  @BeforeEach
  void start(@TempDir Path folder) throws Exception {
    Secrets secrets = new Secrets(folder.resolve("secrets"));
    secrets.create();
    node =
        new LoneNode(folder, Map.of(), secrets.issue(List.of("127.0.0.1")).forAcceptingClients());
    Roles.ensureAdmin(node, "open-sesame");
    admin = node.connect("password=open-sesame&sslmode=require&channelBinding=require");
    run(admin, "CREATE TABLE t (k int PRIMARY KEY)");
  }

  @AfterEach
  void stop() throws SQLException {
    admin.close();
    node.close();
  }

  @Test
  void onlyTheRightPasswordOverTlsGetsIn() throws SQLException {
    refused("28P01", () -> node.connect("password=wrong"));
    refused("28P01", () -> node.connect("user=nobody&password=open-sesame"));
    refused("28000", () -> node.connect("password=open-sesame&sslmode=disable"));
    run(admin, "ALTER ROLE winnow PASSWORD 'changed'");
    refused("28P01", () -> node.connect("password=open-sesame"));
    node.connect("password=changed&channelBinding=disable").close();
    assertThat(node.state().catalog().toString()).doesNotContain("changed");
  }

  @Test
  void noTlsRecordIsLongerThanThoseOfPostgres() throws Exception {
    int port = URI.create(admin.getMetaData().getURL().substring("jdbc:".length())).getPort();
    AtomicInteger longest = new AtomicInteger();
    try (ExecutorService relays = Executors.newVirtualThreadPerTaskExecutor();
        ServerSocket proxy = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        Socket server = new Socket(InetAddress.getLoopbackAddress(), port)) {
      var _ =
          relays.submit(
              () -> {
                try (Socket client = proxy.accept()) {
                  var _ =
                      relays.submit(
                          () -> client.getInputStream().transferTo(server.getOutputStream()));
                  relayRecords(server, client, longest);
                  return longest;
                }
              });
      String url =
          "jdbc:postgresql://127.0.0.1:"
              + proxy.getLocalPort()
              + "/winnow?sslmode=require&preferQueryMode=simple";
      try (Connection relayed = DriverManager.getConnection(url, "winnow", "open-sesame")) {
        run(relayed, "SHOW timezone;".repeat(5000));
      }
    }
    int mostOverhead = 64;
    assertThat(longest).hasValueBetween(4096, 8192 + mostOverhead);
  }

  private static void relayRecords(Socket from, Socket to, AtomicInteger longest)
      throws IOException {
    DataInputStream in = new DataInputStream(from.getInputStream());
    int consentToTls = in.read();
    to.getOutputStream().write(consentToTls);
    for (byte[] header = in.readNBytes(5); header.length == 5; header = in.readNBytes(5)) {
      int length = ByteBuffer.wrap(header).getChar(3);
      longest.accumulateAndGet(length, Math::max);
      to.getOutputStream().write(header);
      to.getOutputStream().write(in.readNBytes(length));
    }
  }

  @Test
  void aFailedLoginIsLoggedOnOneLineWithItsUserAndAddress() {
    assertThat(Logs.during(() -> refused("28P01", () -> node.connect("user=a%0Ab&password=typo"))))
        .noneMatch(line -> line.contains("typo"))
        .filteredOn(line -> line.contains("A login"))
        .singleElement()
        .asString()
        .contains("over SQL from /127.0.0.1:")
        .endsWith("failed for user \"a\\nb\"");
  }

  @Test
  void eachRoleDoesOnlyItsOwnWork() throws Exception {
    run(admin, "CREATE ROLE f LOGIN PASSWORD 'f' IN ROLE feed", "CREATE USER r PASSWORD 'r'");
    run(admin, "GRANT reader TO r");
    try (Connection feed = node.connect("user=f&password=f");
        Connection reader = node.connect("user=r&password=r")) {
      copy(feed, "t", "1\n");
      refused("42501", feed, "TABLE t");
      refused("42501", feed, "INSERT INTO t TABLE t");
      refused("42501", feed, "DROP TABLE t");
      refused("42501", feed, "GRANT admin TO f");
      refused("42501", feed, "ALTER ROLE winnow PASSWORD 'mine'");
      refused("42501", reader, "INSERT INTO t VALUES (2)");
      refused("42501", () -> copy(reader, "t", "2\n"));
      assertThat(firstColumn(reader, "TABLE t")).containsExactly("1");

      run(admin, "REVOKE reader FROM r", "DROP ROLE f");
      refused("42501", reader, "TABLE t");
      refusedAndEnded(feed, "INSERT INTO t VALUES (3)");
      assertThat(firstColumn(admin, "TABLE t")).containsExactly("1");
    }
    refused("55006", admin, "REVOKE admin FROM winnow");
    refused("55006", admin, "DROP ROLE winnow");
  }

  @Test
  void aLoginThroughACutOffNodeHoldsOnlyWhileItsPasswordDoes() throws SQLException {
    run(admin, "CREATE ROLE r PASSWORD 'old' IN ROLE admin");
    var before = node.state();
    run(admin, "ALTER ROLE r PASSWORD 'new'");
    node.cutOff = true;
    node.lagUntilRead(before);
    try (Connection stale = node.connect("user=r&password=old");
        Connection sound = node.connect("password=open-sesame")) {
      refused("57P03", () -> node.connect("user=r&password=new"));
      node.cutOff = false;

      assertThatThrownBy(() -> run(stale, "CREATE ROLE x PASSWORD 'x' IN ROLE admin"))
          .isInstanceOf(SQLException.class);
      run(sound, "CREATE ROLE x");
      refusedAndEnded(stale, "SELECT 1");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"NOLOGIN", "VALID UNTIL '2020-01-01'"})
  void andOnlyWhileItsRoleMayLogIn(String bar) throws SQLException {
    run(admin, "CREATE ROLE r PASSWORD 'old' IN ROLE admin");
    try (Connection earlier = node.connect("user=r&password=old")) {
      var before = node.state();
      run(admin, "ALTER ROLE r " + bar);
      node.cutOff = true;
      node.lagUntilRead(before);
      try (Connection late = node.connect("user=r&password=old")) {
        node.cutOff = false;

        assertThatThrownBy(() -> run(late, "CREATE ROLE x")).isInstanceOf(SQLException.class);
        run(earlier, "CREATE ROLE x");
        refusedAndEnded(late, "SELECT 1");
      }
    }
  }

  @Test
  void aDroppedRolesConnectionCannotGetBackIn() throws SQLException {
    run(admin, "CREATE ROLE r PASSWORD 'old' IN ROLE reader");
    try (Connection old = node.connect("user=r&password=old")) {
      run(old, "BEGIN", "ALTER ROLE r PASSWORD 'mine'");
      run(admin, "DROP ROLE r", "CREATE ROLE r PASSWORD 'new' IN ROLE reader");
      refusedAndEnded(old, "COMMIT");
    }
    refused("28P01", () -> node.connect("user=r&password=mine"));
    node.connect("user=r&password=new").close();
  }

  /** No door ends this session, as none has yet in the moment after the drop. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aSessionHasNothingOfItsRolesNamesake(boolean withPassword) throws SQLException {
    run(admin, "CREATE ROLE r PASSWORD 'old' IN ROLE admin");
    var login = new Login("r", withPassword ? node.sessions.challenge("r").proof() : null);
    try (Session old = node.sessions.open(login, Map.of(), _ -> {})) {
      runIn(old, "BEGIN");
      runIn(old, "ALTER ROLE r PASSWORD 'mine'");
      run(admin, "DROP ROLE r", "CREATE ROLE r PASSWORD 'new' IN ROLE admin");
      Catalog before = node.state().catalog();
      refusedIn("40001", old, "COMMIT");
      refusedIn("42501", old, "INSERT INTO t VALUES (1)");
      refusedIn("42501", old, "ALTER ROLE r PASSWORD 'mine'");
      assertThat(node.state().catalog()).isEqualTo(before);
      run(admin, "DROP ROLE r");
      refusedIn("42501", old, "TABLE t");
      refusedIn("42501", old, "DROP TABLE t");
    }
  }

  @Test
  void aPasswordDoesNotOpenARoleThatWasMadeAgainWhileItWasChecked() throws SQLException {
    run(admin, "CREATE ROLE r PASSWORD 'old'");
    var login = new Login("r", node.sessions.challenge("r").proof());
    run(admin, "DROP ROLE r", "CREATE ROLE r PASSWORD 'new' IN ROLE admin");
    assertThatThrownBy(() -> node.sessions.open(login, Map.of(), _ -> {}))
        .hasMessageContaining("password authentication failed");
  }

  private static void runIn(Session session, String sql) {
    session.run(
        () -> {
          session.start(Script.single(Sql.of(sql)), List.of()).close();
          session.sync();
        });
  }

  private static void refusedIn(String state, Session session, String sql) {
    assertThatThrownBy(() -> runIn(session, sql))
        .isInstanceOfSatisfying(
            WinnowException.class, error -> assertThat(error.state().code()).isEqualTo(state));
  }

  @Test
  void bytesSentBeforeTlsBeginsAreNeverRead() throws Exception {
    byte[] request = RawClient.message(0, 80877103);
    byte[] startup = RawClient.startup();
    byte[] both = Arrays.copyOf(request, request.length + startup.length);
    System.arraycopy(startup, 0, both, request.length, startup.length);
    try (RawClient client = new RawClient(node.port())) {
      client.send(both);
      assertThat(client.readUntil('E')).isEqualTo("E(08P01)");
    }
  }

  @Test
  void withoutPasswordsOnlyLoopbackIsAllowed() {
    InetSocketAddress elsewhere = InetSocketAddress.createUnresolved("elsewhere.invalid", 0);
    assertThatThrownBy(() -> PgServer.start(node.host(), node.sessions, elsewhere, null))
        .hasMessageContaining("without passwords");
  }
}
