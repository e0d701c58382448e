package winnow.index;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.zip.CRC32C;
import winnow.host.Advice;
import winnow.host.Disk;
import winnow.host.DiskFile;

/**
 * An immutable file of sorted entries, laid out as an ordered hash table so that it is searched
 * with one read and no index in memory.
 *
 * <p>The file is blocks of 128 bytes: 15 slots, then a seal, each a little-endian long. A slot is
 * an {@link Entry} or zero. An entry lies in its home slot, or right after the entry before it if
 * that is later. The seal is the CRC32C of the slots, xor the run's salt and the block's number in
 * the high half. The manifest holds the version and the {@link Shape}.
 */
final class Run implements AutoCloseable {
  /**
   * What the manifest knows of a run.
   *
   * @param salt tells its blocks from those of any other run
   * @param homes the number of home slots
   */
  record Shape(int id, long salt, long entries, long homes, long blocks) {}

  private static final int BLOCK_BYTES = 128;
  private static final int SLOTS = BLOCK_BYTES / Long.BYTES - 1;
  private static final int SEAL_AT = SLOTS * Long.BYTES;
  private static final int PROBED_BLOCKS = 2;
  private static final int BUFFER_BLOCKS = 1024;
  private static final double LOAD = 0.9;
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final String name;
  private final Shape shape;
  private final DiskFile file;
  private final MemorySegment mapped;
  private final Warmth warmth = new Warmth();
  private boolean synced;

  private Run(String name, Shape shape, DiskFile file, boolean synced) {
    this.name = name;
    this.shape = shape;
    this.file = file;
    this.synced = synced;
    this.mapped = file.mapForProbes();
  }

  static Run open(Disk disk, String name, Shape shape) {
    if (!disk.exists(name)) {
      throw Damage.in(name, "it is missing");
    }
    DiskFile file = disk.open(name);
    if (file.size() != shape.blocks * BLOCK_BYTES) {
      file.close();
      throw Damage.in(name, "it has the wrong length");
    }
    return new Run(name, shape, file, true);
  }

  /**
   * Writes {@code count} entries, and does not sync them.
   *
   * @param shortLived whether it is likely to be merged away before it is synced
   */
  static Run write(
      Disk disk, String name, int id, long salt, Entries entries, long count, boolean shortLived) {
    DiskFile file = disk.create(name);
    try {
      long homes = (long) (count / LOAD) + 1;
      long blocks =
          new Writer(shortLived ? file::writeLazily : file::write, salt, homes, count)
              .write(entries);
      return new Run(name, new Shape(id, salt, count, homes, blocks), file, false);
    } catch (RuntimeException failure) {
      file.close();
      throw failure;
    }
  }

  String name() {
    return name;
  }

  Shape shape() {
    return shape;
  }

  long count() {
    return shape.entries;
  }

  /** Only a synced run can be named by a checkpoint. */
  boolean isSynced() {
    return synced;
  }

  void sync() {
    if (!synced) {
      file.sync();
      synced = true;
    }
  }

  /** Reads both ends of a fingerprint's home block, so that many cache misses can overlap. */
  long touch(long fingerprint) {
    long at = homeBlock(fingerprint) * BLOCK_BYTES;
    return mapped.get(ValueLayout.JAVA_BYTE, at) ^ mapped.get(ValueLayout.JAVA_BYTE, at + SEAL_AT);
  }

  /** Whether searches like this fingerprint's are likely to wait for the disk. */
  boolean isCold(long fingerprint) {
    return warmth.isCold(mapped, homeBlock(fingerprint) * BLOCK_BYTES);
  }

  /** Asks the disk for a fingerprint's home block and the next, without waiting for them. */
  void willRead(long fingerprint) {
    long at = homeBlock(fingerprint) * BLOCK_BYTES;
    Advice.prefetch(mapped, at, PROBED_BLOCKS * BLOCK_BYTES);
  }

  /** The entries of fingerprints {@code [from, to)}, checked as they are read, for any thread. */
  Entries entries(long from, long to) {
    return new Reader(from, to);
  }

  @Override
  public void close() {
    file.close();
  }

  private long homeBlock(long fingerprint) {
    return Entry.home(fingerprint, shape.homes) / SLOTS;
  }

  private void check(CRC32C crc, byte[] bytes, int at, long block) {
    if ((long) LONGS.get(bytes, at + SEAL_AT) != seal(crc, bytes, at, shape.salt, block)) {
      throw Damage.in(name, "block " + block + " fails its checksum");
    }
  }

  private static long seal(CRC32C crc, byte[] bytes, int at, long salt, long block) {
    crc.reset();
    crc.update(bytes, at, SEAL_AT);
    return crc.getValue() ^ salt ^ (block << 32);
  }

  /**
   * One thread's means to search the run. A cold run is read by calls and not through its mapping:
   * a thread that waits for a mapped page holds up the collector, and with it the whole node.
   */
  final class Probe {
    private final boolean cold;
    private final byte[] probed = new byte[PROBED_BLOCKS * BLOCK_BYTES];
    private final CRC32C crc = new CRC32C();

    Probe(boolean cold) {
      this.cold = cold;
    }

