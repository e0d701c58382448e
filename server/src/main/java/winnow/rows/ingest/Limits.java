package winnow.rows.ingest;

import winnow.base.host.DiskRoom;
import winnow.base.host.Setting;
import winnow.base.host.Settings;

/**
 * The writer's settings.
 *
 * @param rounds bounds the sequence numbers that the ledger keeps for one extent
 * @param smallAgeMillis the age at which an extent closes that has too few rows for a good segment
 * @param idleMillis the first wait of {@link IdleClosing}
 * @param lingerMillis in a large cluster, the least time between small appends, while earlier ones
 *     are unnumbered
 * @param slowMillis how long one holder may lag another
 * @param timeoutMillis how long a table may go without an acknowledgement, by the rules of {@link
 *     Deadlines}
 */
record Limits(
    int rows,
    long bytes,
    int rounds,
    long ageMillis,
    long smallAgeMillis,
    long idleMillis,
    long lingerMillis,
    long slowMillis,
    long timeoutMillis) {
  private static final int MAX_ROWS = 1 << 26;

  static final int SMALL_ROWS = 1 << 16;

  /** For all unfrozen extents together. Each round takes about 4 bytes of every node's state. */
  private static final int MAX_ROUNDS_IN_ALL = 4 << 20;

  private static final int LEAST_SHARE_ROUNDS = 64;

  long ageMillisAt(int extentRows) {
    return extentRows < SMALL_ROWS ? smallAgeMillis : ageMillis;
  }

  int roundsAmong(int unfrozenExtents) {
    return Math.min(
        rounds, Math.max(LEAST_SHARE_ROUNDS, MAX_ROUNDS_IN_ALL / Math.max(1, unfrozenExtents)));
  }

  static Limits of(Settings settings, DiskRoom room) {
    return new Limits(
        Math.clamp(settings.getLong(Setting.EXTENT_ROWS), 1, MAX_ROWS),
        settings.getLong(Setting.EXTENT_BYTES, room.mostLogBytes()),
        settings.getInt(Setting.EXTENT_ROUNDS),
        settings.getLong(Setting.EXTENT_AGE_MILLIS),
        settings.getLong(Setting.EXTENT_AGE_MILLIS, 7 * 24 * 3_600_000),
        settings.getLong(Setting.EXTENT_IDLE_MILLIS),
        settings.getLong(Setting.INGEST_LINGER_MILLIS),
        settings.getLong(Setting.INGEST_SLOW_MILLIS),
        settings.getLong(Setting.INGEST_TIMEOUT_MILLIS));
  }
}
