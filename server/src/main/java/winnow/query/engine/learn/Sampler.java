package winnow.query.engine.learn;

import org.jspecify.annotations.Nullable;
import winnow.query.engine.kept.KeptAggregate;

/** Looks at a table for the learner. */
public interface Sampler {
  /** How many rows it has now. It does not block. */
  long rowsOf(long table);

  /**
   * Reads a sample, and blocks meanwhile. It throws what the candidate's expressions raise.
   *
   * @param example an aggregate that the candidate is meant to answer; null if it is declared
   * @return null if a scan answers that cheaply, or the candidate would not answer it
   */
  @Nullable Estimate estimate(Candidate candidate, @Nullable KeptAggregate example);
}
