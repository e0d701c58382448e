package winnow.query.exec;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.Column;
import winnow.base.row.Effort;
import winnow.base.row.LongColumn;
import winnow.base.row.Type;
import winnow.query.exec.function.Compiler;
import winnow.query.exec.function.Conjunction;
import winnow.query.exec.memory.Scratch;
import winnow.query.exec.vector.Dictionaries;
import winnow.query.exec.vector.Streams;
import winnow.query.exec.vector.Vectors;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;

/** Streams the left rows of a join past one table of right rows. */
final class JoinPass {
  private static final long[] FILLER = new long[Vectors.BATCH_ROWS];

  private final Plan.Join plan;
  private final List<Type> leftTypes;
  private final List<Type> rightTypes;
  private final JoinTable table;
  private final Compiler compiler;
  private final @Nullable Conjunction residual;
  private final BitSet residualColumns;
  private final BitSet wanted;
  private final boolean[] matchedRight;

  /** Which left rows matched in earlier passes, if there is more than one. */
  private final @Nullable BitSet matchedLeft;

  private final boolean last;
  private int leftRows;

  /** Only the last pass knows which left rows have no match. */
  JoinPass(
      Plan.Join plan,
      BitSet wanted,
      JoinTable table,
      Compiler compiler,
      @Nullable BitSet matchedLeft,
      boolean last) {
    this.plan = plan;
    this.leftTypes = plan.left().types();
    this.rightTypes = plan.right().types();
    this.table = table;
    this.wanted = wanted;
    this.matchedRight = new boolean[plan.kind().keepsRight() ? table.rows().rows() : 0];
    this.compiler = compiler;
    this.residual =
        plan.residual().equals(Expr.Literal.TRUE)
            ? null
            : new Conjunction(plan.residual(), compiler);
    this.residualColumns = plan.residual().columns();
    this.matchedLeft = matchedLeft;

    this.last = last;
  }

  /** The left batches start with their keys. An index of the right rows may take some memory. */
  Batches run(Batches left, Scratch scratch, boolean tableIsKept) {
    JoinIndexer indexer = new JoinIndexer(plan, table, compiler, scratch, tableIsKept);
    return Streams.closing(
        Streams.concat(
            2,
            step ->
                step == 0
                    ? Streams.flatMap(left, keyed -> new Probe(keyed, indexer))
                    : unmatchedRight()),
        indexer::close);
  }

  private boolean yieldsLoneRows() {
    return plan.kind() != Plan.JoinKind.INNER && plan.kind() != Plan.JoinKind.RIGHT;
  }

  private Batches unmatchedRight() {
    IntStream.Builder rows = IntStream.builder();
    for (int row = 0; row < matchedRight.length; row++) {
      if (!matchedRight[row]) {
        rows.add(row);
      }
    }
    return Streams.map(
        Streams.gather(table.rows(), rows.build().toArray()),
        right -> Vectors.beside(Vectors.allNull(leftTypes, right.rows()), right));
  }

  /** The pairs of one left batch, a batch at a time, and then what its lone rows give. */
  private final class Probe implements Batches {
    private final Batch left;
    private final @Nullable Conjunction condition;
    private final boolean[] matched;
    private @Nullable JoinPairs pairs;
    private boolean finished;

    Probe(Batch keyed, JoinIndexer indexer) {
      this.left = Vectors.columns(keyed, plan.keys().size(), keyed.columns().size());
      int[] firsts = table.find(keyed);
      JoinIndex.Cursors indexed = indexer.find(left, firsts);
      this.condition = indexed != null && indexed.areExact() ? null : residual;
      this.matched = new boolean[yieldsLoneRows() ? left.rows() : 0];
      if (plan.kind().yieldsRight() || residual != null) {
        pairs =
            new JoinPairs(table, left, firsts, indexed, plan.kind().yieldsRight() ? null : matched);
      } else {
        for (int row = 0; row < matched.length; row++) {
          matched[row] = firsts[row] >= 0;
        }
      }
    }

    @Override
    public @Nullable Batch next() {
      for (JoinPairs.Run run; pairs != null && (run = pairs.next()) != null; ) {
        JoinPairs.Run passed = condition == null ? run : test(condition, run);
        note(passed);
        if (plan.kind().yieldsRight() && passed.count() > 0) {
          return Vectors.beside(
              leftRows(passed.lefts(), passed.count()),
              wantedOf(
                  table.rows(),
                  leftTypes.size(),
                  passed.count(),
                  column -> rightRows(column, passed)));
        }
      }
      Batch lone = finished ? null : lone();
      finished = true;
      return lone;
    }

    private void note(JoinPairs.Run run) {
      mark(matched, run.lefts(), run.count());
      mark(matchedRight, run.rights(), run.count());
    }

    private static void mark(boolean[] flags, int[] rows, int count) {
      for (int i = 0; flags.length > 0 && i < count; i++) {
        flags[rows[i]] = true;
      }
    }

    /**
     * Text goes on as codes: it may never be read, and later operators work once for each value.
     * But a view of a few rows would keep all the batch's text alive.
     */
    private Batch leftRows(int[] rows, int count) {
      if (count == left.rows() && JoinTable.countsUp(rows, count)) {
        return left;
      }
      return wantedOf(
          left,
          0,
          count,
          column ->
              count * 4 >= left.rows()
                  ? Vectors.view(column, rows, count)
                  : column.gather(rows, count));
    }

    private static Column rightRows(Column column, JoinPairs.Run run) {
      return Dictionaries.withoutLongUnused(Vectors.view(column, run.rights(), run.count()));
    }

    /** Picks from the wanted columns of a side, whose first has this position in the result. */
    private Batch wantedOf(Batch side, int first, int count, UnaryOperator<Column> pick) {
      List<Column> columns = new ArrayList<>(side.columns().size());
      for (Column column : side.columns()) {
        columns.add(
            wanted.get(first + columns.size()) || count > FILLER.length
                ? pick.apply(column)
                : new LongColumn(FILLER, null, count));
      }
      return new Batch(count, columns);
    }

    private JoinPairs.Run test(Conjunction tested, JoinPairs.Run run) {
      Effort.check();
      int width = leftTypes.size();
      int count = run.count();
      List<Column> columns = new ArrayList<>();
      for (int i = 0; i < residualColumns.length(); i++) {
        columns.add(
            !residualColumns.get(i)
                ? Vectors.UNREAD
                : i < width
                    ? Vectors.view(left.column(i), run.lefts(), count)
                    : rightRows(table.rows().column(i - width), run));
      }
      int[] passed = new int[count];
      return run.pick(passed, tested.select(new Batch(count, columns), null, count, passed));
    }

    private @Nullable Batch lone() {
      for (int i = 0; matchedLeft != null && i < matched.length; i++) {
        matched[i] |= matchedLeft.get(leftRows);
        matchedLeft.set(leftRows, matched[i]);
        leftRows = Math.incrementExact(leftRows);
      }
      if (!last || !yieldsLoneRows()) {
        return null;
      }
      boolean sought = plan.kind() == Plan.JoinKind.SEMI;
      int[] rows = new int[matched.length];
      int count = 0;
      for (int i = 0; i < matched.length; i++) {
        rows[count] = i;
        count += matched[i] == sought ? 1 : 0;
      }
      if (count == 0) {
        return null;
      }
      Batch kept = leftRows(rows, count);
      return plan.kind().yieldsRight()
          ? Vectors.beside(kept, Vectors.allNull(rightTypes, count))
          : kept;
    }
  }
}
