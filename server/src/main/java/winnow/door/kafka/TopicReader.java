package winnow.door.kafka;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import winnow.door.kafka.GroupOffsets.Position;

/**
 * Fetches this node's partitions and has their messages stored, a bounded amount at a time. Every
 * offset is accounted for: as a message, an aborted one, a marker, or a note of what is missing.
 */
final class TopicReader {
  private static final int IDLE_MILLIS = 400;
  private static final short FIRST_WITH_EPOCHS = 12;

  private final BrokerLink link;
  private final KafkaBudget budget;
  private final GroupOffsets group;
  private final String source;
  private final long startMillis;
  private final Consumer<List<KafkaMessage>> store;
  private final LongConsumer lag;
  private final List<KafkaMessage> inHand = new ArrayList<>();
  private final Map<Integer, Position> reached = new HashMap<>();
  private final Map<Integer, End> ends = new HashMap<>();
  private final Set<Integer> epochSought = new HashSet<>();
  private Map<Integer, Position> positions = new HashMap<>();
  private long bytesInHand;
  private boolean flowing;
  private boolean missedLeader;
  private boolean knownUncompacted;

  /**
   * Where a partition ended at the last fetch.
   *
   * @param readable less than {@code written} if a transaction that is still open begins here
   */
  private record End(long readable, long written) {
    static final End UNKNOWN = new End(0, 0);
  }

  /**
   * Reads for one membership of the group.
   *
   * @param source see {@link TopicStart#source}
   * @param startMillis at an early position, messages before this time are passed over
   * @param store returns once the messages are acknowledged
   * @param lag hears how many offsets wait in this node's partitions
   */
  TopicReader(
      BrokerLink link,
      KafkaBudget budget,
      GroupOffsets group,
      String source,
      long startMillis,
      Consumer<List<KafkaMessage>> store,
      LongConsumer lag) {
    this.link = link;
    this.budget = budget;
    this.group = group;
    this.source = source;
    this.startMillis = startMillis;
    this.store = store;
    this.lag = lag;
  }

  /** What it is doing, and the first partition in which it waits for a producer. */
  String status() {
    String consuming = "consuming " + positions.size() + " partitions";
    for (int partition : new TreeSet<>(positions.keySet())) {
      End end = ends.getOrDefault(partition, End.UNKNOWN);
      if (end.readable() < end.written() && position(partition).offset() >= end.readable()) {
        return "%s; an open transaction holds back partition %d from offset %d"
            .formatted(consuming, partition, end.readable());
      }
    }
    return consuming;
  }

  /**
   * Asks each leader once.
   *
   * @return what kept some partitions from being read, which may pass; empty if nothing did
   */
  String sweep(KafkaTopic topic) {
    positions = group.poll();
    knownUncompacted = false;
    missedLeader = false;
    String trouble = "";
    Map<Node, List<Integer>> byLeader = new HashMap<>();
    for (int partition : positions.keySet()) {
      KafkaTopic.Leader leader = topic.leaders().get(partition);
      if (leader == null) {
        trouble = "partition " + partition + " has no leader";
      } else {
        byLeader.computeIfAbsent(leader.broker(), _ -> new ArrayList<>()).add(partition);
      }
    }
    int waitMillis = flowing ? 0 : IDLE_MILLIS / Math.max(1, byLeader.size());
    flowing = false;
    for (Map.Entry<Node, List<Integer>> led : byLeader.entrySet()) {
      try (budget) {
        for (var answer : fetch(topic, led.getKey(), led.getValue(), waitMillis)) {
          try {
            take(topic, answer);
          } catch (IOException | RetriableException passing) {
            trouble = "partition " + answer.partitionIndex() + ": " + passing.getMessage();
          }
        }
        flush();
      } catch (IOException | RetriableException passing) {
        trouble = String.valueOf(passing.getMessage());
        missedLeader = true;
      }
    }
    noteLag();
    return trouble;
  }

  /** Whether the last sweep got no answer from some leader, which another node might get. */
  boolean missedLeader() {
    return missedLeader;
  }

