package winnow.query.split;

import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import winnow.base.row.Batch;
import winnow.query.coordination.Pulled;
import winnow.query.coordination.QueryAttempt;
import winnow.query.coordination.Shuffling;
import winnow.query.exec.Execution;
import winnow.query.exec.Workspace;
import winnow.query.exec.memory.Reservation;
import winnow.query.exec.vector.HeldVectors;
import winnow.query.exec.vector.Vectors;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.rewrite.Joins;
import winnow.query.rewrite.Plans;
import winnow.query.split.SmallSideChoice.Guess;

/**
 * Places joins. It runs the side that looks smaller. If that is small, its keys narrow the other
 * side's scans, and it is sent to the holders. Otherwise both sides are shuffled.
 */
final class SmallSideJoin {
  private static final int SMALL_ROWS = 1 << 16;
  private static final long SMALL_BYTES = 4 << 20;
  private static final int MOST_ROWS = 1 << 20;
  private static final long MOST_BYTES = 32 << 20;
  private static final int BYTES_PER_ROW = 64;

  /** A node may hold a side as the coordinator's, in a request, as a table and in groups. */
  private static final int POOL_PER_SIDE = 8;

  /** Here a row is held as read, in a request and in a table, which also has this much for it. */
  private static final int TABLE_BYTES_PER_ROW = 40;

  private static final double COPIES_PER_ROW = 3.5;

  /** A side that keeps more of its table than this would hardly narrow the other. */
  private static final double SELECTIVE = 0.25;

  /** As {@link PlanSplitter} places any plan. */
  interface Placing {
    /** {@code summed} says whether the rows go straight into an aggregate. */
    Plan place(Plan plan, boolean summed);
  }

  private final QueryAttempt query;
  private final Placing placing;
  private final UnaryOperator<Plan> seal;
  private final Map<Integer, List<Batch>> smallSides;
  private final SmallSideChoice choice;

  /** Each side that is read whole is put in {@code smallSides}, under the id of its input. */
  SmallSideJoin(
      QueryAttempt query,
      Placing placing,
      UnaryOperator<Plan> seal,
      Map<Integer, List<Batch>> smallSides) {
    this.query = query;
    this.placing = placing;
    this.seal = seal;
    this.smallSides = smallSides;
    this.choice = new SmallSideChoice(query);
  }

  Plan place(Plan.Join join, boolean summed) {
    if (join.children().stream().allMatch(side -> choice.guess(side).rows() > MOST_ROWS)) {
      choice.sample(join);
    }
    boolean leftIsSmaller =
        2 * choice.guess(join.left()).rows() < choice.guess(join.right()).rows();
    return leftIsSmaller && join.kind().yieldsRight()
        ? swapped(join, summed, true)
        : place(join, leftIsSmaller, summed, true);
  }

  private Plan swapped(Plan.Join join, boolean summed, boolean mayTurn) {
    Plan.Project swapped = Joins.swapSides(join);
    return new Plan.Project(
        place((Plan.Join) swapped.input(), false, summed, mayTurn), swapped.outputs());
  }

  /**
   * After the right side has shown so many rows. Only a plain scan is cheap to have begun in vain.
   */
  private boolean mayBeSmallerAfterAll(Plan.Join join, long rightRows) {
    return join.kind() == Plan.JoinKind.INNER
        && Plans.isPlainScan(join.right())
        && choice.guess(join.left()).rows() < (double) rightRows;
  }

