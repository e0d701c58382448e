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
 * @param rewoundAt the index of the entry that set the sequence back to 0 for a restore, or 0. No
 *     key index from before it may be used, since it has passed numbers that other rows now have.
 */
public record Barriers(long fence, long shownAt, long outvotedAt, long rewoundAt) {
  static final Barriers NONE = new Barriers(0, 0, 0, 0);
}
