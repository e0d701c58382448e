package winnow.verdict.index;

/** The places {@code [from, to)} of the hash space. */
public record HashRange(long from, long to) implements Comparable<HashRange> {
  public long width() {
    return to - from;
  }

  public boolean contains(long place) {
    return from <= place && place < to;
  }

  public boolean contains(HashRange other) {
    return from <= other.from && other.to <= to;
  }

  @Override
  public int compareTo(HashRange other) {
    return from != other.from ? Long.compare(from, other.from) : Long.compare(to, other.to);
  }

  @Override
  public String toString() {
    return "%08x-%08x".formatted(from, to - 1);
  }
}
