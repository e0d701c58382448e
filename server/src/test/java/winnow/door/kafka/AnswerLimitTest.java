package winnow.door.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.base.host.MemoryPool;
import winnow.door.definition.KafkaConnection;

/**
 * Kafka's clients against a listener that is no broker. These tests fail if a version of the
 * library allocates its answers somewhere else.
 */
@Timeout(180)
class AnswerLimitTest {
  /** No heap has an array of this length, so a client that tries ends with an error. */
  private static final String ENDLESS = "7fffffff";

  @ParameterizedTest
  @ValueSource(strings = {"", "plain", "scram-sha-256"})
  void aConsumerHangsUpAndTriesAgain(String sasl) throws Exception {
    try (Listener listener = new Listener(ENDLESS);
        var consumer =
            new KafkaConsumer<byte[], byte[]>(
                ClientSettings.ofConsumer(listener.connection(sasl), listener.address(), "g"))) {
      consumer.subscribe(List.of("t"));
      while (listener.hangUps.getCount() > 0) {
        assertThat(consumer.poll(Duration.ofMillis(50))).isEmpty();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "plain"})
  void aProducerHangsUpAndTriesAgain(String sasl) throws Exception {
    try (Listener listener = new Listener(ENDLESS);
        var _ =
            new KafkaProducer<>(
                ClientSettings.common(listener.connection(sasl), listener.address()),
                new ByteArraySerializer(),
                new ByteArraySerializer())) {
      assertThat(listener.hangUps.await(2, TimeUnit.MINUTES)).isTrue();
    }
  }

  /** The first bytes of a TLS alert, and of an answer in HTTP. */
  @ParameterizedTest
  @CsvSource({"'', 15030300", "plain, 15030300", "plain, 48545450", "scram-sha-512, 48545450"})
  void aLinkSaysWhatToCheck(String sasl, String answer) throws Exception {
    try (Listener listener = new Listener(answer);
        KafkaBudget budget = new KafkaBudget(new MemoryPool(4 << 20));
        BrokerLink link = new BrokerLink(listener.connection(sasl), budget)) {
      Node broker = new Node(1, "127.0.0.1", listener.socket.getLocalPort());
      assertThatThrownBy(() -> link.newestVersion(broker, ApiKeys.FETCH))
          .hasMessageContaining(Integer.parseInt(answer, 16) + " bytes")
          .hasMessageContaining("the option tls");
    }
  }

  /** Answers each connection with some bytes, and keeps it open. */
  private static final class Listener implements AutoCloseable {
    final ServerSocket socket = new ServerSocket(0, 8, InetAddress.getLoopbackAddress());
    final CountDownLatch hangUps = new CountDownLatch(3);

    Listener(String answer) throws IOException {
      Thread.ofPlatform().daemon().start(() -> serve(HexFormat.of().parseHex(answer)));
    }

    private void serve(byte[] answer) {
      while (!socket.isClosed()) {
        try (Socket client = socket.accept()) {
          if (client.getInputStream().read() >= 0) {
            client.getOutputStream().write(answer);
            client.getInputStream().transferTo(OutputStream.nullOutputStream());
          }
        } catch (IOException reset) {
          // That is a way to hang up too.
        }
        hangUps.countDown();
      }
    }

    String address() {
      return "127.0.0.1:" + socket.getLocalPort();
    }

    KafkaConnection connection(String sasl) {
      return new KafkaConnection(
          address(),
          "t",
          sasl.isEmpty()
              ? Map.of()
              : Map.of("sasl", sasl, "username", "u", "password", "p", "tls", "false"));
    }

    @Override
    public void close() throws IOException {
      socket.close();
    }
  }
}
