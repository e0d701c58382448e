package winnow.cluster.ledger.catalog;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;

/**
 * How far a table's rows have expired. A read shows the rows from the floor that held at its
 * watermark on.
 *
 * @param steps the floor's moves, oldest first. Those to below {@code freed} are forgotten.
 * @param freed only the keys of the rows below it need still be on disk
 * @param freedTimes spans at least the winners below {@code freed}; null if there are none
 */
public record ExpiryBound(
    List<Step> steps, Expired expired, long freed, @Nullable TimeSpan freedTimes) {
  public static final ExpiryBound NONE = new ExpiryBound(List.of(), new Expired(0, 0), 0, null);

  /** A read needs rows that have expired. PostgreSQL's name for it is "snapshot too old". */
  public static final SqlState EXPIRED = new SqlState("72000");

  /** Reads at the watermark {@code since} and later show no row below {@code seq}. */
  public record Step(long seq, long since) {}

  /** How many rows have ever lain below the newest floor, and how many of those lost. */
  public record Expired(long rows, long losers) {}

  /** The newest floor, or 0 if no row has expired. */
  public long seq() {
    return steps.isEmpty() ? 0 : steps.getLast().seq;
  }

  /** The first watermark at which the newest floor holds. */
  public long since() {
    return steps.isEmpty() ? 0 : steps.getLast().since;
  }

  /** Whether all the rows that this watermark showed are still there. */
  public boolean isWholeAt(long watermark) {
    return freed == 0 || watermark >= steps.getFirst().since;
  }

  /**
   * The floor that held at a watermark.
   *
   * @throws WinnowException {@link #EXPIRED} unless it {@link #isWholeAt} that
   */
  public long at(long watermark) {
    if (!isWholeAt(watermark)) {
      throw refusal(watermark);
    }
    for (int i = steps.size() - 1; i >= 0; i--) {
      if (steps.get(i).since <= watermark) {
        return steps.get(i).seq;
      }
    }
    return 0;
  }

  /** Below it a read at this watermark gets no row: it is hidden there, or has been freed since. */
  public long firstKeptAt(long watermark) {
    return isWholeAt(watermark) ? at(watermark) : freed;
  }

  /** Without the committed moves that came after a watermark, while that still shows their rows. */
  public ExpiryBound seenAt(long watermark) {
    List<Step> seen = new ArrayList<>(steps);
    seen.removeIf(
        step ->
            step.since > watermark && step.since != TableLifetime.UNNUMBERED && step.seq > freed);
    return new ExpiryBound(List.copyOf(seen), expired, freed, freedTimes);
  }

  /** For a read that needs rows below {@link #freed}. */
  public WinnowException refusal(long watermark) {
    return new WinnowException(
        EXPIRED,
        "rows that this read needs at watermark %d have expired since".formatted(watermark),
        "Read at watermark %d or later, or only the rows with _seq >= %d."
            .formatted(since(), seq()));
  }

  /** The move holds for no read until it is {@link #numbered}. */
  public ExpiryBound raisedTo(long seq, Expired below) {
    List<Step> more = new ArrayList<>(steps);
    more.removeIf(step -> step.since == TableLifetime.UNNUMBERED);
    more.add(new Step(seq, TableLifetime.UNNUMBERED));
    return new ExpiryBound(List.copyOf(more), below, freed, freedTimes);
  }

  ExpiryBound numbered(long endSeq) {
    return new ExpiryBound(
        steps.stream().map(step -> new Step(step.seq, Math.min(step.since, endSeq))).toList(),
        expired,
        freed,
        freedTimes);
  }

  public ExpiryBound with(Expired counted) {
    return new ExpiryBound(steps, counted, freed, freedTimes);
  }

  /** The number is that of one of its steps. */
  public ExpiryBound freedTo(long seq, @Nullable TimeSpan times) {
    return new ExpiryBound(
        steps.stream().filter(step -> step.seq >= seq).toList(), expired, seq, times);
  }
}
