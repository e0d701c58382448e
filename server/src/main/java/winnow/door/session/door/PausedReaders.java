package winnow.door.session.door;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Connections that hold part of an answer while they wait for their client. When they hold too much
 * together, those that have waited longest are evicted, so that nobody else waits or is refused.
 */
final class PausedReaders {
  private final long budgetBytes;
  private final SequencedMap<Pipe, Long> paused = new LinkedHashMap<>();
  private long heldBytes;

  PausedReaders(long budgetBytes) {
    this.budgetBytes = budgetBytes;
  }

  synchronized void add(Pipe pipe, long bytes) {
    while (heldBytes + bytes > budgetBytes && !paused.isEmpty()) {
      Map.Entry<Pipe, Long> oldest = paused.pollFirstEntry();
      heldBytes -= oldest.getValue();
      oldest.getKey().evict();
    }
    paused.put(pipe, bytes);
    heldBytes += bytes;
  }

  synchronized void remove(Pipe pipe) {
    Long bytes = paused.remove(pipe);
    heldBytes -= bytes == null ? 0 : bytes;
  }
}
