package winnow.door.kafka;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.query.exec.vector.Vectors;

/**
 * Hands one transaction's rows to Kafka's producer, which takes longer over a message than making
 * it does. So the partitions are shared among a few lanes, each of which sends in order.
 */
final class MessageLanes {
  /** Rows become messages in pieces of about this size. */
  private static final int PIECE_BYTES = 256 << 10;

  private static final int PIECES_AHEAD = 8;
  private static final int MOST_LANES = 4;

  /** What the objects of a message take, beside its bytes. */
  private static final int MESSAGE_BYTES = 250;

  /** Sending would keep the carriers of virtual threads from the clients. */
  private static final Executor THREADS =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("sink-lane").daemon().factory());

  static final long HELD_BYTES = (PIECES_AHEAD + 1L) * PIECE_BYTES;

  private final KafkaProducer<byte[], byte[]> producer;
  private final SinkMessages messages;
  private final Executor readers;
  private final CompletableFuture<?>[] lanes;
  private final Queue<CompletableFuture<?>> unsent = new ArrayDeque<>();

  /**
   * @param readers run the steps that never wait
   */
  MessageLanes(KafkaProducer<byte[], byte[]> producer, SinkMessages messages, Executor readers) {
    this.producer = producer;
    this.messages = messages;
    this.readers = readers;
    lanes = new CompletableFuture<?>[Math.min(MOST_LANES, messages.partitions())];
    Arrays.fill(lanes, CompletableFuture.completedFuture(null));
  }

  /** Returns once the producer has them all. Any message that fails later fails the commit. */
  void send(Batches rows) {
    for (Batch batch = rows.next(); batch != null; batch = rows.next()) {
      long rowBytes = 2 * Vectors.rowBytes(batch) + MESSAGE_BYTES;
      int step = Math.clamp(PIECE_BYTES / rowBytes, 1, Vectors.BATCH_ROWS);
      for (int from = 0; from < batch.rows(); from += step) {
        add(batch.slice(from, Math.min(from + step, batch.rows())));
        awaitAllBut(step == 1 ? 0 : PIECES_AHEAD);
      }
    }
    awaitAllBut(0);
  }

  private void add(Batch piece) {
    var made = CompletableFuture.supplyAsync(() -> messages.of(piece), readers);
    Arrays.setAll(
        lanes,
        lane -> lanes[lane].thenAcceptBothAsync(made, (_, all) -> sendOwn(lane, all), THREADS));
    unsent.add(CompletableFuture.allOf(lanes));
  }

  private void awaitAllBut(int pieces) {
    while (unsent.size() > pieces) {
      unsent.remove().join();
    }
  }

  private void sendOwn(int lane, List<ProducerRecord<byte[], byte[]>> all) {
    for (ProducerRecord<byte[], byte[]> message : all) {
      if (message.partition() % lanes.length == lane) {
        Future<?> sent = producer.send(message);
        try {
          if (sent.isDone()) {
            sent.get();
          }
        } catch (ExecutionException | InterruptedException refused) {
          byte[] seq = message.headers().lastHeader(SinkMessages.SEQ_HEADER).value();
          throw new CompletionException("at row " + new String(seq, US_ASCII), refused.getCause());
        }
      }
    }
  }
}
