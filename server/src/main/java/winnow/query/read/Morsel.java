package winnow.query.read;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.Column;
import winnow.base.row.Effort;
import winnow.base.row.Type;
import winnow.query.exec.RowFilter;
import winnow.query.exec.Stride;
import winnow.query.exec.vector.Vectors;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.rows.segment.Rows;
import winnow.rows.segment.Segment;
import winnow.rows.segment.Selection;
import winnow.rows.segment.Supply;

/**
 * The rows that one worker scans in one step. In each window it tests the pushed conditions, drops
 * the losers, and tests the rest of the filter, before it decodes what the query reads. No
 * expression sees an excluded row, so none can raise an error for one.
 */
final class Morsel implements Batches {
  /** Windows that leave fewer rows than this are gathered into one batch. */
  private static final int FEW_ROWS = Segment.WINDOW_ROWS / 8;

  private static final int BATCH_BYTES = 1 << 20;
  private static final int WIDE_ROW_BYTES = BATCH_BYTES / Segment.WINDOW_ROWS;
  private static final int FIRST_WIDE_ROWS = 1;
  private static final int MAX_GROWTH = 64;
  private static final int MANY_COLUMNS = WIDE_ROW_BYTES / Long.BYTES;

  private final ExtentScan extent;
  private final ExtentScan.Source source;
  private final Pipeline pipeline;
  private final ReadPiece piece;
  private final int to;
  private final boolean pruned;

  private final boolean pushed;
  private final boolean mayReorder;
  private final Losers losers;
  private final int[] tested;

  /** The stored columns of bytes that it may decode. */
  private final int[] texts;

  private BooleanSupplier pageIsFull = () -> false;
  private Cutoff.@Nullable Best best;
  private Supply supply = Supply.FRESH;
  private final Supply keySupply = Supply.reusing();
  private @Nullable Supplier<RowFilter> workersFilter;
  private @Nullable RowFilter residual;

  private Selection pending = Selection.NONE;
  private Selection held = Selection.NONE;
  private int position;
  private int batchRows = Segment.WINDOW_ROWS;
  private final Stride stride = new Stride();
  private @Nullable BatchPace pace;
  private boolean begun;
  private boolean cutShort;
  private long examined;
  private long excluded;
  private long passed;

  /** Of the piece, only rows {@code [from, to)} can be wanted. */
  Morsel(
      ExtentScan extent,
      ExtentScan.Source source,
      Pipeline pipeline,
      ReadPiece piece,
      int from,
      int to,
      boolean pruned) {
    this.extent = extent;
    this.source = source;
    this.pipeline = pipeline;
    this.piece = piece;
    this.position = from;
    this.to = to;
    this.pruned = pruned;

    this.pushed = pipeline.pushdown().residual().equals(Expr.Literal.TRUE);
    this.mayReorder =
        pipeline.aggregates() && (source.copy().rows() instanceof Segment || yieldsOnlyLongs());
    this.losers = new Losers(source.losers(), source.outdated());
    this.tested = pipeline.pushdown().residual().columns().stream().toArray();
    this.texts = storedTexts();
    if (mayBeWide() || pipeline.yielded().length > MANY_COLUMNS) {
      batchRows = FIRST_WIDE_ROWS;
    }
  }

  /**
   * Its rows, for a worker. They end early when the page is full, and go on from there next time.
   */
  Batches until(
      BooleanSupplier full,
      Cutoff.@Nullable Best soFar,
      Supply arrays,
      BatchPace ifCostly,
      Supplier<RowFilter> filter) {
    workersFilter = filter;
    pace = pipeline.isCostly() ? ifCostly : null;
    supply = arrays;
    pageIsFull = full;
    best = soFar;
    cutShort = false;
    begun = false;
    return this;
  }

  boolean wasCutShort() {
    return cutShort;
  }

  boolean mayYield() {
    return position < to;
  }

  /**
   * The rows accounted for: all, unless the page filled up. An operator that stops pulling, such as
   * a LIMIT or a join to no rows, has no use for the rest.
   */
  ReadPiece covered() {
    if (!cutShort) {
      return piece;
    }
    Selection unread = pending.count() > 0 ? pending : held;
    if (unread.count() > 0) {
      return piece.within(0, unread.first());
    }
    return position < to ? piece.within(0, position) : piece;
  }

  ScanStats stats() {
    long skipped = Math.max(0, covered().rows() - examined);
    return new ScanStats(pruned ? 1 : 0, 0, skipped, examined, excluded, passed, 0);
  }

  @Override
  public @Nullable Batch next() {
    while (!cutShort) {
      if (pace != null) {
        pace.end();
      }
      if (begun && pageIsFull.getAsBoolean()) {
        cutShort = true;
        break;
      }
      begun = true;
      Effort.check();
      supply.takeBack();
      pending = pending.count() > 0 ? pending : extent.guarded(this::selectMore);
      if (pending.count() == 0) {
        break;
      }
      Selection rows = pending.slice(0, nextRows());
      pending = pending.slice(rows.count(), pending.count());

      Batch batch = readWanted(rows);
      if (batch != null) {
        passed += batch.rows();
        return batch;
      }
    }
    return null;
  }

  /** The last batch does not show how wide the next rows are, so their blocks have a say too. */
  private int nextRows() {
    int most = Math.min(batchRows, pending.count());
    Rows stored = source.copy().rows();
    int rows =
        most == 1 || texts.length == 0
            ? most
            : extent.guarded(() -> stored.fitting(texts, pending, most, BATCH_BYTES));
    return pace == null
        ? rows
        : pace.begin(residual == null ? rows : Math.min(rows, stride.rows()));
  }