  private Plan place(Plan.Join join, boolean leftIsSmaller, boolean summed, boolean mayTurn) {
    Plan smaller = leftIsSmaller ? join.left() : join.right();
    Plan larger = leftIsSmaller ? join.right() : join.left();
    boolean mayBroadcast = !leftIsSmaller && !join.kind().keepsRight();
    Guess expected = choice.guess(smaller);
    Plan open = placing.place(smaller, false);
    Pulled rows =
        pull(seal.apply(open), expected, () -> worthwhile(join, leftIsSmaller, summed, expected));
    if (!rows.isWhole() && mayTurn && mayBeSmallerAfterAll(join, rows.rows())) {
      rows.close();
      return swapped(join, summed, false);
    }
    List<Batch> batches =
        rows.isWhole() && mayBroadcast ? inOnePiece(rows.batches(), smaller) : rows.batches();
    Plan.Input small = query.input(smaller.types(), rows);
    if (rows.isWhole()
        && rows.rows() == 1
        && batches.stream().noneMatch(row -> Vectors.isWide(Vectors.widestRow(row)))
        && !leftIsSmaller
        && join.kind() == Plan.JoinKind.INNER
        && (join.keys().isEmpty() || Plans.isPlainScan(larger))) {
      return placing.place(Joins.withOneRow(join, batches, query.execution()), summed);
    }
    boolean broadcast = false;
    boolean shuffles = !rows.isWhole();
    if (rows.isWhole()) {
      smallSides.put(small.id(), batches);
      SmallSide side = new SmallSide(query, join, leftIsSmaller, batches);
      broadcast = mayBroadcast && side.hasFewMatches(summed);
      larger =
          new SmallSideKeys(query, side, choice, (double) rows.rows() / expected.unfiltered())
              .narrow(larger, broadcast);
      boolean staysLarge = !mayBroadcast && choice.guess(larger).rows() > 2.0 * (double) minRows();
      // A shuffle runs this side anew, and the other now has partners only for these very rows.
      shuffles = staysLarge && rows.rows() > smallRows() && Execution.isRepeatable(open);
      if (staysLarge && !shuffles && leftIsSmaller && join.residual().equals(Expr.Literal.TRUE)) {
        Plan.Join once = Joins.withGroupedRight(join, larger, List.of());
        Plan keys = seal.apply(placing.place(once.right(), false));
        return new Plan.Join(once.kind(), small, keys, once.keys(), once.residual());
      }
    }
    Plan large = placing.place(larger, summed);
    Plan shuffled =
        shuffles
            ? Shuffling.join(join, leftIsSmaller ? open : large, leftIsSmaller ? large : open)
            : null;
    if (shuffled != null) {
      rows.close();
      smallSides.remove(small.id());
      return shuffled;
    }
    if (!broadcast) {
      large =
          rows.isWhole() && mayBroadcast
              ? query.shared().shuffling().inParts(query, large, seal)
              : seal.apply(large);
    }
    return new Plan.Join(
        join.kind(),
        leftIsSmaller ? small : large,
        leftIsSmaller ? large : small,
        join.keys(),
        join.residual());
  }

  /** Each request to a holder would otherwise join the pieces again. */
  private static List<Batch> inOnePiece(List<Batch> batches, Plan side) {
    HeldVectors held = new HeldVectors(side.types());
    batches.forEach(held::add);
    return batches.size() < 2 || held.sizeBytes() > MOST_BYTES ? batches : List.of(held.take());
  }

  private long minRows() {
    return query.shared().shuffling().minRows();
  }

  private long smallRows() {
    return Math.min(SMALL_ROWS, minRows());
  }

  /**
   * How many rows of the smaller side are worth reading whole, to be sent to every node or to
   * narrow the other side. Each request to a holder carries them, so very many pay only where an
   * aggregate lets one request cover many rows.
   */
  private long worthwhile(Plan.Join join, boolean leftIsSmaller, boolean summed, Guess smaller) {
    boolean mayBroadcast = !leftIsSmaller && !join.kind().keepsRight();
    boolean useful =
        mayBroadcast
            ? summed || choice.guess(join).rows() <= (double) minRows()
            : join.kind() != Plan.JoinKind.FULL
                && smaller.rows() <= SELECTIVE * smaller.unfiltered();
    Guess larger = choice.guess(leftIsSmaller ? join.right() : join.left());
    // The filters may well keep more than is guessed, and the scan's rows gain from its keys too.
    double spared = Math.sqrt(larger.rows() * larger.unfiltered());
    double most = Math.min(MOST_ROWS, (double) minRows() * (mayBroadcast && summed ? 4 : 1));
    // A row costs each node that it is sent to about what one shuffle of it would.
    int nodes = query.state().cluster().active().size();
    return useful ? (long) Math.min(most, spared / Math.max(1, nodes - 1)) : 0;
  }

  /** The start of the smaller side: all of it if it is small, or worth it. */
  private Pulled pull(Plan sealed, Guess expected, LongSupplier worthwhile) {
    Pulled rows = new Pulled(query.run(sealed), smallRows(), SMALL_BYTES);
    // Each holder's groups would copy wide rows, page after page. A shuffle moves each just once.
    long most = rows.isWhole() || rows.areWide() ? 0 : worthwhile.getAsLong();
    if (most == 0 || expected.rows() > 2.0 * (double) most) {
      return rows;
    }
    Workspace workspace = query.shared().workspace();
    // A holder without room for the table would spill the whole side again for each of its steps.
    long rowBytes =
        BYTES_PER_ROW + TABLE_BYTES_PER_ROW + (long) (COPIES_PER_ROW * (double) rows.rowBytes());
    long fitting = query.onSmallestNode(workspace.roomForTables()) / rowBytes;
    // It stays reserved while the query runs, so that few such tables are on the nodes at once.
    Reservation memory = query.execution().scratch().reserve();
    while (most > rows.rows() && !memory.tryResizeIfPlenty(most * BYTES_PER_ROW)) {
      most = most * 3 / 4;
    }
    if (most > rows.rows()) {
      long room =
          Math.min(MOST_BYTES, query.onSmallestNode(workspace.memoryBytes()) / POOL_PER_SIDE);
      rows.pull(Math.min(most, fitting), Math.min(room, most * BYTES_PER_ROW));
      memory.tryResize(rows.isWhole() ? rows.rows() * BYTES_PER_ROW : 0);
    }
    return rows;
  }
}
