package winnow.query.engine.kept;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.Effort;
import winnow.base.row.Type;
import winnow.query.exec.Execution;
import winnow.query.exec.Streams;
import winnow.query.exec.aggregate.GroupStates;
import winnow.query.exec.memory.QueryTask;
import winnow.query.exec.vector.RowOrder;
import winnow.query.exec.vector.Sorter;
import winnow.query.exec.vector.VectorAppender;
import winnow.query.exec.vector.Vectors;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.plan.SortKey;

/**
 * Adds up the stored rows of each group. Their positions bring them together, so nothing is hashed.
 */
public final class GroupMerge {
  private static final List<SortKey> BY_POSITION =
      List.of(SortKey.ascending(new Expr.Ref(0, Type.INT8)));

  /** The pieces, their concatenation, and the result. */
  private static final int COPIES = 3;

  private final KeptLayout layout;
  private final Execution execution;
  private final int firstState;
  private final RowOrder keyOrder;

  public GroupMerge(KeptLayout layout, Execution execution) {
    this.layout = layout;
    this.execution = execution;
    List<Type> keys = Expr.types(layout.stored().keys());
    firstState = 1 + keys.size();
    keyOrder = new RowOrder(Expr.refs(keys).stream().map(SortKey::ascending).toList());
  }

  /** Stored rows, in order and one for each group, from keys and states in any order. */
  public Batches sort(Batches groups) {
    Batches placed = Streams.map(groups, new GroupPositions(layout)::addTo);
    Batches sorted =
        execution.run(new Plan.Sort(new Plan.Input(0, layout.types()), BY_POSITION), _ -> placed);
    // The rows of a batch's last position may go on in the next.
    List<Batch> open = new ArrayList<>();
    Batches closed =
        Streams.map(
            sorted,
            batch -> {
              open.add(batch);
              Batch merged = merge(open);
              long[] positions = Vectors.longs(merged.column(0));
              int ended =
                  GroupPositions.countBelow(positions, merged.rows(), positions[merged.rows() - 1]);
              open.clear();
              open.add(merged.slice(ended, merged.rows()));
              return new Batch(
                  ended,
                  merged.columns().stream().map(column -> Vectors.head(column, ended)).toList());
            });
    return Streams.concat(2, part -> part == 0 ? closed : Batches.of(open));
  }

  /** The groups of some runs within ranges of positions, in order. */
  public Batch read(List<GroupRun> runs, long[] ranges) {
    List<Batch> pieces = new ArrayList<>();
    int fruitful = 0;
    for (GroupRun run : runs) {
      int before = pieces.size();
      for (int i = 0; i < ranges.length; i += 2) {
        run.read(ranges[i], ranges[i + 1], pieces);
      }
      fruitful += pieces.size() > before ? 1 : 0;
    }
    QueryTask.footprint().add(COPIES * pieces.stream().mapToLong(Vectors::heapBytes).sum());
    Batch merged = fruitful > 1 ? merge(pieces) : VectorAppender.concat(pieces, layout.types());
    return runs.getFirst().span().from() == 0 ? layout.settled(merged) : merged;
  }

  /** The rows of a run that can take the place of these. */
  public Batches readAll(List<GroupRun> runs) {
    long[] ends = GroupRun.pageEnds(runs, new long[] {0, GroupPositions.END});
    return Streams.concat(
        ends.length,
        page ->
            Batches.of(
                List.of(read(runs, new long[] {page == 0 ? 0 : ends[page - 1], ends[page]}))));
  }

  private Batch merge(List<Batch> pieces) {
    Batch all = VectorAppender.concat(pieces, layout.types());
    int[] groupOf = new int[all.rows()];
    int[] firstRows = new int[all.rows()];
    int groups =
        number(all, Sorter.sort(BY_POSITION, Vectors.columns(all, 0, 1)), groupOf, firstRows);
    if (groups == all.rows()) {
      return Arrays.equals(firstRows, 0, groups, Vectors.ascending(groups), 0, groups)
          ? all
          : all.gather(firstRows, groups);
    }
    GroupStates states = execution.states(layout.stored().calls());
    states.ensure(groups);
    states.merge(
        Vectors.columns(all, firstState, all.columns().size()),
        Vectors.ascending(all.rows()),
        groupOf,
        all.rows());
    return Vectors.beside(
        Vectors.columns(all, 0, firstState).gather(firstRows, groups),
        new Batch(groups, states.states(0, groups)));
  }

  /** Gives each row a group, and each group its first row. Returns how many groups there are. */
  private int number(Batch all, int[] order, int[] groupOf, int[] firstRows) {
    long[] positions = Vectors.longs(all.column(0));
    Batch keys = Vectors.columns(all, 1, firstState);
    int groups = 0;
    int firstAtPosition = 0;
    long position = -1;
    for (int row : order) {
      if (positions[row] != position) {
        position = positions[row];
        firstAtPosition = groups;
      }
      int group = firstAtPosition;
      while (group < groups && keyOrder.compare(keys, firstRows[group], keys, row) != 0) {
        Effort.tick();
        group++;
      }
      if (group == groups) {
        firstRows[groups++] = row;
      }
      groupOf[row] = group;
    }
    return groups;
  }
}
