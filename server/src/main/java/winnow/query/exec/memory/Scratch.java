package winnow.query.exec.memory;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import winnow.base.host.MemoryPool;
import winnow.query.exec.vector.Vectors;

/** The memory and spill files of one query on one node. Closing it frees whatever is left. */
public final class Scratch implements AutoCloseable {
  private final MemoryPool pool;
  private final SpillFolder folder;
  private final long spillBytes;
  private final Set<Reservation> reservations = ConcurrentHashMap.newKeySet();
  private final Set<SpillFile> files = ConcurrentHashMap.newKeySet();
  private volatile boolean closed;

  /** An operator spills when it outgrows {@code spillBytes}, if the pool has not run out before. */
  public Scratch(MemoryPool pool, SpillFolder folder, long spillBytes) {
    this.pool = pool;
    this.folder = folder;
    this.spillBytes = spillBytes;
  }

  public Reservation reserve() {
    Reservation reservation = new Reservation(this, pool, spillBytes);
    reservations.add(reservation);
    return reservation;
  }

  public SpillFile spillFile() {
    SpillFile file = new SpillFile(this, folder);
    files.add(file);
    if (closed) {
      file.close();
      throw Vectors.canceled();
    }
    return file;
  }

  boolean isClosed() {
    return closed;
  }

  void forget(Reservation reservation) {
    reservations.remove(reservation);
  }

  void forget(SpillFile file) {
    files.remove(file);
  }

  @Override
  public void close() {
    closed = true;
    reservations.forEach(Reservation::close);
    files.forEach(SpillFile::close);
  }
}
