package winnow.door.session.transaction;

import org.jspecify.annotations.Nullable;
import winnow.cluster.ledger.TableSources.Link;

/**
 * What one query's rows do to a link, whatever other connections have done to it meanwhile.
 *
 * @param read the link if the copy has nothing else of the source
 * @param wholeFrom from which number on the query gave all rows, or {@link #PART}
 */
record LinkChange(Link read, long wholeFrom) {
  /** It gave only some. The rest of its share may have come since. */
  static final long PART = Long.MAX_VALUE;

  /** To store before the rows or with them, so that no failure leaves a link that is too high. */
  Link lower(@Nullable Link link) {
    return link == null || (isPart() && read.watermark() < link.watermark()) ? read : link;
  }

  /** To store after the rows. */
  Link apply(@Nullable Link link) {
    Link lowered = lower(link);
    boolean catchesUp = !isPart() && !lowered.isInDoubt() && wholeFrom <= lowered.watermark();
    return catchesUp && read.watermark() > lowered.watermark() ? read : lowered;
  }

  private boolean isPart() {
    return wholeFrom == PART || read.isInDoubt();
  }
}
