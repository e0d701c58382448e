package winnow.cluster.ledger;

/**
 * What writes and reads must have reached, because of changes to the catalog.
 *
 * @param fence the index of the last acknowledged change that can forbid a write. Rows that were
 *     checked against an older catalog are not numbered.
 * @param shownAt where the rows end of the last transaction that had both rows and changes. Its
 *     changes are in the catalog as soon as the rows are numbered, so a read waits for this
 *     watermark.
 * @param outvotedAt the index of the last {@link OrderCommand.DoubtSupersessions}. Whatever is kept
 *     of the latest rows has it in its key.
 */
public record Barriers(long fence, long shownAt, long outvotedAt) {
  static final Barriers NONE = new Barriers(0, 0, 0);
}
