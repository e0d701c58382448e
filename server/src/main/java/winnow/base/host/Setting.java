package winnow.base.host;

import java.util.OptionalLong;

/**
 * Every name that {@code --set} takes, with its default. One without a default here follows the
 * machine or the cluster's size, and its reader works that out. The docs say what each means.
 */
public enum Setting {
  BALANCE_BYTES_PER_SECOND("balance.bytesPerSecond", 32 << 20),
  BALANCE_LEAST_ROWS("balance.leastRows", 8 << 20),
  CLIENT_LOGIN_MILLIS("client.login_millis", 20_000),
  CLIENT_MAX_CONNECTIONS("client.max_connections"),
  CLIENT_MEMORY("client.memory"),
  CLIENT_STALL_MILLIS("client.stall_millis", 600_000),
  CLIENT_UNREAD_BYTES("client.unread_bytes"),
  EXCHANGE_MIN_ROWS("exchange.minRows", 1 << 18),
  EXCHANGE_THREADS("exchange.threads"),
  EXEC_KEEP_FREE_DISK_BYTES("exec.keepFreeDiskBytes", 2L << 30),
  EXEC_MEMORY_BYTES("exec.memoryBytes"),
  EXEC_SPILL_BYTES("exec.spillBytes"),
  EXPIRY_GRACE_MILLIS("expiry.graceMillis", 20_000),
  EXPIRY_HOLD_MILLIS("expiry.holdMillis", 86_400_000),
  EXPIRY_TIMES_MILLIS("expiry.timesMillis", 90 * 86_400_000L),
  EXTENT_AGE_MILLIS("extent.ageMillis", 3_600_000),
  EXTENT_BYTES("extent.bytes"),
  EXTENT_IDLE_MILLIS("extent.idleMillis", 2000),
  EXTENT_ROUNDS("extent.rounds", 32_768),
  EXTENT_ROWS("extent.rows", 1 << 20),
  FREEZE_OWN_BUILDS("freeze.ownBuilds", 0),
  INDEX_CHECKPOINT_MILLIS("index.checkpointMillis", 5000),
  INDEX_FINGERPRINT_BITS("index.fingerprintBits", Long.SIZE),
  INDEX_MEMORY_BYTES("index.memoryBytes"),
  INDEX_SCRUB_MILLIS("index.scrubMillis", 10_000),
  INGEST_LINGER_MILLIS("ingest.lingerMillis", 8),

  /**
   * With 1, feeds that await each small statement gain a tenth or two beside reports. It is off
   * because other programs that fill the cores can then stop the node for seconds. Turn it on where
   * the node has its cores to itself. See journal/eager-feeds.md.
   */
  INGEST_RIGHT_OF_WAY("ingest.rightOfWay", 0),

  INGEST_SLOW_MILLIS("ingest.slowMillis", 400),
  INGEST_TIMEOUT_MILLIS("ingest.timeoutMillis", 8_000),
  /**
   * The most copies of a key range, or 0 for as many as rows have. Three in place of five save two
   * fifths of the keys' traffic, processor time, memory and disk. It is off because a range whose
   * three nodes are lost stops the watermark until it is rebuilt from raw rows, where five outlive
   * any four. Turn it on where that risk is worth the saving: journal/packed-keys.md.
   */
  JUDGE_COPIES("judge.copies", 0),
  JUDGE_DIRECT_NODES("judge.directNodes"),
  JUDGE_INBOX_BYTES("judge.inboxBytes"),
  JUDGE_OVERDUE_MILLIS("judge.overdueMillis", 150),
  JUDGE_REPLACE_AFTER_MILLIS("judge.replaceAfterMillis", 30_000),
  JUDGE_SPLIT_BYTES("judge.splitBytes", 32L << 30),
  JUDGE_THREADS("judge.threads"),
  LEARN_CPU_PERCENT("learn.cpuPercent", 10),
  LEARN_DISK_PERCENT("learn.diskPercent", 25),
  LEARN_IDLE_MILLIS("learn.idleMillis", 4 * 86_400_000),
  LEARN_LEAST_ROWS("learn.leastRows", 500_000),
  LEDGER_ACCEPT_DAMAGE("ledger.accept_damage", 0),
  LEDGER_ELECTION_MS("ledger.election_ms", 500),
  LEDGER_LAG_MS("ledger.lag_ms", 20),
  LEDGER_SNAPSHOT_ENTRIES("ledger.snapshot_entries", 2_000),
  LEDGER_VOTER_AWAY_MS("ledger.voter_away_ms", 10_000),
  ORDER_BACKLOG_KEYS("order.backlogKeys", 50_000),
  ORDER_CUT_MILLIS("order.cutMillis"),
  ORDER_PACE_MILLIS("order.paceMillis"),
  ORDER_PREVIEW_ROWS("order.previewRows", 65_536),
  ORDER_WINDOW_ROWS("order.windowRows", 200_000),
  PROJECTION_RUN_ROWS("projection.runRows", 4 << 20),
  QUERY_CACHE_BYTES("query.cacheBytes"),
  QUERY_FEW_GROUPS("query.fewGroups", 1 << 19),
  READ_DIRECT_NODES("read.directNodes", 24),
  READ_SMALL_ROWS("read.smallRows", 1 << 17),
  READ_THREADS("read.threads"),
  REPAIR_BYTES_PER_SECOND("repair.bytesPerSecond", 128 << 20),
  REPAIR_DOWN_MILLIS("repair.downMillis", 60_000),
  SCRUB_BYTES_PER_SECOND("scrub.bytesPerSecond", 32 << 20),
  SCRUB_PAUSE_MILLIS("scrub.pauseMillis", 20_000),
  STOP_GRACE_MILLIS("stop.graceMillis", 20_000),
  STORAGE_CACHE_BYTES("storage.cacheBytes", 1 << 30),
  STORAGE_CHECKPOINT_MILLIS("storage.checkpointMillis", 60_000),
  STORAGE_SCRUB_BYTES("storage.scrubBytes", 16 << 20),
  STORE_OPEN_SEGMENTS("store.openSegments", 2_048),
  STORE_RESERVE_BYTES("store.reserveBytes"),
  STORE_VOLUME_SEGMENTS("store.volumeSegments", 1_024);

  private final String key;
  private final long usual;

  Setting(String key) {
    this(key, -1);
  }

  Setting(String key, long usual) {
    this.key = key;
    this.usual = usual;
  }

  public String key() {
    return key;
  }

  OptionalLong usual() {
    return usual < 0 ? OptionalLong.empty() : OptionalLong.of(usual);
  }
}
