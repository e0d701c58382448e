package winnow.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.base.net.Secrets;
import winnow.door.session.LoneNode;
import winnow.door.session.Roles;

class EndpointTest {
  @Test
  void onlyLoopbackIsTrustedWithoutProof() {
    assertThat(Endpoint.safeguards("127.0.0.1:5433,localhost:5434,[::1]:5435")).isEmpty();
    assertThat(Endpoint.safeguards("127.0.0.1:5433,db1:5433")).isNotEmpty();
    assertThat(Endpoint.safeguards("127.0.0.1.example:5433")).isNotEmpty();
  }

  @Test
  void aServerThatDoesNotProveThePasswordGetsNoRows(@TempDir Path folder) {
    try (LoneNode impostor = new LoneNode(folder, Map.of(), null)) {
      assertThatThrownBy(() -> connectAsIfRemote(impostor)).isInstanceOf(SQLException.class);
    }
  }

  @Test
  void aRealNodeNeedsNoCertificateFile(@TempDir Path folder) throws Exception {
    Secrets secrets = new Secrets(folder.resolve("secrets"));
    secrets.create();
    try (LoneNode node =
        new LoneNode(folder, Map.of(), secrets.issue(List.of("127.0.0.1")).forAcceptingClients())) {
      Roles.ensureAdmin(node, "open-sesame");
      try (Connection connection = connectAsIfRemote(node)) {
        assertThat(connection.isValid(10)).isTrue();
      }
    }
  }

  private static Connection connectAsIfRemote(LoneNode node) throws SQLException {
    Properties properties = new Properties();
    properties.putAll(Endpoint.safeguards("db1:5433"));
    return DriverManager.getConnection(
        "jdbc:postgresql://127.0.0.1:" + node.port() + "/winnow?user=winnow&password=open-sesame",
        properties);
  }
}
