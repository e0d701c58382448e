package winnow.cluster.raft.log;

/** A log's last entry. Raft holds the greater one to be the more recent. */
public record LogEnd(long term, long index) implements Comparable<LogEnd> {
  public static final LogEnd EMPTY = new LogEnd(0, -1);

  @Override
  public int compareTo(LogEnd other) {
    return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
  }

  public boolean reaches(LogEnd other) {
    return compareTo(other) >= 0;
  }
}
