package winnow.cluster.raft;

/** A log's last entry. Raft holds the greater one to be the more recent. */
record LogEnd(long term, long index) implements Comparable<LogEnd> {
  static final LogEnd EMPTY = new LogEnd(0, -1);

  @Override
  public int compareTo(LogEnd other) {
    return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
  }

  boolean reaches(LogEnd other) {
    return compareTo(other) >= 0;
  }
}
