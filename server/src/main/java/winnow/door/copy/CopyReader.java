package winnow.door.copy;

import java.time.ZoneId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.Field;
import winnow.base.row.SqlState;
import winnow.base.row.Table;
import winnow.base.row.WinnowException;
import winnow.base.value.Bytes;
import winnow.base.value.Spans;
import winnow.door.copy.Conversions.Bench;
import winnow.door.copy.FileWatcher.HeaderForm;
import winnow.rows.store.LogBlock;

/** Reads COPY data into checked batches that have every column of the table. */
public final class CopyReader implements Batches {
  private static final byte[] BYTE_ORDER_MARK = {(byte) 0xef, (byte) 0xbb, (byte) 0xbf};
  private static final int FIRST_BUFFER_BYTES = 2 << 10;
  private static final int USUAL_BUFFER_BYTES = 256 << 10;

  /** A buffer that a long row has made larger than this goes after that row. */
  private static final int KEPT_BUFFER_BYTES = 64 << 10;

  private static final int STEPS_IN_LONG_ROW = 16;
  private static final int BYTES_PER_COLUMN = 256;

  /** A long row is in the buffer, in its column and in its block. */
  private static final long COPIES_OF_ROW = 3;

  private static final int BUFFER_BYTES_PER_CELL = 8;
  private static final int LEAST_CELLS = 8 << 10;

  /** A bytea's hex digits double it. */
  public static final int MAX_LINE_BYTES = 2 * Target.MAX_ROW_BYTES;

  private final ByteSource source;
  private final CopyOptions options;
  private final ZoneId zone;
  private final ReaderMemory paid;
  private Target target;
  private @Nullable RowSplitter splitter;
  private @Nullable Bench bench;
  private byte[] buffer = new byte[FIRST_BUFFER_BYTES + RowSplitter.SLACK_BYTES];

  /** The buffer's size while no row is longer than that. */
  private int usualCapacity = FIRST_BUFFER_BYTES;

  /**
   * How much more to read before the next look for a long row's end. It grows with each look in
   * vain, as for a text of many lines, since each begins at the row's start.
   */
  private int leastStepBytes;

  private int start;
  private int end;
  private boolean last;
  private @Nullable FileWatcher watcher;
  private PointCheck points = PointCheck.stated();

  /** The buffers that other threads have been given to read, oldest first. */
  private final Deque<byte[]> lent = new ArrayDeque<>();

  private Predicate<byte[]> isBeingRead = _ -> false;

  public CopyReader(
      ByteSource source, Target target, CopyOptions options, ZoneId zone, ClientMemory memory) {
    this(source, target, options, zone, new ReaderMemory(memory));
  }

  /** It takes that memory over. */
  public CopyReader(
      ByteSource source, Target target, CopyOptions options, ZoneId zone, ReaderMemory paid) {
    this.source = source;
    this.target = target;
    this.options = options;
    this.zone = zone;
    this.paid = paid;
  }

  /**
   * Has it read a file that is no COPY. It then also refuses a header that disagrees with the
   * columns' places, which PostgreSQL passes over.
   */
  public CopyReader asFile(FileWatcher watcher) {
    this.watcher = watcher;
    return this;
  }

  public CopyReader checking(PointCheck points) {
    this.points = points;
    return this;
  }

  @Override
  public @Nullable Batch next() {
    return paid.read(this::readBatch);
  }

  private @Nullable Batch readBatch() {
    RowSplitter lines = splitter();
    bench = bench == null ? newBench() : bench;
    return split(lines, bench.cells(), () -> {})
        ? bench.converter().convert(buffer, bench.cells())
        : null;
  }

  /**
   * Reads all batches, those of a long statement on several threads.
   *
   * @param finish further work on a batch, for any thread
   * @param receiver gets the results in order, on the caller's thread
   */
  public <T> void readAll(Function<Batch, T> finish, Consumer<T> receiver) {
    try (Conversions<T> conversions =
        new Conversions<>(this::newBench, finish, receiver, paid.forHelpers())) {
      isBeingRead = conversions::isReading;
      for (boolean more = true; more; ) {
        more = paid.read(() -> convertBatch(conversions));
      }
    }
  }

