package winnow.sim;

import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import winnow.base.host.Disk;
import winnow.base.host.DiskClaim;
import winnow.base.host.DiskFile;

/** A disk in memory that keeps only what {@link Disk} promises when the power goes. */
public final class SimDisk {
  private static final int CLEAN = Integer.MAX_VALUE;

  private static final class Content {
    byte[] bytes = new byte[0];
    int size;
    byte[] synced = new byte[0];
    int syncedSize;
    int dirtyFrom = CLEAN;
    long unreadable = -1;
    int decayed = -1;

    void resize(int newSize) {
      if (newSize > bytes.length) {
        bytes = Arrays.copyOf(bytes, Math.max(newSize, bytes.length * 2));
      }
      Arrays.fill(bytes, Math.min(size, newSize), size, (byte) 0);
      dirtyFrom = Math.min(dirtyFrom, Math.min(size, newSize));
      size = newSize;
    }

    Content copy() {
      Content twin = new Content();
      twin.resize(size);
      System.arraycopy(bytes, 0, twin.bytes, 0, size);
      twin.sync();
      return twin;
    }

    void sync() {
      if (dirtyFrom != CLEAN) {
        synced = synced.length < size ? Arrays.copyOf(synced, bytes.length) : synced;
        System.arraycopy(bytes, dirtyFrom, synced, dirtyFrom, size - dirtyFrom);
        syncedSize = size;
        decayed = decayed < dirtyFrom ? decayed : -1;
        dirtyFrom = CLEAN;
      }
    }
  }

  private final SplittableRandom random;
  private final TreeMap<String, Content> files = new TreeMap<>();
  private final TreeMap<String, Content> syncedNames = new TreeMap<>();
  private int changesUntilPowerLoss = -1;
  private boolean full;
  private LongSupplier freeBytes = () -> 1L << 40;
  private boolean failingSyncs;
  private Consumer<ByteBuffer> badMemory = _ -> {};

  public SimDisk(SplittableRandom random) {
    this.random = random;
  }

  /** This disk, for use outside any simulated process. */
  public Disk mount() {
    return mount(() -> true, this::losePower);
  }

  Disk mount(BooleanSupplier alive, Runnable cutPower) {
    return new Mount(alive, cutPower);
  }

  /** All file names, with their folders. */
  public List<String> names() {
    return List.copyOf(files.keySet());
  }

  /** Cuts the power in the middle of a task, just before the nth change or sync from now. */
  public void losePowerAfter(int changes) {
    changesUntilPowerLoss = changes;
  }

  public void setFull(boolean isFull) {
    full = isFull;
  }

  /** What it says is free while it is not full. Writes do not lessen that. */
  public void setFreeBytes(long bytes) {
    setFreeBytes(() -> bytes);
  }

  public void setFreeBytes(LongSupplier gauge) {
    freeBytes = gauge;
  }

  public void setFailingSyncs(boolean failing) {
    failingSyncs = failing;
  }

  /** Lets a fault change what each read has brought into memory, and not the file. */
  public void setBadMemory(Consumer<ByteBuffer> fault) {
    badMemory = fault;
  }

  boolean isFailing() {
    return full || failingSyncs;
  }

  /** Flips a random bit of a file, durably. */
  public void flipBit(String name) {
    Content content = find(name);
    if (content.size > 0) {
      int at = random.nextInt(content.size);
      content.bytes[at] ^= (byte) (1 << random.nextInt(8));
      if (at < content.syncedSize && at < content.dirtyFrom) {
        content.synced[at] = content.bytes[at];
      }
    }
  }

  /** Makes every read that includes one byte of a file fail, as a bad sector does. */
  public void spoil(String name, long position) {
    find(name).unreadable = position;
  }

  /** Changes one byte of a file beneath the page cache, so that only uncached reads see it. */
  public void decay(String name, int position) {
    find(name).decayed = position;
  }

  /** Loses a file, durably. */
  public void lose(String name) {
    files.remove(name);
    syncedNames.remove(name);
  }

  /** A backup of the files as they are now. */
  public SimDisk copy() {
    SimDisk copy = new SimDisk(random.split());
    files.forEach((name, content) -> copy.files.put(name, content.copy()));
    copy.syncedNames.putAll(copy.files);
    return copy;
  }

  /** Each folder keeps or loses its unsynced names, and each file part of its unsynced bytes. */
  public void losePower() {
    changesUntilPowerLoss = -1;
    TreeSet<String> folders = new TreeSet<>();
    files.keySet().forEach(name -> folders.add(folderOf(name)));
    syncedNames.keySet().forEach(name -> folders.add(folderOf(name)));
    for (String folder : folders) {
      if (random.nextBoolean()) {
        syncNames(folder);
      }
    }
    files.clear();
    var survivors = new IdentityHashMap<Content, Content>();
    syncedNames.replaceAll((_, content) -> survivors.computeIfAbsent(content, this::survivor));
    files.putAll(syncedNames);
  }