    /** Adds the blocks that a key's fingerprint nominates. */
    void nominate(long fingerprint, int key, Nominations into) {
      long home = Entry.home(fingerprint, shape.homes);
      int slot = (int) (home % SLOTS);
      int at = 0;
      int loaded = 0;
      for (long block = home / SLOTS; block < shape.blocks; block++, slot = 0, at += BLOCK_BYTES) {
        if (at == loaded) {
          at = 0;
          loaded = load(block);
        }
        check(crc, probed, at, block);
        for (; slot < SLOTS; slot++) {
          long entry = (long) LONGS.get(probed, at + slot * Long.BYTES);
          if (entry == Entry.NONE || Entry.fingerprint(entry) > fingerprint) {
            return;
          }
          if (Entry.fingerprint(entry) == fingerprint) {
            into.add(Entry.page(entry), key);
          }
        }
      }
    }

    /** Returns how many bytes it read. */
    private int load(long block) {
      if (!cold) {
        MemorySegment.copy(
            mapped, ValueLayout.JAVA_BYTE, block * BLOCK_BYTES, probed, 0, BLOCK_BYTES);
        return BLOCK_BYTES;
      }
      int bytes = (int) Math.min(PROBED_BLOCKS, shape.blocks - block) * BLOCK_BYTES;
      file.read(block * BLOCK_BYTES, probed, 0, bytes);
      return bytes;
    }
  }

  private final class Reader implements Entries {
    private final long lowest;
    private final long highest;
    private final long lastHomeBlock;
    private final byte[] buffer;
    private final CRC32C crc = new CRC32C();
    private long block;
    private int at;
    private boolean ended;

    Reader(long from, long to) {
      lowest = Entry.of(from, KeyLog.FIRST_PAGE);
      highest = Entry.of(to - 1, Entry.MAX_PAGE);
      block = homeBlock(from);
      lastHomeBlock = homeBlock(to - 1);
      buffer = new byte[(int) Math.min(BUFFER_BLOCKS, lastHomeBlock - block + 2) * BLOCK_BYTES];
    }

    @Override
    public int next(long[] into) {
      int count = 0;
      for (; count + SLOTS <= CHUNK && block < shape.blocks && !ended; block++) {
        if (at == 0) {
          int bytes = (int) Math.min(buffer.length, (shape.blocks - block) * BLOCK_BYTES);
          file.read(block * BLOCK_BYTES, buffer, 0, bytes);
        }
        check(crc, buffer, at, block);
        long entry = Entry.NONE;
        for (int slot = 0; slot < SLOTS; slot++) {
          entry = (long) LONGS.get(buffer, at + slot * Long.BYTES);
          into[count] = entry;
          count += (int) (~((entry - lowest) | (highest - entry)) >>> 63);
        }
        ended = block >= lastHomeBlock && (entry == Entry.NONE || entry > highest);
        at = at + BLOCK_BYTES == buffer.length ? 0 : at + BLOCK_BYTES;
      }
      return count;
    }
  }

  private interface Output {
    void write(long position, ByteBuffer from);
  }

  private static final class Writer {
    private final Output file;
    private final long salt;
    private final long homes;
    private final long[] slots;
    private final byte[] buffer;
    private final CRC32C crc = new CRC32C();
    private long writtenBlocks;

    Writer(Output file, long salt, long homes, long count) {
      this.file = file;
      this.salt = salt;
      this.homes = homes;
      int blocks = (int) Math.min(BUFFER_BLOCKS, count / SLOTS + 1);
      slots = new long[blocks * SLOTS];
      buffer = new byte[blocks * BLOCK_BYTES];
    }

    /** Returns the number of blocks written. */
    long write(Entries entries) {
      long[] chunk = new long[Entries.CHUNK];
      long free = 0;
      long first = 0;
      for (int count; (count = entries.next(chunk)) > 0; ) {
        for (int i = 0; i < count; i++) {
          long ahead = Entry.home(Entry.fingerprint(chunk[i]), homes) - free;
          long slot = free + (ahead & ~(ahead >> 63));
          for (; slot - first >= slots.length; first += slots.length) {
            drain(slots.length / SLOTS);
          }
          slots[(int) (slot - first)] = chunk[i];
          free = slot + 1;
        }
      }
      long blocks = Math.ceilDiv(Math.max(free, homes), SLOTS);
      while (writtenBlocks < blocks) {
        drain((int) Math.min(slots.length / SLOTS, blocks - writtenBlocks));
      }
      return blocks;
    }

    private void drain(int blocks) {
      for (int block = 0; block < blocks; block++) {
        int at = block * BLOCK_BYTES;
        for (int slot = 0; slot < SLOTS; slot++) {
          LONGS.set(buffer, at + slot * Long.BYTES, slots[block * SLOTS + slot]);
        }
        LONGS.set(buffer, at + SEAL_AT, seal(crc, buffer, at, salt, writtenBlocks + block));
      }
      file.write(writtenBlocks * BLOCK_BYTES, ByteBuffer.wrap(buffer, 0, blocks * BLOCK_BYTES));
      writtenBlocks += blocks;
      Arrays.fill(slots, Entry.NONE);
    }
  }
}
