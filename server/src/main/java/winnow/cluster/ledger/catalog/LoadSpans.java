package winnow.cluster.ledger.catalog;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The stretches of the sequence in which a large transaction had only some of its rows in a table,
 * oldest first. No floor may lie inside one.
 */
public record LoadSpans(List<Span> spans) {
  private static final long OPEN = Long.MAX_VALUE;
  private static final int MOST_SPANS = 1024;

  /** Transactions that overlap share one. */
  public record Span(long firstSeq, long endSeq) {}

  /** The number itself, or the start of the span that it lies inside. */
  public long outside(long seq) {
    return spans.stream()
        .filter(span -> span.firstSeq < seq && seq < span.endSeq)
        .mapToLong(Span::firstSeq)
        .findFirst()
        .orElse(seq);
  }

  /** Whether the number lies inside a span that has not ended. */
  public boolean isOpenAt(long seq) {
    return isOpen() && spans.getLast().firstSeq < seq;
  }

  private boolean isOpen() {
    return !spans.isEmpty() && spans.getLast().endSeq == OPEN;
  }

  /** With a transaction that begins here, and without the spans that the floor has passed. */
  public LoadSpans begunAt(long seq, long floor) {
    if (isOpen()) {
      return this;
    }
    List<Span> kept = new ArrayList<>(spans);
    kept.removeIf(span -> span.endSeq <= floor);
    if (kept.size() >= MOST_SPANS) {
      joinNearest(kept);
    }
    kept.add(new Span(seq, OPEN));
    return new LoadSpans(List.copyOf(kept));
  }

  /** Once no transaction has rows left for the table. */
  public LoadSpans endedAt(long seq) {
    return new LoadSpans(
        spans.stream().map(span -> new Span(span.firstSeq, Math.min(span.endSeq, seq))).toList());
  }

  /** That only keeps some rows longer. */
  private static void joinNearest(List<Span> all) {
    int at =
        IntStream.range(1, all.size())
            .boxed()
            .min(Comparator.comparingLong(i -> all.get(i).endSeq - all.get(i - 1).firstSeq))
            .orElseThrow();
    Span later = all.remove(at);
    all.set(at - 1, new Span(all.get(at - 1).firstSeq, later.endSeq));
  }
}
