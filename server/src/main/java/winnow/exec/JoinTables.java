package winnow.exec;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.IdentityHashMap;
import org.jspecify.annotations.Nullable;
import winnow.plan.Plan;

/**
 * The tables of joins with broadcast rows, kept between runs of one plan. A run borrows one, since
 * a table is for one thread at a time.
 */
final class JoinTables {
  private static final int MAX_ROWS = 1 << 17;
  private static final long MAX_BYTES = 4 << 20;

  private final IdentityHashMap<Plan.Join, Deque<JoinTable>> idle = new IdentityHashMap<>();

  synchronized @Nullable JoinTable borrow(Plan.Join join) {
    Deque<JoinTable> tables = idle.get(join);
    return tables == null ? null : tables.poll();
  }

  synchronized void giveBack(Plan.Join join, JoinTable table) {
    if (join.right() instanceof Plan.Input input
        && input.id() >= 0
        && table.rows().rows() <= MAX_ROWS
        && table.rows().sizeBytes() <= MAX_BYTES) {
      idle.computeIfAbsent(join, _ -> new ArrayDeque<>()).push(table);
    }
  }
}
