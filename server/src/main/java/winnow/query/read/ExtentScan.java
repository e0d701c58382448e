package winnow.query.read;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.base.row.Batch;
import winnow.base.row.Column;
import winnow.base.row.SqlState;
import winnow.base.row.Table;
import winnow.base.row.WideNumerics;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.LedgerState;
import winnow.query.plan.Plan;
import winnow.rows.segment.ColdBytes;
import winnow.rows.segment.ColdColumns;
import winnow.rows.segment.Condition;
import winnow.rows.segment.Rows;
import winnow.rows.segment.Segment;
import winnow.rows.segment.Selection;
import winnow.rows.segment.Sieve;
import winnow.rows.segment.Supply;
import winnow.rows.store.Copy;
import winnow.rows.store.Store;

/** One piece of a request, which the workers of a turn take in morsels. Safe from any thread. */
final class ExtentScan implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ExtentScan.class);
  private static final int MORSEL_WINDOWS = 16;
  private static final int LONG_MORSEL_WINDOWS = 64;
  private static final int ROWS_WORTH_SUMMARIES = 64;

  // A small request has short morsels, so that several workers can share it.
  private static final int FEW_PIECES = 16;
  private static final int FEW_ROWS = 2 << 20;
  private static final int SHORT_MORSEL_WINDOWS = 8;

  /**
   * This node's copy cannot be read, so another holder has to, unless it only awaits cold bytes.
   */
  static final class Unreadable extends RuntimeException {
    private static final long serialVersionUID = 1;
    private final transient Page.Lack lack;

    private final boolean awaitsBytes;

    Unreadable(Page.Lack lack, boolean awaitsBytes) {
      super(lack.reason(), null, false, false);
      this.lack = lack;
      this.awaitsBytes = awaitsBytes;
    }

    boolean awaitsBytes() {
      return awaitsBytes;
    }

    Page.Lack lack() {
      return lack;
    }
  }

  /** The open copy, and the offsets {@code [from, to)} whose numbers the read includes. */
  record Source(
      Copy copy,
      HiddenColumns hidden,
      RoaringBitmap losers,
      @Nullable OutdatedRows outdated,
      Sieve sieve,
      int from,
      int to) {}

  private final Store store;
  private final Tails tails;
  private final LatestRows latest;
  private final KeyRanges keyRanges;
  private final LedgerState state;
  private final ScanRequest request;
  private final Pipeline pipeline;
  private final ReadPiece piece;
  private final long table;
  private final boolean isFirstOfExtent;
  private @Nullable Copy copy;
  private @Nullable Source source;
  private int workers;
  private volatile int next;
  private volatile int likelyRows;

  ExtentScan(
      Holder.Shared shared,
      LedgerState state,
      ScanRequest request,
      Pipeline pipeline,
      ReadPiece piece,
      boolean isFirstOfExtent) {
    this.isFirstOfExtent = isFirstOfExtent;
    this.store = shared.store();
    this.latest = shared.latest();
    this.tails = shared.tails();
    this.keyRanges = shared.keyRanges();
    this.state = state;
    this.request = request;
    this.pipeline = pipeline;
    this.piece = piece;
    this.table = pipeline.scan().table().id();
    this.next = piece.start();
  }

  /** At most how many rows no morsel has taken. */
  int rowsLeft() {
    return piece.end() - next;
  }

  /** How many rows lie in windows that may hold wanted ones; 0 until the first morsel is taken. */
  int likelyRows() {
    return likelyRows;
  }

  /** A worker starts on it. */
  synchronized void enter() {
    workers++;
  }

  /** A worker is done with it. The last closes the copy, since a request may name any number. */
  synchronized void leave() {
    if (--workers == 0 && rowsLeft() == 0) {
      close();
    }
  }

  ReadPiece piece() {
    return piece;
  }

  /** The totals that stand for the whole piece, if it has any. No morsel is then left. */
  synchronized Totaling.@Nullable Found takeTotals(Totaling totaling) {
    if (copy != null || rowsLeft() == 0) {
      return null;
    }
    Totaling.Found found =
        guarded(
            () -> {
              Copy opened = copy();
              return opened.rows() instanceof Segment segment
                      && piece.rows() == segment.rows()
                      && !needsOnlyItsStub(segment)
                      && endRow(opened) - firstRow(opened) == segment.rows()
                  ? totaling.find(segment, outdated(opened), latest.totalsOf(piece.extent()))
                  : null;
            });
    next = found == null ? next : piece.end();
    return found;
  }

  /** The next run of windows that may hold wanted rows, with those before it that cannot. */
  synchronized @Nullable Morsel nextMorsel() {
    int start = next;
    if (start >= piece.end()) {
      return null;
    }
    source = source == null ? guarded(this::open) : source;
    int from = Math.max(start, source.from);
    int limit = Math.min(piece.end(), source.to);
    while (from < limit && !source.sieve.mayPass(windowOf(from))) {
      from = windowOf(from) + Segment.WINDOW_ROWS;
    }
    int to = from;
    int windows = morselWindows();
    boolean sparse = piece.ranges().length > 2;
    int ready = from < limit ? readyUntil(source, from, limit) : limit;
    for (; to < ready && windows > 0; to = windowOf(to) + Segment.WINDOW_ROWS) {
      windows -= !sparse && source.sieve.mayPass(windowOf(to)) ? 1 : 0;
    }
    int end = to >= limit ? piece.end() : to;
    next = end;
    boolean pruned = start == piece.start() && from >= limit && isFirstOfExtent;
    return new Morsel(
        this, source, pipeline, piece.within(start, end), from, Math.min(to, limit), pruned);
  }

  /** A morsel that met missing bytes would spoil all that its worker has made. */
  private int readyUntil(Source open, int from, int to) {
    ColdColumns cold = open.copy.rows() instanceof Segment segment ? coldColumns(segment) : null;
    if (cold == null) {
      return to;
    }
    IntFunction<Selection> rowsIn =
        window ->
            open.sieve.mayPass(window)
                ? Selection.within(
                    piece.ranges(),
                    Math.max(from, window),
                    Math.min(to, window + Segment.WINDOW_ROWS))
                : Selection.NONE;
    return guarded(() -> cold.readyUntil(from, to, rowsIn));
  }

  /** Its totals are in the bucket, which such a scan can do without. */
  private boolean needsOnlyItsStub(Segment segment) {
    ColdColumns cold = coldColumns(segment);
    return cold != null && cold.isEmpty();
  }

  private @Nullable ColdColumns coldColumns(Segment segment) {
    return segment.coldColumns(pipeline.scan().columns());
  }

  private int morselWindows() {
    if (request.pieces().size() <= FEW_PIECES && request.rows() <= FEW_ROWS) {
      return SHORT_MORSEL_WINDOWS;
    }
    return pipeline.hasSetUp() ? LONG_MORSEL_WINDOWS : MORSEL_WINDOWS;
  }

  /** The scan's columns at these places of its list, hidden ones and later additions included. */
  Batch read(Source open, int[] places, Selection rows, Supply supply) {
    List<Integer> columns = pipeline.scan().columns();
    int held = open.copy.rows().columnCount();
    int[] wanted = new int[places.length];
    int count = 0;
    for (int place : places) {
      wanted[count] = columns.get(place);
      count += wanted[count] >= 0 && wanted[count] < held ? 1 : 0;
    }
    int[] stored = Arrays.copyOf(wanted, count);
    Batch values = guarded(() -> open.sieve.read(stored, rows, supply));
    Table schema = pipeline.scan().table();
    if (stored.length == places.length && held >= schema.fields().size()) {
      return values;
    }
    List<Column> all = new ArrayList<>(places.length);
    int taken = 0;
    for (int place : places) {
      int column = columns.get(place);
      all.add(
          column >= 0 && column < held
              ? WideNumerics.inFormOf(Plan.Scan.typeOf(schema, column), values.column(taken++))
              : derive(open, column, rows));
    }
    return new Batch(rows.count(), all);
  }

  /** Runs a step that touches the copy. Whatever goes wrong in it is this node's fault. */
  <T> T guarded(Supplier<T> step) {
    try {
      return step.get();
    } catch (RuntimeException error) {
      next = piece.end();
      WinnowException cause = WinnowException.of(error);
      boolean damaged = cause.state().equals(SqlState.DATA_CORRUPTED);
      if (damaged && copy != null) {
        store.reportDamage(table, piece.extent());
      } else if (cause.state().equals(SqlState.INTERNAL)) {
        LOG.error("Reading extent {} failed", piece.extent(), error);
      }
      throw new Unreadable(
          new Page.Lack(piece.extent(), damaged, cause.getMessage()), ColdBytes.areAwaited(cause));
    }
  }

  @Override
  public synchronized void close() {
    if (copy != null) {
      copy.close();
      copy = null;
      source = null;
    }
  }

  static int windowOf(int offset) {
    return offset - offset % Segment.WINDOW_ROWS;
  }

  private Copy copy() {
    if (copy != null) {
      return copy;
    }
    Copy opened = store.open(state, table, piece.extent());
    copy = opened;
    if (piece.end() > Math.min(opened.seqs().rows(), opened.rows().rows())) {
      throw new WinnowException(SqlState.UNAVAILABLE, "the copy ends before row " + piece.end());
    }
    return opened;
  }

  private int firstRow(Copy opened) {
    long wanted = Math.max(request.firstSeq(), pipeline.pushdown().firstSeq());
    return opened.seqs().rowsBelow(Math.max(wanted, request.floor()));
  }

  private int endRow(Copy opened) {
    return opened.seqs().rowsBelow(Math.min(request.watermark(), pipeline.pushdown().endSeq()));
  }

  private Source open() {
    Copy opened = copy();
    int from = firstRow(opened);
    int to = endRow(opened);
    List<Condition> conditions = conditionsFor(opened.rows());
    HiddenColumns hidden = new HiddenColumns(piece.extent(), opened);
    RoaringBitmap losers = hidden.losersFor(pipeline.scan());
    if ((pipeline.scan().mode() == Plan.Mode.EXCLUDED && losers.isEmpty())
        || conditions.stream().anyMatch(condition -> rulesOut(condition, opened.rows()))) {
      return new Source(
          opened, hidden, losers, null, Sieve.plain(opened.rows(), List.of()), from, from);
    }
    Sieve sieve;
    if (piece.rows() < ROWS_WORTH_SUMMARIES || conditions.isEmpty()) {
      sieve = Sieve.plain(opened.rows(), conditions);
    } else if (opened.rows() instanceof Segment) {
      sieve = Sieve.of(opened.rows(), conditions);
    } else {
      sieve = tails.sieve(state, piece.extent(), opened, conditions);
    }
    if (pipeline.pagesByKey()
        && opened.rows() instanceof Segment segment
        && Morsel.isNarrow(segment)) {
      sieve =
          keyRanges.sieve(
              piece.extent(),
              segment,
              pipeline.scan().table().key().getFirst(),
              pipeline::wantedKeys,
              sieve);
    }
    int likely = 0;
    int end = Math.min(to, piece.end());
    for (int at = windowOf(Math.max(from, piece.start())); at < end; at += Segment.WINDOW_ROWS) {
      likely += sieve.mayPass(at) ? Segment.WINDOW_ROWS : 0;
    }
    likelyRows = likely;
    return new Source(opened, hidden, losers, outdated(opened), sieve, from, to);
  }

  private @Nullable OutdatedRows outdated(Copy opened) {
    return latest.outdated(pipeline.scan(), opened, piece);
  }

  /** The filter's, and a top-N's bound so far, unless that would drop NULLs that come first. */
  private List<Condition> conditionsFor(Rows rows) {
    List<Condition> conditions =
        pipeline.pushdown().conditions().stream().map(one -> asStored(one, rows)).toList();
    Cutoff cutoff = pipeline.cutoff();
    int column = cutoff == null ? -1 : pipeline.scan().columns().get(cutoff.place());
    Condition bound =
        cutoff == null || column < 0 || column >= rows.columnCount()
            ? null
            : cutoff.condition(column);
    boolean keepsNulls = cutoff != null && cutoff.takesNullsFirst();
    if (bound == null
        || (keepsNulls && !(rows instanceof Segment segment && !segment.hasNulls(column)))) {
      return conditions;
    }
    return Stream.concat(Stream.of(bound), conditions.stream()).toList();
  }

  private Condition asStored(Condition condition, Rows rows) {
    return condition instanceof Condition.AnyBytes(int column, List<byte[]> values)
            && pipeline.scan().table().holdsLongs(column, rows.columnCount())
        ? new Condition.AnyLong(column, WideNumerics.asLongs(values))
        : condition;
  }

  /** A column that was added later is NULL here, so no row passes. */
  private boolean rulesOut(Condition condition, Rows rows) {
    return condition.column() >= rows.columnCount()
        || (pipeline.scan().mode().dropsLosers()
            && piece.rows() >= ROWS_WORTH_SUMMARIES
            && rows instanceof Segment segment
            && !segment.anyWinnerMayPass(condition));
  }

  private Column derive(Source open, int column, Selection rows) {
    return column >= 0
        ? Column.allNull(Plan.Scan.typeOf(pipeline.scan().table(), column), rows.count())
        : guarded(() -> open.hidden.read(column, rows));
  }
}