  private Content survivor(Content content) {
    Content left = new Content();
    left.resize(content.syncedSize);
    System.arraycopy(content.synced, 0, left.bytes, 0, content.syncedSize);
    if (content.dirtyFrom < content.size && random.nextBoolean()) {
      int end = random.nextInt(content.dirtyFrom, content.size) + 1;
      left.resize(Math.max(left.size, random.nextBoolean() ? end : content.size));
      System.arraycopy(
          content.bytes, content.dirtyFrom, left.bytes, content.dirtyFrom, end - content.dirtyFrom);
    }
    left.sync();
    return left;
  }

  private void syncNames(String folder) {
    syncedNames.keySet().removeIf(name -> folderOf(name).equals(folder));
    files.forEach(
        (name, content) -> {
          if (folderOf(name).equals(folder)) {
            syncedNames.put(name, content);
          }
        });
  }

  private static String folderOf(String name) {
    return name.substring(0, Math.max(0, name.lastIndexOf('/')));
  }

  private Content find(String name) {
    Content content = files.get(name);
    if (content == null) {
      throw new UncheckedIOException(new NoSuchFileException(name));
    }
    return content;
  }

  private static void failIf(boolean condition, String reason) {
    if (condition) {
      throw new UncheckedIOException(new IOException(reason));
    }
  }

  private final class Mount implements Disk {
    private final BooleanSupplier alive;
    private final Runnable cutPower;

    Mount(BooleanSupplier alive, Runnable cutPower) {
      this.alive = alive;
      this.cutPower = cutPower;
    }

    void beforeChange() {
      failIf(!alive.getAsBoolean(), "the process has ended");
      if (changesUntilPowerLoss >= 0 && changesUntilPowerLoss-- == 0) {
        cutPower.run();
        failIf(true, "the power is gone");
      }
    }

    @Override
    public DiskFile create(String name, DiskClaim claim) {
      beforeChange();
      failIf(full, "No space left on device");
      files.put(name, new Content());
      return claim.guard(open(name));
    }

    @Override
    public DiskFile open(String name) {
      return new Handle(this, find(name));
    }

    @Override
    public DiskFile openUncached(String name) {
      Content cached = find(name);
      if (cached.decayed < 0) {
        return open(name);
      }
      Content stored = cached.copy();
      stored.bytes[cached.decayed] ^= 1;
      return new Handle(this, stored);
    }

    @Override
    public boolean exists(String name) {
      return files.containsKey(name) || !list(name).isEmpty();
    }

    @Override
    public List<String> list(String folder) {
      String prefix = folder.isEmpty() ? "" : folder + "/";
      return files.subMap(prefix, prefix + Character.MAX_VALUE).keySet().stream()
          .map(name -> name.substring(prefix.length()).split("/")[0])
          .distinct()
          .sorted()
          .toList();
    }

    @Override
    public void rename(String from, String to) {
      beforeChange();
      Content content = find(from);
      files.remove(from);
      files.put(to, content);
    }

    @Override
    public void delete(String name) {
      beforeChange();
      files.remove(name);
    }

    @Override
    public void syncFolder(String folder) {
      beforeChange();
      failIf(failingSyncs, "Input/output error");
      syncNames(folder);
    }

    @Override
    public long freeBytes() {
      return full ? 0 : freeBytes.getAsLong();
    }
  }

  private final class Handle implements DiskFile {
    private final Mount mount;
    private final Content content;
    private boolean closed;

    Handle(Mount mount, Content content) {
      this.mount = mount;
      this.content = content;
    }

    @Override
    public long size() {
      failIf(closed, "the file is closed");
      return content.size;
    }

    @Override
    public void read(long position, ByteBuffer into) {
      if (position + into.remaining() > size()) {
        throw new UncheckedIOException(new EOFException("the file ends early"));
      }
      failIf(
          position <= content.unreadable && content.unreadable < position + into.remaining(),
          "Input/output error");
      ByteBuffer filled = into.slice();
      into.put(content.bytes, (int) position, into.remaining());
      badMemory.accept(filled);
    }

    @Override
    public void write(long position, ByteBuffer from) {
      mount.beforeChange();
      failIf(full, "No space left on device");
      content.resize((int) Math.max(size(), position + from.remaining()));
      content.dirtyFrom = Math.min(content.dirtyFrom, (int) position);
      from.get(content.bytes, (int) position, from.remaining());
    }

    @Override
    public void sync() {
      mount.beforeChange();
      failIf(closed || failingSyncs, "Input/output error");
      content.sync();
    }

    @Override
    public void truncate(long size) {
      mount.beforeChange();
      content.resize((int) Math.min(size(), size));
    }

    @Override
    public MemorySegment map() {
      return MemorySegment.ofArray(content.bytes).asSlice(0, size()).asReadOnly();
    }

    @Override
    public void close() {
      closed = true;
    }
  }
}
