package winnow.tools.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.door.session.LoneNode;

class ClientTest {
  @TempDir Path folder;

  @Test
  void aConnectionThatIsLostJustAfterTheFirstLoginIsMadeAgain() throws Exception {
    AtomicInteger logins = new AtomicInteger();
    try (LoneNode node = new LoneNode(folder, Map.of(), null)) {
      Client.Connector failingOnce =
          () -> {
            Connection connection = node.connect("");
            if (logins.incrementAndGet() == 1) {
              connection.close();
            }
            return connection;
          };
      try (Client client = new Client(failingOnce, "Asia/Tokyo")) {
        assertThat(client.query("SHOW TimeZone", row -> row.getString(1)))
            .containsExactly("Asia/Tokyo");
      }
    }
  }

  @Test
  void workThatANodeHasNoRoomForIsDoneThroughAnotherConnection() throws Exception {
    try (LoneNode node = new LoneNode(folder, Map.of(), null);
        Client client = new Client(() -> node.connect(""), "UTC")) {
      Connection full = client.once(open -> open);
      Connection used =
          client.retrying(
              open -> {
                if (open.equals(full)) {
                  throw new SQLException("the disk is too full", "53100");
                }
                return open;
              });
      assertThat(used).isNotSameAs(full);
    }
  }

  @Test
  void anUnknownZoneIsRefusedAtOnce() {
    try (LoneNode node = new LoneNode(folder, Map.of(), null)) {
      assertThatThrownBy(() -> new Client(() -> node.connect(""), "Nowhere/Special"))
          .hasMessageContaining("Nowhere/Special");
    }
  }
}
