package winnow.query.exchange;

import java.util.List;
import java.util.stream.LongStream;

/** The buckets {@code [from, to)}, which one thread works on as if they were one. */
record Span(int from, int to) {
  /** Divides it into so many, or into single buckets. */
  List<Span> split(int most) {
    long count = Math.min(most, to - from);
    return LongStream.range(0, count)
        .mapToObj(
            i ->
                new Span(
                    from + (int) (i * (to - from) / count),
                    from + (int) ((i + 1) * (to - from) / count)))
        .toList();
  }
}
