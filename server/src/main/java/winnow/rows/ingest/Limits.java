package winnow.rows.ingest;

import winnow.base.host.Settings;

/**
 * The writer's settings.
 *
 * @param rounds bounds the sequence numbers that the ledger keeps for one extent
 * @param lingerMillis the least time between small appends, while earlier ones are under way
 * @param slowMillis how long one holder may lag another
 * @param timeoutMillis how long a table may go without an acknowledgement, by the rules of {@link
 *     Deadlines}
 */
record Limits(
    int rows,
    long bytes,
    int rounds,
    long ageMillis,
    long lingerMillis,
    long slowMillis,
    long timeoutMillis) {
  private static final int MAX_ROWS = 1 << 26;

  static Limits of(Settings settings) {
    return new Limits(
        Math.clamp(settings.getLong("extent.rows", 1 << 20), 1, MAX_ROWS),
        settings.getLong("extent.bytes", 256 << 20),
        settings.getInt("extent.rounds", 32_768),
        settings.getLong("extent.ageMillis", 3_600_000),
        settings.getLong("ingest.lingerMillis", 8),
        settings.getLong("ingest.slowMillis", 400),
        settings.getLong("ingest.timeoutMillis", 8_000));
  }
}
