package winnow.query.exec;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import winnow.base.row.Batches;
import winnow.base.row.Type;
import winnow.query.exec.function.Compiler;
import winnow.query.exec.memory.Reservation;
import winnow.query.exec.memory.Scratch;
import winnow.query.exec.vector.KeyTable;
import winnow.query.exec.vector.Streams;
import winnow.query.plan.AggregateCall;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;

/**
 * The tables of an execution's aggregates and joins. One that runs once for each bucket gets the
 * last one's table, which has the right size and lies in the cache. Safe from any thread.
 */
final class GroupTables {
  private static final long MAX_SPARE_BYTES = 8 << 20;

  private record Spare(KeyTable table, Reservation memory) {}

  private final Scratch scratch;
  private final IdentityHashMap<Plan, Deque<Spare>> spares = new IdentityHashMap<>();

  GroupTables(Scratch scratch) {
    this.scratch = scratch;
  }

  /** Runs an aggregate, for a reader that needs no more of some keys than their NULLs. */
  Batches run(Plan.Aggregate plan, BitSet unreadKeys, Compiler compiler, Batches input) {
    List<Type> types = Expr.types(plan.keys());
    if (types.isEmpty() || !JoinTables.readsPart(plan)) {
      return new HashAggregation(plan, KeyTable.ofMany(types), compiler, scratch, 0).consume(input);
    }
    HashAggregation groups = new HashAggregation(plan, take(plan, types), compiler, scratch, 0);
    groups.leaveUnread(unreadKeys);
    return Streams.closing(groups.consume(input), () -> keep(plan, groups.table()));
  }

  /** The columns of its input that an aggregate at most counts. */
  static BitSet unreadBy(Plan.Aggregate reader) {
    BitSet unread = new BitSet();
    if (!reader.phase().takesStates()) {
      unread.set(0, reader.input().types().size());
      List<AggregateCall> others =
          reader.calls().stream().filter(call -> !countsColumn(call)).toList();
      new Plan.Aggregate(reader.input(), reader.keys(), others, reader.phase())
          .exprs()
          .forEach(expr -> unread.andNot(expr.columns()));
    }
    return unread;
  }

  private static boolean countsColumn(AggregateCall call) {
    return call.function().equals("count")
        && call.filter().equals(Expr.Literal.TRUE)
        && call.arguments().stream().allMatch(Expr.Ref.class::isInstance);
  }

  /** An empty table for one bucket of an operator. */
  synchronized KeyTable take(Plan plan, List<Type> types) {
    Spare spare = sparesOf(plan).poll();
    if (spare == null) {
      return KeyTable.inline(types);
    }
    spare.memory.close();
    return spare.table;
  }

  /** Takes a table back, for the next bucket. */
  void keep(Plan plan, KeyTable table) {
    long bytes = table.indexBytes() + table.valueBytes();
    Reservation memory = scratch.reserve();
    if (bytes > MAX_SPARE_BYTES || !memory.tryResizeIfPlenty(bytes)) {
      memory.close();
      return;
    }
    table.clear();
    synchronized (this) {
      sparesOf(plan).push(new Spare(table, memory));
    }
  }

  private Deque<Spare> sparesOf(Plan plan) {
    return spares.computeIfAbsent(plan, _ -> new ArrayDeque<>());
  }

  /** Frees the tables that are not in use. */
  synchronized void dropSpares() {
    spares.values().forEach(idle -> idle.forEach(spare -> spare.memory.close()));
    spares.clear();
  }
}
