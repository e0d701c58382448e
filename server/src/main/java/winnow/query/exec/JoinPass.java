package winnow.query.exec;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.Column;
import winnow.base.row.Effort;
import winnow.base.row.Type;
import winnow.query.exec.function.Compiler;
import winnow.query.exec.function.Conjunction;
import winnow.query.exec.memory.Scratch;
import winnow.query.exec.vector.Vectors;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;

/** Streams the left rows of a join past one table of right rows. */
final class JoinPass {
  private final Plan.Join plan;
  private final List<Type> leftTypes;
  private final List<Type> rightTypes;
  private final JoinTable table;
  private final Compiler compiler;
  private final @Nullable Conjunction residual;
  private final BitSet residualColumns;
  private final BitSet matchedRight = new BitSet();

  /** Which left rows matched in earlier passes, if there is more than one. */
  private final @Nullable BitSet matchedLeft;

  private final boolean last;
  private int leftRows;

  /** Only the last pass knows which left rows have no match. */
  JoinPass(
      Plan.Join plan,
      JoinTable table,
      Compiler compiler,
      @Nullable BitSet matchedLeft,
      boolean last) {
    this.plan = plan;
    this.leftTypes = plan.left().types();
    this.rightTypes = plan.right().types();
    this.table = table;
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

  private Batches unmatchedRight() {
    int[] rows =
        IntStream.range(0, plan.kind().keepsRight() ? table.rows().rows() : 0)
            .filter(row -> !matchedRight.get(row))
            .toArray();
    return Streams.map(
        Streams.gather(table.rows(), rows),
        right -> Vectors.beside(Vectors.allNull(leftTypes, right.rows()), right));
  }

  /** The pairs of one left batch, a batch at a time, and then what its lone rows give. */
  private final class Probe implements Batches {
    private final Batch left;
    private final int[] cursors;
    private final JoinIndex.@Nullable Cursors indexed;
    private final boolean[] matched;
    private final int pairsAtOnce;
    private int row;
    private boolean finished;

    Probe(Batch keyed, JoinIndexer indexer) {
      this.left = Vectors.columns(keyed, plan.keys().size(), keyed.columns().size());
      this.cursors = table.find(keyed);
      this.indexed = indexer.find(left, cursors);
      this.pairsAtOnce = Vectors.rowsPerBatch(Vectors.widestRow(left) + table.widestRow());
      this.matched = new boolean[left.rows()];
    }

    @Override
    public @Nullable Batch next() {
      while (row < cursors.length) {
        Effort.check();
        Batch pairs = nextPairs();
        if (pairs != null) {
          pairs.columns().forEach(Vectors::bounded);
          return pairs;
        }
      }
      Batch lone = finished ? null : lone();
      finished = true;
      return lone;
    }

    private @Nullable Batch nextPairs() {
      boolean pairs = plan.kind().yieldsRight();
      int[] lefts =
          new int[table.isUnique() ? Math.min(pairsAtOnce, cursors.length - row) : pairsAtOnce];
      int[] rights = new int[lefts.length];
      int count =
          indexed != null
              ? indexedMatches(indexed, lefts, rights)
              : table.isUnique() ? onlyMatches(lefts, rights) : chainedMatches(lefts, rights);
      if (residual != null && count > 0 && (indexed == null || !indexed.areExact())) {
        count = test(residual, lefts, rights, count);
      }
      boolean inPlace = count == left.rows();
      for (int i = 0; i < count; i++) {
        matched[lefts[i]] = true;
        inPlace &= lefts[i] == i;
      }
      for (int i = 0; plan.kind().keepsRight() && i < count; i++) {
        matchedRight.set(rights[i]);
      }
      return pairs && count > 0
          ? Vectors.beside(
              inPlace ? left : leftRows(lefts, count), view(table.rows(), rights, count))
          : null;
    }

    private int onlyMatches(int[] lefts, int[] rights) {
      int count = 0;
      int end = row + lefts.length;
      for (int at = row; at < end; at++) {
        lefts[count] = at;
        rights[count] = cursors[at];
        count += ~cursors[at] >>> 31;
      }
      row = end;
      return count;
    }

    private int indexedMatches(JoinIndex.Cursors candidates, int[] lefts, int[] rights) {
      boolean pairs = plan.kind().yieldsRight();
      int count = 0;
      while (row < cursors.length && count < lefts.length) {
        int right = !pairs && matched[row] ? JoinTable.NONE : candidates.next(row);
        if (right == JoinTable.NONE) {
          row++;
        } else {
          lefts[count] = row;
          rights[count++] = right;
        }
      }
      return count;
    }

    private int chainedMatches(int[] lefts, int[] rights) {
      boolean pairs = plan.kind().yieldsRight();
      int count = 0;
      while (row < cursors.length && count < lefts.length) {
        int right = cursors[row];
        if (right == JoinTable.NONE || (!pairs && matched[row])) {
          row++;
        } else {
          lefts[count] = row;
          rights[count++] = right;
          cursors[row] = pairs || residual != null ? table.next(right) : JoinTable.NONE;
        }
      }
      return count;
    }

    /** A view of a few rows would keep all the batch's text alive. */
    private Batch leftRows(int[] rows, int count) {
      return count * 4 >= left.rows() ? view(left, rows, count) : left.gather(rows, count);
    }

    /**
     * Text goes on as codes: it may never be read, and later operators work once for each value.
     */
    private static Batch view(Batch batch, int[] rows, int count) {
      return new Batch(
          count,
          batch.columns().stream().map(column -> Vectors.view(column, rows, count)).toList());
    }

    private int test(Conjunction condition, int[] lefts, int[] rights, int count) {
      int width = leftTypes.size();
      List<Column> columns = new ArrayList<>();
      for (int i = 0; i < residualColumns.length(); i++) {
        columns.add(
            !residualColumns.get(i)
                ? Vectors.UNREAD
                : i < width
                    ? Vectors.view(left.column(i), lefts, count)
                    : Vectors.view(table.rows().column(i - width), rights, count));
      }
      int[] passed = new int[count];
      int kept = condition.select(new Batch(count, columns), null, count, passed);
      for (int i = 0; i < kept; i++) {
        lefts[i] = lefts[passed[i]];
        rights[i] = rights[passed[i]];
      }
      return kept;
    }

    private @Nullable Batch lone() {
      for (int i = 0; matchedLeft != null && i < matched.length; i++) {
        matched[i] |= matchedLeft.get(leftRows);
        matchedLeft.set(leftRows, matched[i]);
        leftRows = Math.incrementExact(leftRows);
      }
      if (!last || plan.kind() == Plan.JoinKind.INNER || plan.kind() == Plan.JoinKind.RIGHT) {
        return null;
      }
      boolean wanted = plan.kind() == Plan.JoinKind.SEMI;
      int[] rows = new int[matched.length];
      int count = 0;
      for (int i = 0; i < matched.length; i++) {
        rows[count] = i;
        count += matched[i] == wanted ? 1 : 0;
      }
      if (count == 0) {
        return null;
      }
      Batch kept = count == left.rows() ? left : leftRows(rows, count);
      return plan.kind().yieldsRight()
          ? Vectors.beside(kept, Vectors.allNull(rightTypes, count))
          : kept;
    }
  }
}
