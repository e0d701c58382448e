package winnow.verdict.index;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.IntToLongFunction;
import java.util.zip.CRC32C;
import winnow.base.host.Advice;
import winnow.base.host.DiskFile;

/**
 * One section of a run's file, in blocks of 128 bytes: 15 words, then a seal, each a little-endian
 * long. The seal is the CRC32C of the words, xor the run's salt and, in the high half, the block's
 * number in the file. Methods count blocks from the section's start.
 */
final class Blocks {
  static final int BYTES = 128;
  static final int WORDS = BYTES / Long.BYTES - 1;
  static final int BUFFERED = 1024;

  /**
   * A smaller file is read by calls. Such runs are many and soon merged, and ending a mapping waits
   * for every running thread, which takes long on a busy machine.
   */
  private static final int LEAST_MAPPED_BYTES = 32 << 10;

  private static final int SEAL_AT = WORDS * Long.BYTES;
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** Where a {@link Writer}'s bytes go. */
  interface Output {
    void write(long position, ByteBuffer from);
  }

  private final String name;
  private final DiskFile file;
  private final boolean small;
  private final MemorySegment mapped;
  private final long salt;
  private final long first;
  private final long count;
  private final Warmth warmth = new Warmth();

  Blocks(String name, DiskFile file, long salt, long first, long count) {
    this.name = name;
    this.file = file;
    this.small = file.size() < LEAST_MAPPED_BYTES;
    this.mapped = small ? MemorySegment.NULL : file.mapForProbes();
    this.salt = salt;
    this.first = first;
    this.count = count;
  }

  long count() {
    return count;
  }

  /** Whether reads of these blocks are likely to wait for the disk. */
  boolean areCold(int reads, IntToLongFunction blocks) {
    return warmth.isCold(mapped, reads, i -> position(blocks.applyAsLong(i)));
  }

  /**
   * A cursor that reads {@code [from, to)} in order, and perhaps a few more. It reads ahead itself:
   * the kernel would take megabytes, which a paced merge does not reach before they are evicted.
   */
  Cursor scan(long from, long to, int buffered) {
    return new Cursor(Math.clamp(to - from, 1, buffered), true, to);
  }

  /**
   * A cursor for scattered reads. Cold blocks are read by calls and not through the mapping: a
   * thread that waits for a mapped page holds up the collector, and with it the whole node.
   *
   * @param span how many blocks one read from the disk should take
   */
  Cursor probe(boolean cold, int span) {
    return small ? new Cursor((int) count, true, 0) : new Cursor(cold ? span : 1, cold, 0);
  }

  /** See {@link DiskFile#readOnce}. */
  void readOnce(long from, long to, Runnable reading) {
    file.readOnce(position(from), position(to), reading);
  }

  private long position(long block) {
    return (first + block) * BYTES;
  }

  private static long seal(CRC32C crc, byte[] bytes, int at, long salt, long number) {
    crc.reset();
    crc.update(bytes, at, SEAL_AT);
    return crc.getValue() ^ salt ^ (number << 32);
  }

  /** One thread's means to read blocks, each checked as it is entered. */
  final class Cursor {
    private final boolean byCalls;
    private final long aheadUntil;
    private final byte[] window;
    private final CRC32C crc = new CRC32C();
    private long windowBlock;
    private long windowEnd;
    private int at;

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping reads that warm a cache.
    private long touched;

    private Cursor(int windowBlocks, boolean byCalls, long aheadUntil) {
      this.aheadUntil = aheadUntil;
      this.byCalls = byCalls;
      this.window = new byte[windowBlocks * BYTES];
    }

    /** Starts to fetch a block from the disk or from memory, so that many such waits overlap. */
    void expect(long block) {
      long start = position(block);
      if (byCalls) {
        Advice.prefetch(mapped, start, window.length);
      } else {
        touched +=
            mapped.get(ValueLayout.JAVA_BYTE, start)
                ^ mapped.get(ValueLayout.JAVA_BYTE, start + SEAL_AT);
      }
    }

    void enter(long block) {
      if (block < windowBlock || block >= windowEnd) {
        fill(block);
      }
      at = (int) (block - windowBlock) * BYTES;
      if (word(WORDS) != seal(crc, window, at, salt, first + block)) {
        throw Damage.in(name, "block " + (first + block) + " fails its checksum");
      }
    }

    long word(int index) {
      return (long) LONGS.get(window, at + index * Long.BYTES);
    }

    /** The block from one of its bits on: 57 bits or more, or 64 from the start of a byte. */
    long bits(int first) {
      return (long) LONGS.get(window, at + (first >>> 3)) >>> (first & 7);
    }

    private void fill(long block) {
      windowBlock = window.length / BYTES < count ? block : 0;
      windowEnd = Math.min(count, windowBlock + window.length / BYTES);
      if (block < aheadUntil) {
        int windows = windowEnd < aheadUntil ? 2 : 1;
        Advice.prefetch(mapped, position(block), (long) windows * window.length);
      }
      if (byCalls) {
        file.read(position(windowBlock), window, 0, (int) (windowEnd - windowBlock) * BYTES);
      } else {
        MemorySegment.copy(mapped, ValueLayout.JAVA_BYTE, position(block), window, 0, BYTES);
      }
    }
  }

  /** Writes a section from start to end. Words that are never set are zero. */
  static final class Writer {
    /** The words of the blocks that are not written yet. */
    final long[] words;

    private final Output file;
    private final long salt;
    private final long first;
    private final byte[] buffer;
    private final CRC32C crc = new CRC32C();
    private long writtenWords;

    Writer(Output file, long salt, long first, long expectedBlocks, int buffered) {
      this.file = file;
      this.salt = salt;
      this.first = first;
      int blocks = Math.clamp(expectedBlocks, 1, buffered);
      words = new long[blocks * WORDS];
      buffer = new byte[blocks * BYTES];
    }

    /** Where a word of the section is in {@link #words}. No earlier block may be set after it. */
    int reach(long word) {
      while (word - writtenWords >= words.length) {
        drain(words.length / WORDS);
      }
      return (int) (word - writtenWords);
    }

    void finish(long blocks) {
      while (writtenWords < blocks * WORDS) {
        drain((int) (Math.min(words.length, blocks * WORDS - writtenWords) / WORDS));
      }
    }

    private void drain(int blocks) {
      long number = first + writtenWords / WORDS;
      for (int block = 0; block < blocks; block++) {
        int at = block * BYTES;
        for (int word = 0; word < WORDS; word++) {
          LONGS.set(buffer, at + word * Long.BYTES, words[block * WORDS + word]);
        }
        LONGS.set(buffer, at + SEAL_AT, seal(crc, buffer, at, salt, number + block));
      }
      file.write(number * BYTES, ByteBuffer.wrap(buffer, 0, blocks * BYTES));
      writtenWords += (long) blocks * WORDS;
      Arrays.fill(words, 0);
    }
  }
}