  /** False, with all results handed on, if there was none. */
  private boolean convertBatch(Conversions<?> conversions) {
    RowSplitter lines = splitter();
    Bench next = conversions.take();
    if (!split(lines, next.cells(), conversions::deliverAll)) {
      conversions.deliverAll();
      return false;
    }
    boolean more = !last || start < end;
    if (conversions.convert(next, buffer, more && capacity() == USUAL_BUFFER_BYTES)
        && buffer != lent.peekLast()) {
      lent.add(buffer);
    }
    return true;
  }

  /**
   * Finds the next rows, if there are any.
   *
   * @param beforeFailing may throw the error of an earlier line
   */
  private boolean split(RowSplitter lines, Cells cells, Runnable beforeFailing) {
    cells.clear();
    if (!last && end - start < (isEnlarged() ? usualCapacity : capacity()) / 2) {
      // Or the rest of this buffer would make a small batch.
      fill(lines.line());
    }
    while (true) {
      try {
        start = lines.split(buffer, start, end, last, cells);
      } catch (WinnowException malformed) {
        beforeFailing.run();
        throw target.locate(malformed, lines.line(), null);
      }
      if (cells.rows > 0 || last) {
        leastStepBytes = 0;
        if (cells.rows == 0 && watcher != null) {
          watcher.end();
        }
        checkPoints(cells);
        return cells.rows > 0;
      }
      if (end - start == capacity()) {
        beforeFailing.run();
      }
      fill(lines.line());
    }
  }

  private void checkPoints(Cells cells) {
    for (int column = 0; column < target.width() && !points.isKnown(); column++) {
      Field field = target.field(column);
      boolean isNumber = field.type().kind().isNumber();
      for (int row = 0; isNumber && row < cells.rows; row++) {
        long span = cells.columns[column][row];
        if (span != Spans.NULL) {
          points.weigh(column, field, buffer, Spans.from(span), Spans.to(span), cells.lines[row]);
        }
      }
    }
    if (cells.rows == 0) {
      points.requireKnown(target);
    }
  }

  private RowSplitter splitter() {
    if (splitter == null) {
      paid.holdState((long) BYTES_PER_COLUMN * target.table().fields().size());
      fill(1);
      splitter = isBinary() ? new BinarySplitter() : beginLines();
    }
    return splitter;
  }

  private Bench newBench() {
    int bytes = Math.min(USUAL_BUFFER_BYTES, capacity());
    long cells = Math.max(LEAST_CELLS, bytes / BUFFER_BYTES_PER_CELL);
    long rows =
        Math.min(cells / target.width(), cells * BUFFER_BYTES_PER_CELL / target.overheadBytes());
    return new Bench(
        new Cells(target.width(), Math.clamp(rows, 1, LogBlock.MAX_ROWS)),
        new CellConverter(target, isBinary(), zone));
  }

  private boolean isBinary() {
    return options.format() == CopyOptions.Format.BINARY;
  }

