package winnow.query.coordination;

import java.util.List;
import java.util.stream.Stream;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.query.exec.Execution;
import winnow.query.exec.memory.Reservation;
import winnow.query.exec.vector.Streams;
import winnow.query.read.Fragment;

/** Known partial aggregates, and the pages of later rows for as long as all might be cached. */
final class MergedPages {
  private final Execution execution;
  private final Fragment fragment;
  private final Batches pages;
  private final boolean unchanged;
  private List<Batch> states;
  private Reservation memory;
  private Pulled added;

  MergedPages(Execution execution, Fragment fragment, List<Batch> known, Batches pages) {
    this.execution = execution;
    this.fragment = fragment;
    this.pages = pages;
    states = known;
    memory = execution.scratch().reserve();
    added = new Pulled(pages, Long.MAX_VALUE, ResultCache.MAX_BYTES);
    unchanged = added.isWhole() && added.rows() == 0;
  }

  /** The pages of many relays repeat the same groups, and may be small once they are merged. */
  void pullWhileSmall() {
    while (!added.isWhole() && added.rows() > 0) {
      if (merge().stream().mapToLong(Batch::sizeBytes).sum() > ResultCache.MAX_BYTES / 4) {
        return;
      }
      added = new Pulled(pages, Long.MAX_VALUE, ResultCache.MAX_BYTES);
    }
  }

  /** Whether all pages have been pulled. */
  boolean isWhole() {
    return added.isWhole();
  }

  /** Whether the pages add nothing to what was known. */
  boolean isUnchanged() {
    return unchanged;
  }

  /** Merges all that has been pulled. Only the latest merge stays reserved. */
  List<Batch> merge() {
    List<Batch> all = Stream.concat(states.stream(), added.batches().stream()).toList();
    Reservation earlier = memory;
    memory = execution.scratch().reserve();
    states = fragment.merge(execution, all, memory);
    earlier.close();
    var _ = added.takeStart();
    return states;
  }

  /** Everything once, whether it is merged or not. */
  Batches stream() {
    return Streams.concat(2, part -> part == 0 ? Batches.of(states) : added);
  }
}
