package winnow.query.projection;

import com.google.common.reflect.Reflection;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.lang.reflect.InvocationTargetException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Disk;
import winnow.base.host.DiskFile;
import winnow.base.host.DiskRoom;
import winnow.base.host.LocalDisk;
import winnow.base.host.Machine;
import winnow.base.host.MemoryPool;
import winnow.base.host.Settings;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.Column;
import winnow.base.row.ColumnBuilder;
import winnow.base.row.DictColumn;
import winnow.base.row.Kind;
import winnow.base.row.Type;
import winnow.cluster.ledger.Bookmark;
import winnow.query.exec.Execution;
import winnow.query.exec.Typing;
import winnow.query.exec.Workspace;
import winnow.query.exec.vector.Decimals;
import winnow.query.exec.vector.Streams;
import winnow.query.exec.vector.Vectors;
import winnow.query.plan.AggregateCall;
import winnow.query.plan.Bindings;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;

/** A stack of trades by day, account and symbol, beside a plain aggregate of the same rows. */
final class ModelledStack implements AutoCloseable {
  static final String NAME = "trades";
  private static final List<Type> TYPES = List.of(Type.DATE, Type.TEXT, Type.INT4, Type.INT8);

  record Trade(@Nullable Long day, @Nullable String account, long symbol, @Nullable Long amount) {}

  final KeptLayout layout;
  final MemoryPool memory;
  final RunFolder folder;
  final RunStack stack;
  final Execution execution;
  final GroupMerge merge;

  /** How often its files have been read. */
  long fileReads;

  private long freeBytes = Long.MAX_VALUE;

  private final Machine host;
  private final DiskRoom room = new DiskRoom(() -> this.freeBytes, 1 << 20);

  ModelledStack(Path dir, Plan.Mode mode, long memoryBytes) {
    List<Expr> columns = Expr.refs(TYPES);
    List<AggregateCall> calls =
        new ArrayList<>(
            List.of(Typing.aggregate("count"), Typing.aggregate("sum", columns.get(3))));
    if (mode == Plan.Mode.WINNERS) {
      calls.add(Typing.aggregate("min", columns.get(3)));
    }
    layout =
        new KeptLayout(
            1, new KeptAggregate(1, mode, List.of(), columns.subList(0, 3), calls), "UTC");
    LocalDisk disk = new LocalDisk(dir);
    host = new Machine(disk, null, Settings.DEFAULTS, new SimpleMeterRegistry(), _ -> {});
    execution = new Workspace(host).open(Bindings.NONE);
    memory = new MemoryPool(memoryBytes);
    folder = new RunFolder(counting(Disk.class, disk), memory, room);
    stack = new RunStack(folder, NAME, folder.recover(NAME, _ -> true));
    merge = new GroupMerge(layout, execution);
  }

  private <T> T counting(Class<T> type, T real) {
    return Reflection.newProxy(
        type,
        (_, method, arguments) -> {
          fileReads += method.getName().equals("read") ? 1 : 0;
          try {
            Object result = method.invoke(real, arguments);
            return result instanceof DiskFile file ? counting(DiskFile.class, file) : result;
          } catch (InvocationTargetException failure) {
            throw Objects.requireNonNull(failure.getCause());
          }
        });
  }

  void setDiskFull(boolean isFull) {
    freeBytes = isFull ? 0 : Long.MAX_VALUE;
    room.measure();
  }

  /** The stored keys and states of some trades, as an ordinary query computes them. */
  Batches groups(List<Trade> trades) {
    List<ColumnBuilder> columns =
        TYPES.stream().map(type -> new ColumnBuilder(type.form(), trades.size())).toList();
    for (Trade trade : trades) {
      List<Object> values = Arrays.asList(trade.day, trade.account, trade.symbol, trade.amount);
      for (int i = 0; i < values.size(); i++) {
        switch (values.get(i)) {
          case null -> columns.get(i).addNull();
          case String text -> columns.get(i).addString(text);
          case Object number -> columns.get(i).addLong((Long) number);
        }
      }
    }
    Batch rows = new Batch(trades.size(), columns.stream().map(ColumnBuilder::build).toList());
    KeptAggregate stored = layout.stored();
    return execution.run(
        new Plan.Aggregate(
            new Plan.Input(-1, TYPES), stored.keys(), stored.calls(), Plan.Phase.COMPLETE),
        _ -> Streams.of(rows));
  }

  GroupRun run(long from, long to, List<Trade> added, List<Trade> taken) {
    Batches changes =
        Streams.concat(
            taken.isEmpty() ? 1 : 2,
            part ->
                part == 0
                    ? groups(added)
                    : Streams.map(groups(taken), execution.projection(layout.negation())));
    return folder.write(NAME, new GroupRun.Span(from, to, Bookmark.NONE), merge.sort(changes));
  }

  /** Returns how many stored rows the merges read. */
  long mergeDue(long nowMillis) {
    long groups = 0;
    for (RunStack.Merge next; (next = stack.beginMerge(nowMillis, stack.end())) != null; ) {
      try (RunStack.Merge due = next) {
        groups += due.groups();
        due.run(merge);
      }
    }
    return groups;
  }

  Batches read(List<GroupRun> runs, WantedGroups wanted) {
    long[] ranges = wanted.ranges(runs);
    long[] ends = GroupRun.pageEnds(runs, ranges);
    return Streams.concat(
        ends.length,
        page ->
            Streams.of(
                merge.read(
                    runs,
                    GroupPositions.within(ranges, page == 0 ? 0 : ends[page - 1], ends[page]))));
  }

  Batches expected(List<Trade> trades) {
    return Streams.map(groups(trades), new GroupPositions(layout)::addTo);
  }

  /** What a plan makes of stored rows, as text. */
  List<String> text(Plan plan, Batches stored) {
    List<String> lines = new ArrayList<>();
    List<Type> types = plan.types();
    Streams.drain(
        execution.run(plan, _ -> stored),
        given -> {
          Batch batch = Vectors.withoutDictionaries(given);
          for (int row = 0; row < batch.rows(); row++) {
            int at = row;
            lines.add(
                IntStream.range(0, types.size())
                    .mapToObj(i -> text(batch.column(i), at, types.get(i)))
                    .toList()
                    .toString());
          }
        });
    return lines;
  }

  private static String text(Column column, int row, Type type) {
    if (column.isNull(row)) {
      return "NULL";
    } else if (type.kind() == Kind.NUMERIC) {
      BigDecimal number = Decimals.get(column, row, type.scale());
      return number.toPlainString();
    }
    return type.kind() == Kind.TEXT
        ? DictColumn.plain(column).string(row)
        : Long.toString(Vectors.longs(column)[row]);
  }

  Plan all() {
    return new Plan.Input(-1, layout.types());
  }

  @Override
  public void close() {
    execution.close();
    host.close();
  }
}
