package winnow.query.exec;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.Set;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import winnow.query.exec.memory.Scratch;
import winnow.query.plan.Plan;

/**
 * The tables of joins with broadcast rows. Each is built once for all runs of its plan, on however
 * many threads. A run borrows a view of it, which keeps what that thread has learnt of
 * dictionaries.
 */
final class JoinTables {
  private record Built(JoinTable table, Deque<JoinTable> idle) {}

  private final ReentrantLock building = new ReentrantLock();
  private final Scratch scratch;

  /** By the joins' right sides, which stay the same objects in plans that are made of theirs. */
  private final IdentityHashMap<Plan, Built> tables = new IdentityHashMap<>();

  /** The sides for whose tables there was no room when that was last tried. */
  private final Set<Plan> refused = Sets.newIdentityHashSet();

  private volatile boolean lacksRoom;

  JoinTables(Scratch scratch) {
    this.scratch = scratch;
  }

  /** Memory that lasts as long as the tables. */
  Scratch scratch() {
    return scratch;
  }

  /** A part of a table or a bucket has a negative id, so this is a join that will run again. */
  static boolean keeps(Plan.Join join) {
    return join.right() instanceof Plan.Input input && input.id() >= 0 && readsPart(join.left());
  }

  static boolean readsPart(Plan plan) {
    return plan instanceof Plan.Input input
        ? input.id() < 0
        : plan.children().stream().anyMatch(JoinTables::readsPart);
  }

  /** Null if the table has to be built, and {@code build} gives null. */
  @Nullable JoinTable borrow(Plan.Join join, Supplier<@Nullable JoinTable> build) {
    building.lock();
    try {
      Built built = tables.get(join.right());
      if (built == null) {
        JoinTable table = build.get();
        if (table == null) {
          refused.add(join.right());
          return null;
        }
        refused.remove(join.right());
        built = new Built(table, new ArrayDeque<>());
        tables.put(join.right(), built);
      }
      return built.idle.isEmpty() ? new JoinTable(built.table) : built.idle.pop();
    } finally {
      lacksRoom = !refused.isEmpty();
      building.unlock();
    }
  }

  boolean lacksRoom() {
    return lacksRoom;
  }

  void giveBack(Plan.Join join, JoinTable view) {
    building.lock();
    try {
      requireNonNull(tables.get(join.right())).idle.push(view);
    } finally {
      building.unlock();
    }
  }
}
