package winnow.lab.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.number;
import static winnow.lab.cluster.Sql.rows;
import static winnow.lab.sql.Refusal.refused;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Base64;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import winnow.node.EmbeddedNode;

/** What an admin lets a role take of a node. */
@Timeout(60)
class RoleLimitsTest {
  private static final String QUERY = "SELECT 'served'";

  @TempDir static Path folder;
  private static EmbeddedNode node;
  private static Connection admin;

  @BeforeAll
  static void start() throws Exception {
    node = EmbeddedNode.start(folder);
    admin = node.connect(0);
  }

  @AfterAll
  static void stop() throws Exception {
    admin.close();
    node.close();
  }

  private static Connection as(String user) throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://" + node.endpoints().hosts().getFirst() + "/winnow?user=" + user);
  }

  private static String authorization(String user) {
    return "Basic " + Base64.getEncoder().encodeToString((user + ":").getBytes(UTF_8));
  }

  private static String overHttp(String user, String settings) throws Exception {
    String address = rows(admin, "SELECT http FROM sys.nodes").getFirst();
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("http://" + address + "/query" + settings))
            .header("Authorization", authorization(user))
            .POST(HttpRequest.BodyPublishers.ofString(QUERY))
            .build();
    try (HttpClient client = HttpClient.newHttpClient()) {
      return client.send(request, HttpResponse.BodyHandlers.ofString()).body();
    }
  }

  @Test
  void aSessionStartsAtItsRolesPriorityAndCannotRaiseIt() throws Exception {
    execute(
        admin,
        "CREATE ROLE plain; CREATE ROLE batch; ALTER ROLE batch SET winnow.priority = 'high'");
    refused("22023", admin, "ALTER ROLE batch SET winnow.priority = 'urgent'");
    try (Connection batch = as("batch");
        Connection plain = as("plain")) {
      assertThat(rows(batch, "SHOW winnow.priority")).containsExactly("high");
      execute(plain, "SET winnow.priority = low");
      assertThat(rows(plain, "SHOW winnow.priority")).containsExactly("low");
      execute(plain, "RESET winnow.priority");

      refused("42501", plain, "SET winnow.priority = 'HIGH'");
      refused("42501", plain, "SELECT set_config('winnow.priority', 'high', false)");
      refused("42501", plain, "ALTER ROLE plain SET winnow.priority = high");
      assertThat(rows(plain, "SHOW winnow.priority")).containsExactly("normal");
    }
    assertThatThrownBy(() -> as("plain&options=-c%20Winnow.Priority=high").close())
        .hasFieldOrPropertyWithValue("SQLState", "42501");
    assertThat(overHttp("plain", "?winnow.priority=high")).contains("42501");
  }

  @Test
  void aRoleHasNoMoreConnectionsThanItsLimit() throws Exception {
    execute(admin, "CREATE ROLE analyst CONNECTION LIMIT 1");
    try (Connection first = as("analyst")) {
      assertThatThrownBy(() -> as("analyst").close())
          .hasFieldOrPropertyWithValue("SQLState", "53300");
      assertThat(overHttp("analyst", "")).contains("53300");
      refused("42501", first, "ALTER ROLE analyst CONNECTION LIMIT 2");

      execute(admin, "ALTER ROLE analyst CONNECTION LIMIT 2");
      as("analyst").close();
      execute(admin, "ALTER ROLE analyst WITH CONNECTION LIMIT 1");
    }
    while (number(admin, "SELECT count(*) FROM pg_stat_activity WHERE usename = 'analyst'") > 0) {
      Thread.sleep(20);
    }
    assertThat(overHttp("analyst", "")).contains("served");
  }

  @Test
  void anAnsweredRequestNoLongerCounts() throws Exception {
    execute(admin, "CREATE ROLE poller CONNECTION LIMIT 1");
    URI address = URI.create("http://" + rows(admin, "SELECT http FROM sys.nodes").getFirst());
    try (Socket first = new Socket(address.getHost(), address.getPort());
        Socket second = new Socket(address.getHost(), address.getPort())) {
      for (int i = 0; i < 2000; i++) {
        assertThat(ask(i % 2 == 0 ? first : second, "poller")).contains("served");
      }
    }
  }

  private static String ask(Socket socket, String user) throws IOException {
    String request =
        "POST /query HTTP/1.1\r\nHost: localhost\r\nAuthorization: %s\r\nContent-Length: %d\r\n\r\n%s"
            .formatted(authorization(user), QUERY.length(), QUERY);
    socket.getOutputStream().write(request.getBytes(UTF_8));
    return new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8))
        .lines()
        .filter(line -> line.startsWith("{"))
        .findFirst()
        .orElseThrow();
  }

  @Test
  void theLimitIsListedAndBindsNoAdmin() throws SQLException {
    String listed =
        "SELECT connection_limit, rolconnlimit FROM sys.roles JOIN pg_roles ON rolname = name WHERE name = 'boss'";
    execute(admin, "CREATE ROLE boss CONNECTION LIMIT 0 IN ROLE admin");
    try (Connection boss = as("boss")) {
      assertThat(rows(boss, listed)).containsExactly("0|0");
      refused("22023", boss, "ALTER ROLE boss CONNECTION LIMIT -2");
      execute(boss, "ALTER ROLE boss CONNECTION LIMIT -1");
      assertThat(rows(boss, listed)).containsExactly("-1|-1");
    }
  }

  @Test
  void aRoleLogsInOnlyWhileItMayAndItsPasswordLasts() throws SQLException {
    String listed = "SELECT rolcanlogin, rolvaliduntil::date FROM pg_roles WHERE rolname = 'temp'";
    execute(admin, "CREATE ROLE temp PASSWORD 'hush' VALID UNTIL '2999-06-30' IN ROLE admin");
    try (Connection earlier = as("temp")) {
      refused("55006", earlier, "ALTER ROLE temp NOLOGIN");
      refused("55006", earlier, "ALTER ROLE temp VALID UNTIL '2000-01-01'");
      refused("22007", admin, "ALTER ROLE temp VALID UNTIL 'soon'");
      execute(admin, "REVOKE admin FROM temp; ALTER ROLE temp NOLOGIN");
      assertThat(rows(admin, listed)).containsExactly("f|2999-06-30");
      refused("28000", () -> as("temp"));

      execute(admin, "ALTER ROLE temp WITH LOGIN VALID UNTIL '2000-01-01'");
      refused("42501", earlier, "ALTER ROLE temp PASSWORD 'new' VALID UNTIL 'infinity'");
      execute(earlier, "ALTER ROLE temp PASSWORD 'new'");
      assertThat(refused("28P01", () -> as("temp"))).contains("expired");
    }
    execute(admin, "ALTER ROLE temp VALID UNTIL 'infinity'");
    assertThat(rows(admin, listed)).containsExactly("t|");
    as("temp").close();
  }
}
