package winnow.query.exec.memory;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import winnow.base.row.Effort;

/** The memory and spill files of one query on one node. Closing it frees whatever is left. */
public final class Scratch implements AutoCloseable {
  final QueryResources resources;

  /** The sum of its reservations. */
  final AtomicLong heldBytes = new AtomicLong();

  private final Set<Reservation> reservations = ConcurrentHashMap.newKeySet();
  private final Set<SpillFile> files = ConcurrentHashMap.newKeySet();
  private final long id;
  private volatile long servedId;
  private volatile boolean stopped;
  private volatile boolean isDeferrable;

  public Scratch(QueryResources resources) {
    this.resources = resources;
    id = resources.lastScratch.incrementAndGet();
  }

  /** No other on this node has it. */
  public long id() {
    return id;
  }

  /** Says that another's query waits for this work, which so may use what that is favoured with. */
  public void workFor(long otherId) {
    servedId = otherId;
  }

  /**
   * Says that nobody waits for this work, which is tried again if it fails. It does not go on
   * waiting for more memory while others lack a little of what it holds.
   */
  public void markDeferrable() {
    isDeferrable = true;
  }

  boolean isDeferrable() {
    return isDeferrable;
  }

  boolean sharesFavourOf(Scratch holder) {
    return holder == this || holder.id == servedId;
  }

  public long heldBytes() {
    return heldBytes.get();
  }

  public Reservation reserve() {
    Reservation reservation = new Reservation(this);
    reservations.add(reservation);
    return reservation;
  }

  public SpillFile spillFile() {
    SpillFile file = new SpillFile(this, resources.folder);
    files.add(file);
    if (stopped) {
      file.close();
      throw Effort.canceled();
    }
    return file;
  }

  /** Ends all its tasks at their next checkpoint. */
  public void stop() {
    stopped = true;
  }

  boolean isStopped() {
    return stopped;
  }

  void forget(Reservation reservation) {
    reservations.remove(reservation);
  }

  void forget(SpillFile file) {
    files.remove(file);
  }

  @Override
  public void close() {
    stop();
    reservations.forEach(Reservation::close);
    files.forEach(SpillFile::close);
  }
}