  private int[] storedTexts() {
    Plan.Scan scan = pipeline.scan();
    List<Type> types = scan.types();
    return IntStream.concat(Arrays.stream(pipeline.yielded()), Arrays.stream(tested))
        .filter(place -> types.get(place).form() == Type.Form.BYTES)
        .map(scan.columns()::get)
        .filter(column -> column >= 0 && column < source.copy().rows().columnCount())
        .distinct()
        .toArray();
  }

  private boolean yieldsOnlyLongs() {
    List<Type> types = pipeline.scan().types();
    return Arrays.stream(pipeline.yielded()).allMatch(i -> types.get(i).form() == Type.Form.LONG);
  }

  static boolean isNarrow(Segment segment) {
    return segment.sizeBytes() / segment.rows() < WIDE_ROW_BYTES;
  }

  /** A log's widths are unknown until some rows are read. */
  private boolean mayBeWide() {
    boolean narrow = source.copy().rows() instanceof Segment segment && isNarrow(segment);
    return !narrow && pipeline.scan().types().stream().anyMatch(t -> t.form() == Type.Form.BYTES);
  }

  private Selection selectMore() {
    if (held.count() > 0) {
      Selection rows = held;
      held = Selection.NONE;
      return rows;
    }
    int[] gathered = {};
    int count = 0;
    while (position < to && count < Segment.WINDOW_ROWS - FEW_ROWS) {
      Selection rows = selectWindow();
      if (rows.count() >= FEW_ROWS) {
        if (count == 0) {
          return rows;
        }
        held = rows;
        break;
      }
      if (count + rows.count() > gathered.length) {
        gathered = Arrays.copyOf(gathered, 2 * count + rows.count());
      }
      System.arraycopy(rows.offsets(), 0, gathered, count, rows.count());
      count += rows.count();
    }
    return Selection.of(gathered, count);
  }

  private Selection selectWindow() {
    int from = position;
    position = Math.min(to, ExtentScan.windowOf(from) + Segment.WINDOW_ROWS);
    if (!source.sieve().mayPass(ExtentScan.windowOf(from))) {
      return Selection.NONE;
    }
    Selection rows = Selection.within(piece.ranges(), from, position);
    examined += rows.count();
    boolean onlyLosers = pipeline.scan().mode() == Plan.Mode.EXCLUDED;
    return source.sieve().select(onlyLosers ? losers.among(rows) : rows);
  }

  private @Nullable Batch readWanted(Selection rows) {
    Selection left = rows;
    if (pipeline.scan().mode().dropsLosers()) {
      if (pushed && best == null && mayReorder && rows.end() - rows.first() == rows.count()) {
        Batch winners = losers.dropFrom(read(pipeline.yielded(), rows), rows);
        excluded += rows.count() - winners.rows();
        return winners.rows() == 0 ? null : winners;
      }
      left = losers.dropFrom(rows);
      excluded += rows.count() - left.count();
    }
    if (left.count() == 0) {
      return null;
    }
    return pushed ? readPassed(left) : readFiltered(left);
  }

  private @Nullable Batch readPassed(Selection rows) {
    Selection kept = rows;
    Cutoff cutoff = pipeline.cutoff();
    if (best != null && cutoff != null) {
      keySupply.takeBack();
      Batch keys = extent.read(source, new int[] {cutoff.place()}, rows, keySupply);
      kept = best.select(keys.column(0), rows);
      boolean grows = kept.count() == 0 && 2 * keys.sizeBytes() <= BATCH_BYTES;
      batchRows = grows ? Math.min(2 * batchRows, Segment.WINDOW_ROWS) : batchRows;
    }
    return kept.count() == 0 ? null : read(pipeline.yielded(), kept);
  }

  private @Nullable Batch readFiltered(Selection rows) {
    residual = Objects.requireNonNull(workersFilter).get();
    List<Column> all =
        new ArrayList<>(Collections.nCopies(pipeline.scan().columns().size(), Vectors.UNREAD));
    Batch values = read(tested, rows);
    for (int i = 0; i < tested.length; i++) {
      all.set(tested[i], values.column(i));
    }
    int[] places = new int[rows.count()];
    RowFilter filter = residual;
    int[] passing = {0};
    stride.take(
        rows.count(),
        () -> passing[0] = filter.select(new Batch(rows.count(), all), null, rows.count(), places));
    int count = passing[0];
    if (count == 0) {
      return null;
    }
    if (best != null) {
      return readPassed(rows.pick(places, count));
    }
    int[] rest =
        Arrays.stream(pipeline.yielded()).filter(i -> all.get(i) == Vectors.UNREAD).toArray();
    Batch others = read(rest, rows.pick(places, count));
    List<Column> columns = new ArrayList<>();
    int taken = 0;
    for (int place : pipeline.yielded()) {
      Column column = all.get(place);
      if (column == Vectors.UNREAD) {
        columns.add(others.column(taken++));
      } else {
        columns.add(count == rows.count() ? column : column.gather(places, count));
      }
    }
    return new Batch(count, columns);
  }

  /** Also sizes the next batch by the widths in this one. */
  private Batch read(int[] places, Selection rows) {
    Batch batch = extent.read(source, places, rows, supply);
    long fitting = (long) BATCH_BYTES * rows.count() / Math.max(1, batch.sizeBytes());
    batchRows =
        Math.clamp(Math.min(fitting, (long) batchRows * MAX_GROWTH), 1, Segment.WINDOW_ROWS);
    return batch;
  }
}
