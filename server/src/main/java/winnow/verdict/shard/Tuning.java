package winnow.verdict.shard;

import winnow.base.host.HeapShare;
import winnow.base.host.Host;
import winnow.base.host.Setting;
import winnow.base.host.Settings;
import winnow.verdict.index.Budget;

/** The settings of judging, which docs/internals/judging.md describes. */
record Tuning(
    Budget indexMemory,
    int fingerprintBits,
    long checkpointMillis,
    long scrubMillis,
    long inboxBytes,
    long overdueMillis,
    long replaceAfterMillis,
    long splitBytes,
    int threads) {
  private static final int MIN_FINGERPRINT_BITS = 8;
  private static final int MAX_THREADS = 8;

  /** Beside a smaller heap, the JVM itself needs all that {@code --memory} leaves. */
  private static final long HEAP_WITHOUT_RESERVE = 512 << 20;

  /** Of the heap. {@code NodeJvm} leaves 26, and the collector's tables take up to 8. */
  private static final int MAX_RESERVE_PERCENT = 18;

  Tuning {
    if (fingerprintBits < MIN_FINGERPRINT_BITS || fingerprintBits > Long.SIZE) {
      throw new IllegalArgumentException("index.fingerprintBits must be from 8 to 64");
    }
    if (indexMemory.bytes() <= 0 || inboxBytes <= 0 || overdueMillis <= 0 || threads <= 0) {
      throw new IllegalArgumentException(
          "index.memoryBytes, judge.inboxBytes, judge.overdueMillis and judge.threads must be"
              + " positive");
    }
  }

  static Tuning of(Host host) {
    Settings settings = host.settings();
    return new Tuning(
        indexMemory(settings, host.memoryBytes()),
        settings.getInt(Setting.INDEX_FINGERPRINT_BITS),
        settings.getLong(Setting.INDEX_CHECKPOINT_MILLIS),
        settings.getLong(Setting.INDEX_SCRUB_MILLIS),
        settings.getLong(Setting.JUDGE_INBOX_BYTES, HeapShare.KEY_INBOX.of(host)),
        settings.getLong(Setting.JUDGE_OVERDUE_MILLIS),
        settings.getLong(Setting.JUDGE_REPLACE_AFTER_MILLIS),
        settings.getLong(Setting.JUDGE_SPLIT_BYTES),
        settings.getInt(Setting.JUDGE_THREADS, Math.min(MAX_THREADS, host.cores())));
  }

  /**
   * What the filters take beyond their share of the heap lies outside it, as far as there is room.
   */
  static Budget indexMemory(Settings settings, long heapBytes) {
    long share = HeapShare.KEY_INDEX.of(heapBytes);
    long room =
        Math.clamp(
            (heapBytes - HEAP_WITHOUT_RESERVE) / 3, 0, heapBytes * MAX_RESERVE_PERCENT / 100);
    long total = settings.getLong(Setting.INDEX_MEMORY_BYTES, share + room);
    long reserve = Math.clamp(total - share, 0, room);
    return new Budget(total - reserve, reserve);
  }

  /** A copy that holds so many bytes of a round's keys judges those before it asks for more. */
  long judgingStepBytes() {
    return 2 * stretchBytes();
  }

  /** How many bytes of keys a copy that is catching up asks for at once. */
  long stretchBytes() {
    return Math.clamp(inboxBytes / 16, 4 << 10, 2 << 20);
  }
}
