package winnow.door.kafka;

import org.jspecify.annotations.Nullable;

/**
 * A message, or the note of some that cannot be read.
 *
 * @param problem why it is not to be read for rows; empty if it is
 * @param occasion tells a note's loss from any other at its offset; empty for a message
 */
record KafkaMessage(
    int partition,
    long offset,
    long timeMillis,
    byte @Nullable [] value,
    String problem,
    String occasion) {
  private static final long OVERHEAD_BYTES = 72;

  static KafkaMessage note(int partition, long offset, String problem, String occasion) {
    return new KafkaMessage(partition, offset, 0, null, problem, occasion);
  }

  long sizeBytes() {
    return OVERHEAD_BYTES + (value == null ? 0 : value.length);
  }

  KafkaMessage rejected(String why) {
    return new KafkaMessage(partition, offset, timeMillis, value, why, occasion);
  }
}
