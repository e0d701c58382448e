package winnow.query.projection;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.Effort;
import winnow.query.exec.Execution;
import winnow.query.exec.memory.Footprint;
import winnow.query.exec.memory.QueryTask;
import winnow.query.exec.vector.Streams;
import winnow.query.exec.vector.Vectors;
import winnow.query.plan.Plan;

/**
 * Runs one reader's plan on pages of merged groups. A plan can make rows of any width, so they are
 * counted as they come, and an answer ends where it is full. Safe from any thread.
 */
final class PageRows {
  private static final int NARROWING = 4;

  private record Counted(List<Batch> rows, long bytes) {}

  private final Plan plan;

  /** How many groups are likely to fit one answer. */
  private volatile int fitting = Integer.MAX_VALUE;

  PageRows(Plan plan) {
    this.plan = plan;
  }

  /** Adds what the plan makes of the groups, and gives the room that is left, or -1 if none is. */
  long addIfWithin(long roomBytes, Batch groups, Execution execution, List<Batch> into) {
    Counted made = within(roomBytes, groups, execution);
    if (made == null) {
      return -1;
    }
    into.addAll(made.rows);
    return roomBytes - made.bytes;
  }

  /**
   * The rows of as many of the groups as fit {@link GroupMessages#PAGE_BYTES}. Those of one
   * position cannot be divided, and may take all of the asker's room.
   */
  GroupMessages.Fetched first(Batch groups, long roomBytes, Execution execution) {
    long[] positions = Vectors.longs(groups.column(0));
    int all = groups.rows();
    int least = all == 0 ? 0 : GroupPositions.countBelow(positions, all, positions[0] + 1);
    for (int tried = fitting; ; ) {
      int count =
          tried >= all
              ? all
              : Math.max(least, GroupPositions.countBelow(positions, all, positions[tried]));
      long mostBytes = count == least ? Long.MAX_VALUE : GroupMessages.PAGE_BYTES;
      Counted made = within(mostBytes, groups.slice(0, count), execution);
      if (made == null) {
        tried = count / NARROWING;
      } else if (made.bytes > roomBytes) {
        fitting = 0;
        return new GroupMessages.Fetched(List.of(), 0, made.bytes);
      } else if (count == all) {
        return new GroupMessages.Fetched(made.rows, 0, 0);
      } else {
        long likely = GroupMessages.PAGE_BYTES / 4 * 3 * count / Math.max(1, made.bytes);
        fitting = Math.clamp(likely, 0, Integer.MAX_VALUE);
        return new GroupMessages.Fetched(made.rows, positions[count], 0);
      }
    }
  }

  /** Null as soon as they take more than these bytes. */
  private @Nullable Counted within(long mostBytes, Batch groups, Execution execution) {
    Footprint footprint = QueryTask.footprint();
    Counted counted =
        footprint.holding(
            () -> {
              footprint.add(Vectors.heapBytes(groups));
              List<Batch> made = new ArrayList<>();
              long bytes = 0;
              try (Batches rows = execution.run(plan, _ -> Streams.of(groups))) {
                for (Batch batch; bytes <= mostBytes && (batch = rows.next()) != null; ) {
                  Effort.check();
                  if (batch.rows() > 0) {
                    long more = Vectors.heapBytes(batch);
                    footprint.add(more);
                    bytes += more;
                    made.add(batch);
                  }
                }
              }
              return new Counted(made, bytes);
            });
    return counted.bytes <= mostBytes ? counted : null;
  }
}
