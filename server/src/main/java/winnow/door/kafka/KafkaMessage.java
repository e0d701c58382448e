package winnow.door.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.jspecify.annotations.Nullable;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.base.value.ValueErrors;
import winnow.door.message.TopicMessage;

/**
 * A message, or the note of some that cannot be read.
 *
 * @param headers as Kafka writes them; null if they and the key were not kept
 * @param problem why it is not to be read for rows; empty if it is
 * @param occasion tells a note's loss from any other at its offset; empty for a message
 */
record KafkaMessage(
    int partition,
    long offset,
    long timeMillis,
    byte @Nullable [] key,
    byte @Nullable [] value,
    byte @Nullable [] headers,
    String problem,
    String occasion)
    implements TopicMessage {
  /** Of a key and its message's headers together. */
  static final int MAX_KEY_AND_HEADER_BYTES = 64 << 10;

  private static final long OVERHEAD_BYTES = 112;

  static KafkaMessage note(int partition, long offset, String problem, String occasion) {
    return new KafkaMessage(partition, offset, 0, null, null, null, problem, occasion);
  }

  long sizeBytes() {
    return OVERHEAD_BYTES + length(key) + length(value) + length(headers);
  }

  private static int length(byte @Nullable [] bytes) {
    return bytes == null ? 0 : bytes.length;
  }

  KafkaMessage at(int inPartition, long atOffset, long atMillis) {
    return new KafkaMessage(
        inPartition, atOffset, atMillis, key, value, headers, problem, occasion);
  }

  KafkaMessage rejected(String why) {
    return new KafkaMessage(partition, offset, timeMillis, key, value, headers, why, occasion);
  }

  @Override
  public byte @Nullable [] keptKey() {
    keptHeaders();
    return key;
  }

  private byte[] keptHeaders() {
    if (headers == null) {
      throw new WinnowException(
          SqlState.LIMIT_EXCEEDED,
          "the message's key and headers were not kept: they have over "
              + MAX_KEY_AND_HEADER_BYTES
              + " bytes, or its rejected row lacks them");
    }
    return headers;
  }

  /** Headers are a count, and then each name and value behind its length. */
  @Override
  public byte @Nullable [] header(String name) {
    ByteBuffer all = ByteBuffer.wrap(keptHeaders());
    byte[] wanted = name.getBytes(UTF_8);
    byte[] found = null;
    try {
      for (int left = ByteUtils.readVarint(all); left > 0; left--) {
        boolean matches = Arrays.equals(wanted, take(all));
        byte[] content = take(all);
        found = matches ? content : found;
      }
    } catch (BufferUnderflowException | IllegalArgumentException malformed) {
      throw new WinnowException(ValueErrors.BAD_BINARY, "the message's headers are malformed");
    }
    return found;
  }

  private static byte @Nullable [] take(ByteBuffer from) {
    int length = ByteUtils.readVarint(from);
    if (length < 0) {
      return null;
    }
    if (length > from.remaining()) {
      throw new BufferUnderflowException();
    }
    byte[] bytes = new byte[length];
    from.get(bytes);
    return bytes;
  }
}
