package winnow.base.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.base.row.WinnowException.await;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import winnow.TestPorts;
import winnow.base.host.Request;
import winnow.base.net.WideCallsTest.Rows;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;

@Timeout(60)
class NettyNetworkTest {
  record Measure(byte[] bytes) implements Request<Integer> {}

  record Linger() implements Request<Integer> {}

  private static final Measure SMALL = new Measure(new byte[3]);
  private static final long PATIENCE_MILLIS = 20_000;

  private final Map<Integer, String> addresses = new HashMap<>();
  private final List<NettyNetwork> networks = new ArrayList<>();
  @TempDir Path folder;

  @AfterEach
  void close() {
    networks.forEach(NettyNetwork::close);
  }

  @Test
  void answersAndCodedErrorsCrossAnEncryptedLink() throws Exception {
    Secrets secrets = secrets("ours");
    NettyNetwork caller = node(1, secrets.issue(List.of("127.0.0.1")));
    node(2, secrets.issue(List.of("localhost")));
    assertThat(await(caller.call(2, new Measure(new byte[5 << 20]), PATIENCE_MILLIS)))
        .isEqualTo(5 << 20);
    assertThatThrownBy(() -> await(caller.call(2, new Measure(new byte[0]), PATIENCE_MILLIS)))
        .isInstanceOfSatisfying(
            WinnowException.class, e -> assertThat(e.state()).isEqualTo(SqlState.OUT_OF_RANGE));
  }

  @Test
  void soDoRowsThatGoInSlices() throws Exception {
    Secrets secrets = secrets("ours");
    NettyNetwork caller = node(1, secrets.issue(List.of("127.0.0.1")));
    node(2, secrets.issue(List.of("localhost")))
        .serve(
            Rows.class,
            Runnable::run,
            (_, rows) -> CompletableFuture.completedFuture(rows.checksum()));
    byte[] wide = new byte[5 << 20];
    new Random(1).nextBytes(wide);
    Rows rows = new Rows(List.of(new byte[3], wide));

    assertThat(await(caller.call(2, rows, PATIENCE_MILLIS))).isEqualTo(rows.checksum());
  }

  @Test
  void aNodeWithoutTheClustersSecretsIsNotHeard() throws Exception {
    Credentials ours = secrets("ours").issue(List.of("localhost"));
    CertificateSet theirs = secrets("theirs").certificates(List.of("localhost"));
    node(1, ours);
    NettyNetwork foreign =
        node(
            2,
            new Credentials(
                new CertificateSet(
                    ours.inUse().authorities(), theirs.key(), theirs.chain(), List.of())));
    NettyNetwork plain = node(3, null);
    for (NettyNetwork stranger : List.of(foreign, plain)) {
      assertThatThrownBy(() -> await(stranger.call(1, SMALL, PATIENCE_MILLIS)))
          .hasMessageContaining("cannot be reached");
    }
  }

  @Test
  void openLinksEndWhenTheirAuthorityIsRemoved() throws Exception {
    Secrets stolen = secrets("stolen");
    Credentials credentials = stolen.issue(List.of("localhost"));
    NettyNetwork ours = node(1, credentials);
    NettyNetwork other = node(2, stolen.issue(List.of("localhost")));
    var outward = slowCall(ours, 2, other, new CompletableFuture<>());
    var inward = slowCall(other, 1, ours, new CompletableFuture<>());

    credentials.use(secrets("new").certificates(List.of("localhost")));

    for (var call : List.of(outward, inward)) {
      assertThatThrownBy(() -> await(call)).hasMessageContaining("cannot be reached");
    }
    assertThatThrownBy(() -> await(other.call(1, SMALL, PATIENCE_MILLIS)))
        .hasMessageContaining("cannot be reached");
  }

  @Test
  void aCallOutlastsARenewal() throws Exception {
    Secrets secrets = secrets("ours");
    Credentials both = secrets.issue(List.of("localhost"));
    NettyNetwork caller = node(1, both);
    CompletableFuture<Integer> answer = new CompletableFuture<>();
    var call = slowCall(caller, 2, node(2, both), answer);

    both.use(secrets.certificates(List.of("localhost")));
    Thread.sleep(NettyNetwork.DISTRUST_MILLIS + 1000);
    answer.complete(7);

    assertThat(await(call)).isEqualTo(7);
    assertThat(caller.suspects(2)).isFalse();
  }

  /** Returns once the call has arrived. */
  private static CompletableFuture<Integer> slowCall(
      NettyNetwork caller, int id, NettyNetwork callee, CompletableFuture<Integer> answer) {
    CompletableFuture<Boolean> arrived = new CompletableFuture<>();
    callee.serve(
        Linger.class,
        Runnable::run,
        (_, _) -> {
          arrived.complete(true);
          return answer;
        });
    var call = caller.call(id, new Linger(), PATIENCE_MILLIS);
    await(arrived);
    return call;
  }

  @Test
  void aMessageForTheLastOwnerOfAnAddressIsRefused() throws IOException {
    NettyNetwork caller = node(1, null);
    node(3, null);
    addresses.put(2, addresses.get(3));
    assertThatThrownBy(() -> await(caller.call(2, SMALL, PATIENCE_MILLIS)))
        .hasMessageContaining("not at its address");
  }

  @Test
  void anAbsentNodeIsSuspectedUntilItReturns() throws Exception {
    NettyNetwork caller = node(1, null);
    addresses.put(2, TestPorts.freeAddress());
    assertThatThrownBy(() -> await(caller.call(2, SMALL, PATIENCE_MILLIS)))
        .hasMessageContaining("cannot be reached");
    assertThat(caller.suspects(2)).isTrue();
    node(2, null);
    while (caller.suspects(2)) {
      Thread.sleep(10);
    }
    assertThat(await(caller.call(2, SMALL, PATIENCE_MILLIS))).isEqualTo(3);
  }

  private Secrets secrets(String name) throws Exception {
    Secrets secrets = new Secrets(folder.resolve(name));
    secrets.create();
    return secrets;
  }

  private NettyNetwork node(int id, Credentials credentials) throws IOException {
    addresses.putIfAbsent(id, TestPorts.freeAddress());
    NettyNetwork network =
        new NettyNetwork(addresses.get(id), credentials, new SimpleMeterRegistry());
    networks.add(network);
    network.identify(9, id, node -> Optional.ofNullable(addresses.get(node)));
    network.serve(
        Measure.class,
        Runnable::run,
        (_, request) -> {
          if (request.bytes.length == 0) {
            throw new WinnowException(SqlState.OUT_OF_RANGE, "nothing to measure");
          }
          return CompletableFuture.completedFuture(request.bytes.length);
        });
    return network;
  }
}
