package winnow.verdict.round;

import java.util.List;

/** The way to the sequencer on the ledger's leader. */
public interface Reports {
  /**
   * Passes a report on, from any thread. It is repeated, also to a new leader, until the ledger
   * shows its effect or it is void, so the caller submits it once.
   */
  void submit(Report report);

  /**
   * Tells of small writes, an extent's rows {@code [from, to)}, which are on their way to its
   * holders, and will be in a {@link Report.Durable} if all goes well. On the loop that submits
   * those.
   *
   * @param eager how many of their writes are {@link EagerWait eager}
   */
  default void appended(long extent, int from, int to, List<byte[]> blocks, int eager) {}

  /** Stops repeating the verdicts submitted so far for exactly this range. */
  void withdrawVerdicts(long hashFrom, long hashTo);
}