  private List<FetchResponseData.PartitionData> fetch(
      KafkaTopic topic, Node broker, List<Integer> partitions, int waitMillis) throws IOException {
    short version = link.newestVersion(broker, ApiKeys.FETCH);
    // The first partitions fill the answer, so each must get its turn.
    Collections.shuffle(partitions);
    Map<TopicPartition, FetchRequest.PartitionData> wanted = new LinkedHashMap<>();
    for (int partition : partitions) {
      Position from = position(partition);
      wanted.put(
          new TopicPartition(topic.name(), partition),
          new FetchRequest.PartitionData(
              topic.id(),
              from.offset(),
              FetchRequest.INVALID_LOG_START_OFFSET,
              budget.fetchBytes(),
              Objects.requireNonNull(topic.leaders().get(partition)).epoch(),
              version >= FIRST_WITH_EPOCHS ? from.epoch() : Optional.empty()));
    }
    // Later versions name the topic by its id, so that one which was made again does not answer.
    short usable =
        topic.id().equals(Uuid.ZERO_UUID) ? (short) Math.min(version, FIRST_WITH_EPOCHS) : version;
    var request =
        FetchRequest.Builder.forConsumer(usable, waitMillis, 1, wanted)
            .isolationLevel(IsolationLevel.READ_COMMITTED)
            .setMaxBytes(budget.fetchBytes());
    FetchResponse response = link.ask(broker, request, FetchResponse.class);
    response.error().maybeThrow();
    List<FetchResponseData.PartitionData> answers =
        response.data().responses().stream().flatMap(each -> each.partitions().stream()).toList();
    for (var answer : answers) {
      if (answer.lastStableOffset() >= 0) {
        ends.put(
            answer.partitionIndex(), new End(answer.lastStableOffset(), answer.highWatermark()));
      }
    }
    noteLag();
    return answers;
  }

  private void take(KafkaTopic topic, FetchResponseData.PartitionData answer) throws IOException {
    int partition = answer.partitionIndex();
    Position from = position(partition);
    Errors error = Errors.forCode(answer.errorCode());
    if (error == Errors.OFFSET_OUT_OF_RANGE) {
      leaveMissingOffset(topic, partition, from);
      return;
    }
    error.maybeThrow();
    if (!from.known() && from.epoch().isEmpty() && from.offset() > 0) {
      doubtStart(topic, partition, from.offset());
    }
    if (FetchResponse.isDivergingEpoch(answer)) {
      goBack(topic, partition, from, answer.divergingEpoch());
    } else if (FetchResponse.recordsSize(answer) > 0) {
      budget.reserve(0);
      flowing = true;
      FetchedMessages.read(answer, from.offset(), budget.maxMessageBytes(), sink(topic, partition));
    } else if (!from.known() || (from.epoch().isEmpty() && epochSought.add(partition))) {
      reached.put(partition, topic.at(link, partition, from.offset()).reached(from.early()));
    }
  }

  /**
   * 0.6.0 kept no epoch with a start. If a later leader than the first wrote the message before it,
   * nothing tells whether that message is older than the subscription.
   */
  private void doubtStart(KafkaTopic topic, int partition, long start) throws IOException {
    if (start > topic.first(link, partition).offset()
        && topic.at(link, partition, start).epoch().orElse(0) > 0) {
      note(
          partition,
          start,
          "if the partition lost its tail before this subscription first read it, messages that came"
              + " later may lie unread before this offset. To read them, subscribe with an earlier start",
          "start without an epoch");
    }
  }

  /** The leader lacks the position's offset, or has never heard of its epoch. */
  private void leaveMissingOffset(KafkaTopic topic, int partition, Position from)
      throws IOException {
    Position first = topic.first(link, partition);
    if (first.offset() > from.offset()) {
      skipTo(partition, from, first);
    } else if (topic.newest(link).changes() > topic.changes()) {
      throw new IOException("a broker with an old view of the topic has answered");
    } else {
      readAgain(topic, partition, from, Position.of(topic.end(link, partition).offset(), -1));
    }
  }

  /**
   * The leader's log is not the one that was read. If it has the epoch that was read last, the two
   * part where that ends. If not, they may part anywhere: the answer says where the leader's copy
   * of an earlier epoch ends, and the copy that was read may have ended sooner.
   */
  private void goBack(
      KafkaTopic topic, int partition, Position from, FetchResponseData.EpochEndOffset shared)
      throws IOException {
    Position end = Position.of(shared.endOffset(), shared.epoch());
    if (from.epoch().equals(end.epoch()) && end.offset() < from.offset()) {
      skipTo(partition, from, end);
    } else {
      readAgain(topic, partition, from, end);
    }
  }

