package winnow.query.projection.learn;

import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.query.projection.KeptAggregate;

/** Looks at a table for the learner. */
public interface Sampler {
  /** How many rows it has now. It does not block. */
  long rowsOf(long table);

  /**
   * Reads a sample, and blocks meanwhile. It throws what the candidate's expressions raise.
   *
   * @param examples aggregates that the candidate is meant to answer, from the latest on; none if
   *     it is declared
   * @return null if a scan answers each of them cheaply, or the candidate would not answer the
   *     latest
   */
  @Nullable Estimate estimate(Candidate candidate, List<KeptAggregate> examples);
}