  private RowSplitter beginLines() {
    int mark = BYTE_ORDER_MARK.length;
    // Programs write the text format, where the mark may begin the first row's text.
    boolean mayBeText =
        options.format() == CopyOptions.Format.TEXT
            && options.header() == CopyOptions.Header.NONE
            && target.field(0).type().kind().isText();
    if (!mayBeText && end >= mark && Arrays.equals(buffer, 0, mark, BYTE_ORDER_MARK, 0, mark)) {
      start = mark;
    }
    RowScanner scanner = new RowScanner(options);
    if (options.header() == CopyOptions.Header.NONE || start == end) {
      return rowsFrom(1, scanner, null, HeaderForm.NONE);
    }
    LineSplitter lines = new LineSplitter(options, scanner, target, 1, null, null);
    while (!scanner.scan(buffer, start, end, last)) {
      fill(1);
    }
    HeaderLine header = new HeaderLine(target.table(), this::columnFor, scanner, buffer);
    List<String> names = new ArrayList<>();
    start = lines.header(buffer, start, names);
    List<String> quoted =
        IntStream.range(0, names.size()).filter(scanner::isQuoted).mapToObj(names::get).toList();
    HeaderForm form =
        new HeaderForm(quoted, watcher != null && names.size() > 1 && names.getLast().isEmpty());
    if (form.endsWithDelimiter()) {
      names.removeLast();
    }
    if (options.header() == CopyOptions.Header.NAMES) {
      boolean spaced = isSpaced(names, target.table());
      boolean dropsSpaces =
          spaced && watcher != null && quoted.isEmpty() && options.nullText().isEmpty();
      requirePlainNames(names, target.table(), spaced && !dropsSpaces);
      target = target.withColumns(names.stream().map(this::columnFor).toList());
      boolean mayBeJoined = watcher != null || options.quoting() != CopyOptions.Quoting.ANYWHERE;
      LineSplitter rows = rowsFrom(lines.line(), scanner, mayBeJoined ? header : null, form);
      if (dropsSpaces) {
        rows.dropSpaces();
      }
      return rows;
    }
    if (options.header() == CopyOptions.Header.MATCH && !names.equals(target.names())) {
      String message = "the header line names " + names + ", expected " + target.names();
      throw target.locate(new WinnowException(SqlState.BAD_FILE, message), 1, null);
    }
    if (watcher == null) {
      return lines;
    }
    if (scanner.end() == scanner.next()) {
      requireOnlyColumns(names);
    }
    requireOwnPlaces(names);
    return rowsFrom(lines.line(), scanner, header, form);
  }

  private LineSplitter rowsFrom(
      long line, RowScanner scanner, @Nullable HeaderLine notAgain, HeaderForm form) {
    if (watcher != null) {
      watcher.begin(target, form);
    }
    return new LineSplitter(options, scanner, target, line, notAgain, watcher);
  }

  private String columnFor(String name) {
    String column = columnFor(target.table(), name);
    return watcher == null || target.table().indexOf(column) >= 0 ? column : watcher.column(name);
  }

  /** For a header without a line end, which could be a whole file that has lost them. */
  private void requireOnlyColumns(List<String> names) {
    Table table = target.table();
    if (names.stream().anyMatch(name -> table.indexOf(columnFor(name)) < 0)) {
      throw target.locate(
          new WinnowException(
              SqlState.BAD_FILE,
              "there is no line end, and the header has more than names of columns",
              "curl -d removes a file's line ends. Use --data-binary."),
          1,
          null);
    }
  }

  private void requireOwnPlaces(List<String> names) {
    for (int place = 0; place < names.size(); place++) {
      int own = target.names().indexOf(columnFor(names.get(place)));
      if (own >= 0 && own != place) {
        throw target.locate(
            new WinnowException(
                SqlState.BAD_FILE,
                "the header names "
                    + names
                    + ", but the values would go by position into "
                    + target.names(),
                "Leave the option header out to go by the names, or send the rows alone with header=false."),
            1,
            null);
      }
    }
  }

  private boolean isSpaced(List<String> names, Table table) {
    return options.quoting() != CopyOptions.Quoting.ANYWHERE
        && names.size() > 1
        && names.stream().skip(1).allMatch(name -> name.startsWith(" ") && table.indexOf(name) < 0);
  }