  /**
   * Goes back to the subscription's start, whose epoch then shows whether that is lost too.
   *
   * @param newer all of the leader's messages from here on were written after {@code from}
   */
  private void readAgain(KafkaTopic topic, int partition, Position from, Position newer)
      throws IOException {
    Position first = topic.first(link, partition);
    Position to = group.start(partition);
    if (to.epoch().isEmpty() || to.isAt(from)) {
      to = newer.offset() <= to.offset() ? newer : topic.at(link, partition, to.offset());
    }
    to = to.offset() <= first.offset() ? first : to;
    // No message can be lost before offset 0.
    if (from.offset() > 0) {
      note(
          partition,
          from.offset(),
          "the partition lost or replaced messages before this offset, so it is read again from offset "
              + to.offset(),
          backTo(to.offset(), from));
    }
    jump(partition, from, to);
  }

  /** A jump ahead ends the wait for the start time: its first message may have been in the gap. */
  private void jump(int partition, Position from, Position to) {
    Position start = group.start(partition);
    boolean early = to.offset() <= start.offset() ? start.early() : from.early();
    reached.put(partition, to.reached(early && to.offset() <= from.offset()));
    epochSought.remove(partition);
  }

  private void skipTo(int partition, Position from, Position to) {
    long offset = to.offset();
    if (offset > from.offset()) {
      note(
          partition,
          from.offset(),
          deleted(from.offset(), offset)
              + (from.known() ? "" : ", unless that was before Kafka forgot the group's offsets"),
          "to offset " + offset);
    } else if (offset < from.offset()) {
      note(
          partition,
          from.offset(),
          "the partition lost its messages from offset "
              + offset
              + " on, so it is read again from there",
          backTo(offset, from));
    }
    jump(partition, from, to);
  }

  private static String backTo(long offset, Position from) {
    return "back to offset "
        + offset
        + from.epoch().map(epoch -> " after leader epoch " + epoch).orElse("");
  }

  private static String deleted(long from, long to) {
    return "Kafka deleted the messages at offsets "
        + from
        + " to "
        + (to - 1)
        + " before they were read";
  }

  /** The occasion is the same for every node that meets this gap. */
  private void note(int partition, long offset, String problem, String jump) {
    hold(KafkaMessage.note(partition, offset, problem, source + ", " + jump));
  }

  private void hold(KafkaMessage message) {
    inHand.add(message);
    bytesInHand += message.sizeBytes();
  }

  private FetchedMessages.Sink sink(KafkaTopic topic, int partition) {
    return new FetchedMessages.Sink() {
      private boolean early = position(partition).early();

      @Override
      public void accept(KafkaMessage message) {
        early = early && message.timeMillis() < startMillis;
        if (!early) {
          hold(message);
        }
      }

      @Override
      public void hole(long from, long to) {
        requireNoCompaction(topic);
        note(partition, from, deleted(from, to), "to offset " + to);
        early = false;
      }

      @Override
      public void reached(long offset, int leaderEpoch) {
        reached.put(partition, Position.of(offset, leaderEpoch).reached(early));
        if (bytesInHand >= budget.deliveryBytes()) {
          flush();
        }
      }
    };
  }

  /** A hole is compaction's work, unless the topic's settings show that this is over. */
  private void requireNoCompaction(KafkaTopic topic) {
    try {
      knownUncompacted = knownUncompacted || topic.requireUncompacted(link);
    } catch (IOException unknown) {
      throw new UncheckedIOException(unknown);
    }
    if (!knownUncompacted) {
      throw topic.compacted();
    }
  }

  private void flush() {
    if (!inHand.isEmpty()) {
      store.accept(inHand);
      inHand.clear();
      bytesInHand = 0;
    }
    if (!reached.isEmpty()) {
      group.advance(reached);
      positions.putAll(reached);
      reached.clear();
      noteLag();
    }
  }

  private Position position(int partition) {
    return Objects.requireNonNull(positions.get(partition));
  }

  private void noteLag() {
    lag.accept(
        positions.entrySet().stream()
            .mapToLong(
                at ->
                    Math.max(
                        0,
                        ends.getOrDefault(at.getKey(), End.UNKNOWN).written()
                            - at.getValue().offset()))
            .sum());
  }
}
