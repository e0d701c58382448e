package winnow.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowingConsumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.TestPorts;
import winnow.base.host.LocalDisk;
import winnow.base.host.Machine;
import winnow.base.host.Message;
import winnow.base.host.Settings;
import winnow.base.net.NettyNetwork;
import winnow.base.net.Secrets;
import winnow.base.row.WinnowException;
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
    takeAnotherPort();
  }

  private void takeAnotherPort() {
    linkPort = TestPorts.freePort();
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
      Activation.start(host, ledger, () -> true);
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

  /** With F = 0 the second member does not vote. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anyEmptiedMemberRemembersItsClusterThoughItHasAToken(boolean secure) throws IOException {
    NodeConfig first = founder("first", null);
    takeAnotherPort();
    NodeConfig second = founder("second", secure ? secrets : null);
    run(first, _ -> run(joining(second, first), _ -> awaitVoterRecord(second)));
    Files.move(second.folder(), folder.resolve("lost"));
    Files.writeString(secrets.folder().resolve("founding-token"), "copied back");

    assertThatThrownBy(() -> run(second, _ -> {})).hasMessageContaining("has been a member");
    assertThat(second.folder().resolve("ledger")).doesNotExist();

    if (secure) {
      secrets.renewFoundingToken();
    } else {
      Files.delete(voterRecord(second));
    }
    run(second, ledger -> assertThat(ledger.self()).isEqualTo(1));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anEmptiedFounderWithATokenFoundsNothingAtANewAddress(boolean byVoters) throws Exception {
    NodeConfig first = founder("first", secrets);
    growToThreeVoters(first, byVoters);
    Files.writeString(secrets.folder().resolve("founding-token"), "copied back");

    assertThatThrownBy(() -> run(founder("emptied", secrets), _ -> {}))
        .hasMessageContaining("would begin a second one");
  }

  /** Either record alone must hold it back. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aFounderThatIsRestoredAtANewAddressStillHeedsItsRecords(boolean byVoters) throws Exception {
    NodeConfig first = founder("first", secrets);
    run(first, _ -> {});
    try (Stream<Path> paths = Files.walk(first.folder())) {
      for (Path path : paths.toList()) {
        Files.copy(path, folder.resolve("old").resolve(first.folder().relativize(path)));
      }
    }
    growToThreeVoters(first, byVoters);
    // While the original is at hand, its own mark stops the copy before the records are asked.
    Files.move(first.folder(), folder.resolve("lost"));

    FutureTask<?> restored = task(founder("old", secrets));
    Thread thread = Thread.ofPlatform().start(restored);

    assertThatThrownBy(() -> restored.get(4, TimeUnit.SECONDS))
        .isInstanceOf(TimeoutException.class);
    thread.interrupt();
    thread.join();
  }

  /** Leaves one of the founder's two records, and takes a port that it never had. */
  private void growToThreeVoters(NodeConfig first, boolean byVoters) throws IOException {
    takeAnotherPort();
    NodeConfig second = joining(founder("second", null), first);
    takeAnotherPort();
    NodeConfig third = joining(founder("third", null), first);
    run(first, ledger -> run(second, _ -> run(third, _ -> giveAllAVote(first, ledger))));
    Files.delete(byVoters ? secrets.foundingRecord() : voterRecord(first));
    takeAnotherPort();
  }

  private static void giveAllAVote(NodeConfig founder, RaftLedger ledger) throws Exception {
    ledger.propose(new MemberCommand.SetTolerance(1)).join();
    ledger.await(state -> state.cluster().voters().size() == 3, 30_000).join();
    while (!new FoundingRecord(founder).hasOthers()) {
      Thread.sleep(10);
    }
  }

  private static FutureTask<?> task(NodeConfig config) {
    return new FutureTask<>(
        () -> {
          run(config, _ -> {});
          return true;
        });
  }

  @Test
  void aFolderThatOnlyTriedToJoinCanFound() throws Exception {
    NodeConfig absent = founder("absent", null);
    takeAnotherPort();
    NodeConfig config = founder("data", null);
    FutureTask<?> trying = task(joining(config, absent));
    Thread thread = Thread.ofPlatform().start(trying);
    while (!Files.exists(config.folder().resolve("ledger/papers"))
        || thread.getState() != Thread.State.WAITING) {
      Thread.sleep(10);
    }
    thread.interrupt();
    assertThatThrownBy(trying::get).hasCauseInstanceOf(WinnowException.class);

    run(config, ledger -> assertThat(ledger.self()).isEqualTo(1));
  }

  private static NodeConfig joining(NodeConfig node, NodeConfig seed) {
    return new NodeConfig(
        node.folder(),
        node.listen(),
        node.advertisedHost(),
        List.of(seed.listen()),
        node.zone(),
        OptionalInt.empty(),
        node.secrets(),
        node.settings());
  }

  /** Only one node of a test has the secrets. */
  private List<Path> voterRecords(NodeConfig config) throws IOException {
    return config.secrets() == null
        ? Stream.of(Path.of(config.folder() + ".voters")).filter(Files::exists).toList()
        : secrets.voterRecords().stream().filter(f -> !f.toString().contains(".tmp")).toList();
  }

  private Path voterRecord(NodeConfig config) throws IOException {
    return Iterables.getOnlyElement(voterRecords(config));
  }

  private void awaitVoterRecord(NodeConfig config) throws IOException, InterruptedException {
    while (voterRecords(config).isEmpty()) {
      Thread.sleep(10);
    }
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
