package winnow.cluster.ledger.catalog;

/**
 * Which rows a release before 0.7.0 may have stored. Level 2 did not record where it began, so that
 * is inferred, without any clock, from evidence that fades: the log of changes. The entry that
 * raises the level to {@link #LEVEL} therefore keeps the result, and backups carry it.
 *
 * @param below rows with this number or a higher one are not old
 * @param logTells whether a table that the log shows made after that {@code FINALIZE} has none
 * @param finalizedMillis the time of the line that raised the level to 2, or 0 if the log has none
 * @param notedAt how far rows were numbered when this was kept
 */
public record OldRows(long below, boolean logTells, long finalizedMillis, long notedAt) {
  public static final int LEVEL = 3;
  public static final String FINALIZE = "ALTER CLUSTER FINALIZE UPGRADE";

  /** Of a new cluster, or one that was restored from a backup which has no such record. */
  public static OldRows allBelow(long watermark) {
    return new OldRows(watermark, false, 0, watermark);
  }
}
