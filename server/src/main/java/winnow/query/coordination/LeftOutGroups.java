package winnow.query.coordination;

import java.util.List;
import winnow.base.row.Batch;
import winnow.query.read.Sketch;

/**
 * What a search for top groups knows of those that it did not make. None of them had a sum above
 * the bound, and none has grown since by more than its counters have.
 *
 * @param wanted marks the counters of the groups that were made
 * @param searchedRows how many rows the search had
 * @param growth the counters of the rows that came after it, if any did
 */
record LeftOutGroups(Sketch wanted, double bound, long searchedRows, List<Batch> growth) {
  long sizeBytes() {
    return wanted.size() / Byte.SIZE + growth.stream().mapToLong(Batch::sizeBytes).sum();
  }
}
