package winnow.cluster.raft.log;

/** What a node has of the Raft log, and how far that can be trusted to be all it ever had. */
public record LogStatus(long term, LogEnd end, Voters voters, Trust trust) {
  public enum Trust {
    /** It has no log, or has cut damage out of it. */
    INCOMPLETE,
    /** Its files are whole, but might be an older copy. */
    UNCHECKED,
    /** It has reached its floor since its process started. */
    CURRENT
  }

  public static final LogStatus EMPTY =
      new LogStatus(0, LogEnd.EMPTY, Voters.NONE, Trust.INCOMPLETE);

  /** A log's first entry names the voters. */
  public boolean hasLog() {
    return !voters.all().isEmpty();
  }

  public LogStatus trusted(Trust changed) {
    return new LogStatus(term, end, voters, changed);
  }
}