  private void requirePlainNames(List<String> names, Table table, boolean spaced) {
    String first = names.getFirst();
    if (names.size() == 1 && table.indexOf(first) < 0 && first.matches("(?s).*[,;|\t].*")) {
      throw target.locate(
          new WinnowException(
              SqlState.BAD_FILE,
              "the header \"" + first + "\" has another delimiter",
              "Name it by the option delimiter, which over HTTP goes in the URL."),
          1,
          null);
    }
    if (spaced) {
      throw target.locate(
          new WinnowException(
              SqlState.BAD_FILE,
              "a space follows each delimiter, and would become part of each text",
              "Remove those spaces, or use winnow load."),
          1,
          null);
    }
  }

  /** The column that a name in a file means: itself, or as SQL would read it without quotes. */
  public static String columnFor(Table table, String name) {
    return table.indexOf(name) >= 0 ? name : name.strip().toLowerCase(Locale.ROOT);
  }

  /**
   * Moves what is left to the front, and reads until the buffer is full or the input ends. A small
   * buffer grows meanwhile, so that a short statement makes one batch. One that a long row has
   * enlarged is not filled beyond that row, whose memory others may be waiting for.
   */
  private void fill(long line) {
    if (end - start == capacity()) {
      // The text of a saved row at the limit can be a little more than twice as long.
      if (capacity() >= (target.isForSavedRows() ? 2 : 1) * MAX_LINE_BYTES) {
        throw target.locate(lineTooLong(), line, null);
      }
      paid.holdRow(COPIES_OF_ROW * capacity() * 2);
      moveInto(new byte[capacity() * 2 + RowSplitter.SLACK_BYTES]);
    } else if (isEnlarged() && end - start < usualCapacity) {
      moveInto(new byte[usualCapacity + RowSplitter.SLACK_BYTES]);
      paid.holdRow(0);
    } else {
      moveInto(buffer == lent.peekLast() ? spareBuffer() : buffer);
    }
    int kept = end;
    while (!last && (end < capacity() || grow())) {
      int count = source.read(buffer, end, capacity() - end);
      last = count < 0;
      end += Math.max(0, count);
      if (isEnlarged() && count > 0 && end - kept >= leastStepBytes && mayEndRow(end - count)) {
        leastStepBytes = Math.min(2 * leastStepBytes + FIRST_BUFFER_BYTES, end / STEPS_IN_LONG_ROW);
        return;
      }
    }
  }

  private boolean mayEndRow(int from) {
    return isBinary()
        || Bytes.indexOf(buffer, from, end, (byte) '\n') < end
        || Bytes.indexOf(buffer, from, end, (byte) '\r') < end;
  }

  private byte[] spareBuffer() {
    return isBeingRead.test(lent.getFirst()) ? new byte[buffer.length] : lent.removeFirst();
  }

  public static WinnowException lineTooLong() {
    WinnowException large = Target.tooLarge("row", Target.MAX_ROW_BYTES);
    return new WinnowException(
        large.state(),
        large.getMessage(),
        "A quote that is never closed takes in the lines after it.");
  }

  private boolean grow() {
    // With a byte to spare, the end of the input is seen before the buffer is full.
    long expected = source.expected() > 0 ? end + 1L + source.expected() : 0;
    long grown = capacity() * (expected > 0 && capacity() == FIRST_BUFFER_BYTES ? 2L : 4L);
    int wanted = (int) Math.min(USUAL_BUFFER_BYTES, Math.max(expected, grown));
    // As much again is for its cells.
    boolean grows = wanted > capacity() && paid.tryBuffers(wanted * 2L);
    if (grows) {
      usualCapacity = wanted;
      moveInto(new byte[wanted + RowSplitter.SLACK_BYTES]);
    }
    return grows;
  }

  private void moveInto(byte[] next) {
    System.arraycopy(buffer, start, next, 0, end - start);
    buffer = next;
    end -= start;
    start = 0;
  }

  private boolean isEnlarged() {
    return capacity() > Math.max(usualCapacity, KEPT_BUFFER_BYTES);
  }

  private int capacity() {
    return buffer.length - RowSplitter.SLACK_BYTES;
  }

  @Override
  public void close() {
    paid.close();
  }
}
