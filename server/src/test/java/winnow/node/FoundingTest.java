package winnow.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import org.assertj.core.api.ThrowingConsumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import winnow.base.host.LocalDisk;
import winnow.base.host.Machine;
import winnow.base.host.Message;
import winnow.base.host.Settings;
import winnow.base.net.NettyNetwork;
import winnow.base.net.Secrets;
import winnow.cluster.ledger.Member;
import winnow.cluster.ledger.MemberCommand;
import winnow.cluster.raft.RaftLedger;

@Timeout(60)
class FoundingTest {
  record Greeting() implements Message {}

  @TempDir Path folder;
  private Secrets secrets;
  private int linkPort;

  @BeforeEach
  void makeSecrets() throws Exception {
    secrets = new Secrets(folder.resolve("secrets"));
    secrets.create();
    try (ServerSocket free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      linkPort = free.getLocalPort();
    }
  }

  private NodeConfig founder(String data, Secrets given) {
    return new NodeConfig(
        folder.resolve(data),
        "127.0.0.1:" + (linkPort - NodeConfig.LINK_PORT_OFFSET),
        "127.0.0.1",
        List.of(),
        "",
        OptionalInt.of(0),
        given,
        new Settings(Map.of()));
  }

  private static void run(NodeConfig config, ThrowingConsumer<RaftLedger> use) throws IOException {
    SimpleMeterRegistry meters = new SimpleMeterRegistry();
    try (NettyNetwork network = new NettyNetwork(config.place().link(), null, meters);
        Machine host =
            new Machine(
                new LocalDisk(config.folder()), network, config.settings(), meters, _ -> {});
        RaftLedger ledger = LedgerStart.of(config, host, network)) {
      use.accept(ledger);
    }
  }

  @Test
  void oneSetOfSecretsFoundsOneClusterEvenIfNoOtherNodeRuns() throws IOException {
    run(founder("data", secrets), ledger -> assertThat(ledger.self()).isEqualTo(1));

    assertThatThrownBy(() -> run(founder("emptied", secrets), _ -> {}))
        .hasMessageContaining("has been spent");
    assertThat(folder.resolve("emptied/ledger")).doesNotExist();
    secrets.renewFoundingToken();
    assertThat(secrets.hasFoundingToken()).isTrue();
  }

  @Test
  void aFounderWithoutSecretsRemembersBesideItsFolderThatItHadCompany() throws IOException {
    NodeConfig config = founder("data", null);
    Member.Place other = new Member.Place("127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3", "");
    run(
        config,
        ledger -> {
          ledger.propose(new MemberCommand.Join(5, other)).join();
          while (!new FoundingRecord(config).hasOthers()) {
            Thread.sleep(10);
          }
        });
    Files.move(config.folder(), folder.resolve("lost"));

    assertThat(new FoundingRecord(config).others()).containsExactly(other.link());
    assertThatThrownBy(() -> run(config, _ -> {})).hasMessageContaining("founded a cluster before");
  }

  @ParameterizedTest
  @CsvSource({"ca.key,rw-r--r--", "ca.key,rw-rw----", "password,rw----r--"})
  void secretsThatOthersCanGetAtAreRefused(String file, String mode) throws IOException {
    Files.setPosixFilePermissions(
        secrets.folder().resolve(file), PosixFilePermissions.fromString(mode));

    assertThatThrownBy(() -> secrets.issue(List.of("localhost")))
        .hasMessageContaining("other users have access to")
        .hasMessageContaining(file);
  }

  @Test
  void anEmptiedFounderThatItsClusterStillMissesFoundsNoSecondOne() throws Exception {
    NodeConfig founder = founder("data", secrets);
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
