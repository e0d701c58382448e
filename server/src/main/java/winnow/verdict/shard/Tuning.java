package winnow.verdict.shard;

import winnow.base.host.HeapShare;
import winnow.base.host.Host;
import winnow.base.host.Setting;
import winnow.base.host.Settings;

/** The settings of judging, which docs/judging.md describes. */
record Tuning(
    long indexBytes,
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

  Tuning {
    if (fingerprintBits < MIN_FINGERPRINT_BITS || fingerprintBits > Long.SIZE) {
      throw new IllegalArgumentException("index.fingerprintBits must be from 8 to 64");
    }
    if (indexBytes <= 0 || inboxBytes <= 0 || overdueMillis <= 0 || threads <= 0) {
      throw new IllegalArgumentException(
          "index.memoryBytes, judge.inboxBytes, judge.overdueMillis and judge.threads must be"
              + " positive");
    }
  }

  static Tuning of(Host host) {
    Settings settings = host.settings();
    return new Tuning(
        settings.getLong(Setting.INDEX_MEMORY_BYTES, HeapShare.KEY_INDEX.of(host)),
        settings.getInt(Setting.INDEX_FINGERPRINT_BITS),
        settings.getLong(Setting.INDEX_CHECKPOINT_MILLIS),
        settings.getLong(Setting.INDEX_SCRUB_MILLIS),
        settings.getLong(Setting.JUDGE_INBOX_BYTES, HeapShare.KEY_INBOX.of(host)),
        settings.getLong(Setting.JUDGE_OVERDUE_MILLIS),
        settings.getLong(Setting.JUDGE_REPLACE_AFTER_MILLIS),
        settings.getLong(Setting.JUDGE_SPLIT_BYTES),
        settings.getInt(Setting.JUDGE_THREADS, Math.min(MAX_THREADS, host.cores())));
  }

  /** How many bytes of keys a copy that is catching up asks for at once. */
  long stretchBytes() {
    return Math.clamp(inboxBytes / 16, 4 << 10, 2 << 20);
  }
}
