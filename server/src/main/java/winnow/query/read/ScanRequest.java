package winnow.query.read;

import java.util.List;
import winnow.base.host.Request;
import winnow.query.schedule.WorkKind;

/**
 * Asks a holder to run a fragment over as much of some pieces as fits one page and one turn. The
 * holder keeps no more than {@link KeptJoins} afterwards: the coordinator asks again for the rest
 * when it wants more.
 *
 * @param read names the read, for a {@link Cancel}
 * @param ledgerIndex an entry at which the watermark was reached, which the holder applies first
 * @param firstSeq rows numbered below it are not wanted
 * @param floor nor are those below this, which have expired
 * @param wideBytes a larger page of very wide rows is withheld
 * @param turn how many pages this read has had from the holder
 */
record ScanRequest(
    long read,
    long ledgerIndex,
    long firstSeq,
    long floor,
    long watermark,
    Fragment fragment,
    List<ReadPiece> pieces,
    int pageBytes,
    long wideBytes,
    int turn)
    implements Request<Page> {
  private static final int LOOKUP_ROWS = 16;
  private static final int TAIL_ROWS = 16 << 20;
  private static final int SHORT_TAIL_ROWS = 2 << 20;

  /** The same, for a page of at most about so many bytes. */
  ScanRequest within(long bytes) {
    return new ScanRequest(
        read,
        ledgerIndex,
        firstSeq,
        floor,
        watermark,
        fragment,
        pieces,
        (int) Math.min(pageBytes, bytes),
        wideBytes,
        turn);
  }

  ScanRequest of(List<ReadPiece> others) {
    return new ScanRequest(
        read,
        ledgerIndex,
        firstSeq,
        floor,
        watermark,
        fragment,
        others,
        pageBytes,
        wideBytes,
        turn);
  }

  long rows() {
    return pieces.stream().mapToLong(ReadPiece::rows).sum();
  }

  /** Whether a job that follows the table asks for it, and not the cache or a projection. */
  boolean follows() {
    return firstSeq >= 0 && !fragment.isTakenWhole() && Pushdown.of(fragment.scan()).follows();
  }

  /** The kind of work that it is for a holder. */
  WorkKind kind() {
    WorkKind sized = fragment.kind().over(rows());
    return follows() ? sized.asFollower() : sized;
  }

  /** So few rows that the request need not queue with scans. */
  boolean isLookup() {
    return pieces.size() <= LOOKUP_ROWS && rows() <= LOOKUP_ROWS;
  }

  /** Whether it reads only what is new since an earlier read, and not much of that. */
  boolean isTail() {
    return firstSeq >= 0 && rows() <= TAIL_ROWS;
  }

  /** Whether it is a tail so short that a healthy holder answers at once. */
  boolean isShortTail() {
    return isTail() && rows() <= SHORT_TAIL_ROWS;
  }

  @Override
  public Lane lane() {
    return Lane.BULK;
  }
}
