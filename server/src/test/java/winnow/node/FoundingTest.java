package winnow.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import winnow.base.host.Message;
import winnow.base.host.Settings;
import winnow.base.net.NettyNetwork;
import winnow.base.net.Secrets;

@Timeout(60)
class FoundingTest {
  record Greeting() implements Message {}

  @Test
  void anEmptiedFounderThatItsClusterStillMissesFoundsNoSecondOne(@TempDir Path folder)
      throws Exception {
    Secrets secrets = new Secrets(folder.resolve("secrets"));
    secrets.create();
    int linkPort;
    try (ServerSocket free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      linkPort = free.getLocalPort();
    }
    NodeConfig founder =
        new NodeConfig(
            folder.resolve("data"),
            "127.0.0.1:" + (linkPort - NodeConfig.LINK_PORT_OFFSET),
            "127.0.0.1",
            List.of(),
            "",
            OptionalInt.of(0),
            secrets,
            new Settings(Map.of()));
    try (NettyNetwork survivor =
        new NettyNetwork(
            "127.0.0.1:0", secrets.issue(List.of("127.0.0.1")), new SimpleMeterRegistry())) {
      survivor.identify(9, 2, _ -> Optional.of("127.0.0.1:" + linkPort));
      survivor.send(1, new Greeting());

      assertThatThrownBy(() -> Node.run(founder)).hasMessageContaining("would begin a second one");
    }
    assertThat(folder.resolve("data/ledger")).doesNotExist();
  }
}
