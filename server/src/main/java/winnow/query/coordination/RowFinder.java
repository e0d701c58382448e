package winnow.query.coordination;

import org.jspecify.annotations.Nullable;
import winnow.query.read.Fragment;
import winnow.query.read.ReadPlan;

/** Narrows a scan by its table's indexes. */
public interface RowFinder {
  /** The plan has every row that the fragment needs, and perhaps others. */
  record Found(String index, ReadPlan plan) {}

  /** Null if no index serves, or none can be read just now. */
  @Nullable Found find(QueryAttempt query, Fragment fragment);
}
