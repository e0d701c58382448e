package winnow.verdict.round;

/** The way to the sequencer on the ledger's leader. */
public interface Reports {
  /**
   * Passes a report on, from any thread. It is repeated, also to a new leader, until the ledger
   * shows its effect or it is void, so the caller submits it once.
   */
  void submit(Report report);

  /** The same for a report that the caller itself sends for the first time. */
  void repeat(Report report);

  /** Stops repeating the verdicts submitted so far for exactly this range. */
  void withdrawVerdicts(long hashFrom, long hashTo);
}
