package winnow.rows.segment;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.roaringbitmap.RoaringBitmap;
import winnow.base.host.Disk;
import winnow.base.host.DiskClaim;
import winnow.base.host.DiskFile;
import winnow.base.host.LocalDisk;
import winnow.base.row.Batch;
import winnow.base.row.Column;
import winnow.base.row.ColumnBuilder;
import winnow.base.row.DictColumn;
import winnow.base.row.LongColumn;
import winnow.base.row.SeqMap;
import winnow.base.row.SqlState;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.query.plan.Datum;

class SegmentTest {
  private static final long DAY = 86_400_000_000L;

  private final SplittableRandom random = new SplittableRandom(7);
  private Disk disk;

  /** So that these tests run the vector loops, where the processor has them. */
  @BeforeAll
  static void warmUp() {
    long deadline = System.nanoTime() + 60_000_000_000L;
    for (WarmUp loop :
        List.of(
            WideUnpacking.UNPACK_LONGS,
            WideUnpacking.UNPACK_INTS,
            WideUnpacking.MARK_LONGS,
            WideUnpacking.MARK_INTS)) {
      while (BitPacking.WIDE && !loop.isDone() && System.nanoTime() < deadline) {
        Thread.onSpinWait();
      }
      assertThat(!BitPacking.WIDE || loop.isDone()).as("the vector loop is in use").isTrue();
    }
  }

  @BeforeEach
  void openDisk(@TempDir Path folder) {
    disk = new LocalDisk(folder);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 63, 4096, 4097, 21_000})
  void everyShapeOfColumnReadsBackAsWritten(int rows) {
    Batch batch = shapes(rows);
    try (Segment segment = write(batch, RoaringBitmap.bitmapOf(0))) {
      segment.verify();
      assertThat(segment.rows()).isEqualTo(rows);
      assertThat(segment.losers()).isEqualTo(RoaringBitmap.bitmapOf(0));
      assertThat(segment.seqs().seqAt(rows - 1)).isEqualTo(1000 + rows - 1);
      int[] all = IntStream.range(0, segment.columnCount()).toArray();
      assertSame(segment.read(all, 0, rows), batch);
      for (double share : new double[] {0, 0.0005, 0.02, 0.6, 0.995}) {
        int from = random.nextInt(rows);
        int[] holes = IntStream.range(0, rows).filter(_ -> random.nextDouble() >= share).toArray();
        Selection picked = Selection.range(from, rows).without(holes, 0, holes.length);
        int[] expected =
            IntStream.range(from, rows).filter(r -> Arrays.binarySearch(holes, r) < 0).toArray();
        assertSame(
            segment.read(all, picked, Supply.reusing()), batch.gather(expected, expected.length));
      }
      System.gc();
      int[] one = {random.nextInt(rows)};
      assertSame(segment.fetch(all, one, 1), batch.gather(one, 1));
    }
  }

  @Test
  void singleRowsReadBackWithoutTheColumnsIndexesOnTheHeap() {
    int rows = 60 * Segment.WINDOW_ROWS + 5;
    Batch batch =
        Batch.of(
            longs(
                rows, row -> row % 9 == 0 ? null : Long.valueOf(row % 70 == 0 ? -DAY * row : row)),
            texts(rows, _ -> hex(32)),
            texts(rows, row -> row % 7 == 0 ? null : "A" + random.nextInt(30_000)));
    write(batch, new RoaringBitmap()).close();
    try (Segment segment = Segment.open(disk.open("segment"))) {
      assertSingleRows(segment, batch);
      assertThat(segment.heapBytes()).isLessThan(4000);
      checkConditions(segment, batch);
    }
  }

  @Test
  void singleRowsOfEveryShapeReadBack() {
    Batch batch = shapes(21_000);
    try (Segment segment = write(batch, new RoaringBitmap())) {
      assertSingleRows(segment, batch);
    }
  }

  private void assertSingleRows(Segment segment, Batch batch) {
    int[] all = IntStream.range(0, segment.columnCount()).toArray();
    for (int i = 0; i < 5000; i++) {
      int[] one = {i == 0 ? batch.rows() - 1 : random.nextInt(batch.rows())};
      assertSame(segment.fetch(all, one, 1), batch.gather(one, 1));
    }
  }

  @Test
  void damageToASliceOrItsChecksumIsFoundAndReachesNoSingleRow() {
    int rows = 20_000;
    Batch batch = Batch.of(longs(rows, _ -> random.nextLong()));
    try (Segment segment = write(batch, new RoaringBitmap());
        DiskFile file = disk.open("segment")) {
      byte[] good = disk.readAll("segment");
      for (int at = 0; at < 4000; at += 7) {
        file.write(at, new byte[] {(byte) (good[at] ^ 4)}, 0, 1);
        assertThatThrownBy(segment::verify).matches(SegmentTest::isDamage);
        assertThatThrownBy(
                () -> {
                  for (int[] one = {0}; one[0] < Segment.WINDOW_ROWS; one[0]++) {
                    assertSame(segment.fetch(new int[] {0}, one, 1), batch.gather(one, 1));
                  }
                })
            .matches(SegmentTest::isDamage);
        file.write(at, good, at, 1);
      }
    }
  }

  @Test
  void aRareValueOfALargeDictionaryIsSoughtOnlyWhereItIs() {
    int rows = 64 * Segment.WINDOW_ROWS;
    Batch batch =
        Batch.of(texts(rows, row -> row == 100 || row == 200_000 ? "rare" : "a" + row % 3000));
    try (Segment segment = write(batch, new RoaringBitmap())) {
      assertThat(windowsLeft(segment, equalTo(0, "rare"))).isEqualTo(4);
      assertThat(windowsLeft(segment, equalTo(0, "absent"))).isZero();
      assertThat(select(Sieve.of(segment, List.of(equalTo(0, "rare"))), rows, new int[0]))
          .containsExactly(100, 200_000);
    }
  }

  @Test
  void valuesThatOutgrowTheDictionaryOrABlockReadBack() {
    int rows = 160_000;
    Batch batch =
        Batch.of(
            texts(rows, row -> row < 30_000 ? "a" + row % 7 : row % 11 == 0 ? null : "b" + row),
            texts(rows, row -> row % 5000 == 17 ? "x".repeat(300_000 + row) : "y" + row % 3));
    try (Segment segment = write(batch, new RoaringBitmap())) {
      assertSame(segment.read(new int[] {0, 1}, 0, rows), batch);
      checkConditions(segment, batch);
    }
  }

  @Test
  void longValuesThatFollowAPatternOrRepeatThemselvesArePacked() {
    int rows = 3000;
    Column digits = texts(rows, _ -> longHex(1000));
    Column prose =
        texts(
            rows,
            row ->
                IntStream.range(0, 20)
                    .mapToObj(
                        i ->
                            "{\"venue\": \"XNAS\", \"order\": \"%s\", \"size\": %d}"
                                .formatted(hex(4 + i % 3), row))
                    .toList()
                    .toString());
    for (Column values : List.of(digits, prose)) {
      Batch batch = Batch.of(longs(rows, row -> (long) row), longs(rows, _ -> 1L), values);
      try (Segment segment = write(batch, new RoaringBitmap())) {
        assertSame(segment.read(new int[] {0, 1, 2}, 0, rows), batch);
        checkConditions(segment, batch);
      }
      assertThat((long) disk.readAll("segment").length).isLessThan(values.sizeBytes() * 53 / 100);
      disk.delete("segment");
    }
  }

  @Test
  void conditionsSelectWhatATestOfEachRowWould() {
    Batch batch = shapes(13_000);
    try (Segment segment = write(batch, new RoaringBitmap())) {
      checkConditions(segment, batch);
    }
  }

  @Test
  void aFewVeryOldTimesDoNotDefeatPruning() {
    int rows = 40 * Segment.WINDOW_ROWS;
    Column times =
        longs(
            rows, row -> row % 300 == 0 ? random.nextLong(1000 * DAY) : 2000 * DAY + row * 17_000L);
    try (Segment segment = write(Batch.of(times), new RoaringBitmap())) {
      assertThat(windowsLeft(segment, new Condition.Between(0, 1999 * DAY, 2000 * DAY - 1)))
          .isZero();
      assertThat(windowsLeft(segment, new Condition.Between(0, 500 * DAY, 501 * DAY)))
          .isLessThan(5);
      assertThat(segment.sizeBytes()).isLessThan(3L * rows);
    }
  }

  @Test
  void resentRowsFromAllOfHistoryDoNotKeepASegmentInAReadOfWinners() {
    int rows = 10 * Segment.WINDOW_ROWS;
    RoaringBitmap resent = new RoaringBitmap();
    IntStream.range(0, rows / 200).forEach(i -> resent.add(200 * i));
    IntFunction<Long> timeOf =
        row ->
            row % 200 == 0
                ? 1900 * DAY + row / 400 * DAY
                : row % 901 == 0 ? row * 99L : 2000 * DAY + row;
    try (Segment segment = write(Batch.of(longs(rows, timeOf)), resent)) {
      Condition oneDay = new Condition.Between(0, 1950 * DAY, 1951 * DAY - 1);
      assertThat(windowsLeft(segment, oneDay)).isPositive();
      assertThat(segment.anyWinnerMayPass(oneDay)).isFalse();
    }
  }

  @Test
  void absentValuesArePrunedInCodedPlainAndKeyColumns() {
    int rows = 20_000;
    Batch batch =
        Batch.of(
            longs(rows, _ -> 2 * random.nextLong(1L << 40)),
            texts(rows, row -> "venue" + row % 9),
            texts(rows, _ -> hex(32)));
    try (Segment segment = write(batch, new RoaringBitmap())) {
      int unpruned = 0;
      for (int i = 0; i < 100; i++) {
        long odd = 2 * random.nextLong(1L << 40) + 1;
        unpruned += Integer.signum(windowsLeft(segment, new Condition.Between(0, odd, odd)));
        unpruned += Integer.signum(windowsLeft(segment, equalTo(2, hex(32))));
        assertThat(windowsLeft(segment, equalTo(1, "venue" + (9 + i)))).isZero();
      }
      assertThat(unpruned).isLessThan(20);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 70_000})
  void totalsLessAnyOmittedRowsAreThoseOfTheRestOrAbsent(int rows) {
    Batch batch =
        Batch.of(
            longs(rows, row -> (long) row),
            texts(rows, row -> row % 7 == 0 ? null : "account " + random.nextInt(6000)),
            longs(
                rows, row -> row % 5 == 0 ? null : Long.valueOf((random.nextInt(90) - 45L) << 40)),
            longs(rows, row -> row % 3 == 0 ? null : Long.valueOf(random.nextInt() - 9)),
            longs(rows, _ -> Long.MAX_VALUE - random.nextInt(3)));
    RoaringBitmap losers = new RoaringBitmap();
    IntStream.range(0, rows).filter(_ -> random.nextInt(30) == 0).forEach(losers::add);
    try (Segment segment = write(batch, losers)) {
      assertThat(segment.totalsAddUp()).isTrue();
      assertThat(segment.totals(3, false)).as("too many values").isNull();
      for (int by : rows == 1 ? new int[] {Totals.WHOLE} : new int[] {Totals.WHOLE, 1, 2, 4}) {
        for (boolean ofLosers : new boolean[] {false, true}) {
          Totals totals = Objects.requireNonNull(segment.totals(by, ofLosers));
          assertThat(totals.sums(List.of(4))).as("would overflow").isFalse();
          Map<Datum, List<Long>> expected = new HashMap<>();
          int[] omitted =
              IntStream.range(0, rows)
                  .filter(row -> row % 11 == 3 && losers.contains(row) == ofLosers)
                  .toArray();
          for (int row = 0; row < rows; row++) {
            if (losers.contains(row) == ofLosers && row % 11 != 3) {
              Datum value = by < 0 ? new Datum.Word(0) : Datum.of(batch.column(by), row);
              boolean isNull = batch.column(3).isNull(row);
              long number = isNull ? 0 : ((LongColumn) batch.column(3)).values()[row];
              expected.merge(
                  value,
                  List.of(1L, number, isNull ? 1L : 0L),
                  (a, b) -> IntStream.range(0, 3).mapToObj(i -> a.get(i) + b.get(i)).toList());
            }
          }
          assertThat(groupsOf(totals, List.of(), omitted)).isEqualTo(expected);
          for (Datum value : expected.keySet().stream().limit(50).toList()) {
            Condition only = conditionOn(by, value, value, false);
            if (only != null) {
              assertThat(groupsOf(totals, List.of(only), omitted))
                  .isEqualTo(Map.of(value, expected.get(value)));
            }
          }
        }
      }
    }
  }

  private static Map<Datum, List<Long>> groupsOf(
      Totals totals, List<Condition> conditions, int[] omitted) {
    Map<Datum, List<Long>> groups = new HashMap<>();
    for (Batch batch : totals.read(conditions, List.of(3), omitted)) {
      for (int row = 0; row < batch.rows(); row++) {
        List<Long> numbers = new ArrayList<>();
        for (Column column : batch.columns().subList(1, 4)) {
          numbers.add(((LongColumn) column).values()[row]);
        }
        assertThat(groups.put(Datum.of(batch.column(0), row), numbers)).isNull();
      }
    }
    return groups;
  }

  @Test
  void equalRowsGiveEqualBytesInWhateverFormTheyCome() {
    Batch batch = shapes(9000);
    RoaringBitmap losers = new RoaringBitmap();
    IntStream.range(100, 6000).forEach(losers::add);
    try (Segment first = write(batch, losers);
        DiskFile file = disk.create("again", DiskClaim.UNLIMITED)) {
      RoaringBitmap asRun = RoaringBitmap.bitmapOfRange(100, 6000);
      long checksum =
          SegmentWriter.write(
              first, 9000, typesOf(batch), List.of(0, 1), first.seqs(), asRun, file);
      assertThat(checksum).isEqualTo(first.checksum());
      assertThat(disk.readAll("again")).isEqualTo(disk.readAll("segment"));
    }
  }

  @Test
  void everyFlippedByteIsFoundAndNoneReachesAnAnswer() {
    Batch batch =
        Batch.of(
            longs(90, row -> row == 5 ? Long.MAX_VALUE : row),
            texts(90, _ -> hex(6)),
            texts(90, row -> row % 9 == 0 ? null : "s" + row % 3));
    write(batch, RoaringBitmap.bitmapOf(3, 4)).close();
    byte[] good = disk.readAll("segment");
    for (int at = 0; at < good.length; at++) {
      byte[] bad = good.clone();
      bad[at] ^= (byte) (1 << random.nextInt(8));
      assertRefused(bad, batch);
    }
    for (int length = 0; length < good.length; length += 13) {
      assertRefused(Arrays.copyOf(good, length), batch);
    }
  }

  @Test
  void readersOfAStubsColdRowsShareWhatTheyDecode() {
    Batch batch = Batch.of(longs(900, row -> (long) row), texts(900, row -> "name " + row % 7));
    byte[] whole;
    try (Segment segment = write(batch, new RoaringBitmap());
        DiskFile stub = disk.create("stub", DiskClaim.UNLIMITED)) {
      segment.writeStub(List.of(0), stub);
      whole = disk.readAll("segment");
    }
    try (Segment stub = Segment.open(disk.open("stub"))) {
      long unusedBytes = stub.heapBytes();
      Batch first = stub.with(new Fetched(whole)).read(new int[] {1}, 0, 900);
      Batch second = stub.with(new Fetched(whole)).read(new int[] {1}, 0, 900);

      assertSame(second, Batch.of(batch.column(1)));
      assertThat(((DictColumn) second.column(0)).dictionary())
          .isSameAs(((DictColumn) first.column(0)).dictionary());
      assertThat(stub.heapBytes()).isGreaterThan(unusedBytes);
      assertThatThrownBy(() -> stub.read(new int[] {1}, 0, 900)).hasMessageContaining("expired");
    }
  }

  private static final class Fetched implements ColdBytes {
    private final byte[] whole;

    Fetched(byte[] whole) {
      this.whole = whole;
    }

    @Override
    public boolean has(long start, long end) {
      return true;
    }

    @Override
    public void require(long[] bounds) {}

    @Override
    public void read(long position, byte[] into, int length) {
      System.arraycopy(whole, (int) position, into, 0, length);
    }

    @Override
    public long aheadBytes() {
      return whole.length;
    }

    @Override
    public WinnowException reject(long start, long end) {
      throw new AssertionError("these bytes are sound");
    }
  }

  @Test
  void aStubHasOnlyItsKeyAndEveryFlippedByteOfItIsFound() {
    Batch batch =
        Batch.of(
            longs(90, row -> (long) row),
            texts(90, _ -> hex(32) + hex(32)),
            texts(90, _ -> hex(6)));
    try (Segment segment = write(batch, RoaringBitmap.bitmapOf(3, 4));
        DiskFile stub = disk.create("stub", DiskClaim.UNLIMITED)) {
      segment.writeStub(List.of(2, 0), stub);
    }
    byte[] good = disk.readAll("stub");
    assertThat(good).hasSizeLessThan(90 * 32);
    try (Segment stub = Segment.open(disk.open("stub"))) {
      stub.verify();
      assertSame(stub.read(new int[] {0, 2}, 0, 90), Batch.of(batch.column(0), batch.column(2)));
      assertThatThrownBy(() -> stub.read(new int[] {1}, 0, 90)).hasMessageContaining("expired");
    }
    try (DiskFile file = disk.open("stub")) {
      ThrowingCallable check =
          () -> {
            try (Segment stub = Segment.open(disk.open("stub"))) {
              stub.verify();
            }
          };
      for (int at = 0; at < good.length; at++) {
        file.write(at, new byte[] {(byte) (good[at] ^ (1 << random.nextInt(8)))}, 0, 1);
        assertThatThrownBy(check).matches(SegmentTest::isDamage);
        file.write(at, good, at, 1);
      }
      for (int length = good.length - 1; length >= 0; length--) {
        file.truncate(length);
        assertThatThrownBy(check).matches(SegmentTest::isDamage);
      }
    }
  }

  @Test
  void bytesThatGoBadAfterAGoodReadAreRefused() {
    try (Segment segment = write(Batch.of(longs(5000, row -> (long) row)), new RoaringBitmap());
        DiskFile file = disk.open("segment")) {
      segment.read(new int[] {0}, 0, 5000);
      file.write(100, new byte[] {-1, -1}, 0, 2);
      assertThatThrownBy(() -> segment.read(new int[] {0}, 0, 5000)).matches(SegmentTest::isDamage);
    }
  }

  private void assertRefused(byte[] bytes, Batch expected) {
    try (DiskFile file = disk.create("damaged", DiskClaim.UNLIMITED)) {
      file.write(0, bytes, 0, bytes.length);
    }
    assertThatThrownBy(
            () -> {
              try (Segment segment = Segment.open(disk.open("damaged"))) {
                assertThat(segment.losers()).isEqualTo(RoaringBitmap.bitmapOf(3, 4));
                assertSame(segment.read(new int[] {0, 1, 2}, 0, expected.rows()), expected);
                segment.verify();
              }
            })
        .matches(SegmentTest::isDamage);
  }

  private static boolean isDamage(Throwable thrown) {
    return thrown instanceof WinnowException e && e.state().equals(SqlState.DATA_CORRUPTED);
  }

  private void checkConditions(Segment segment, Batch batch) {
    int rows = batch.rows();
    LogSummaries log = new LogSummaries();
    for (int column = 0; column < batch.columns().size(); column++) {
      for (int round = 0; round < 8; round++) {
        Datum a = Datum.of(batch.column(column), random.nextInt(rows));
        Datum b = round % 2 == 0 ? a : Datum.of(batch.column(column), random.nextInt(rows));
        Condition condition = conditionOn(column, a, b, round % 4 < 2);
        if (condition != null) {
          int[] holes = IntStream.range(0, rows).filter(_ -> random.nextInt(200) == 0).toArray();
          Column values = batch.column(column);
          int[] expected =
              IntStream.range(0, rows)
                  .filter(row -> Arrays.binarySearch(holes, row) < 0)
                  .filter(row -> passes(condition, Datum.of(values, row), a, b))
                  .toArray();
          assertThat(segment.anyWinnerMayPass(condition) || expected.length == 0).isTrue();
          assertThat(select(Sieve.of(segment, List.of(condition)), rows, holes))
              .isEqualTo(expected);
          assertThat(select(Sieve.of(new Held(batch), List.of(condition)), rows, holes))
              .isEqualTo(expected);
          assertThat(select(log.sieve(new Held(batch), List.of(condition), rows), rows, holes))
              .isEqualTo(expected);
        }
      }
    }
  }

  private static Condition conditionOn(int column, Datum a, Datum b, boolean asRange) {
    if (a instanceof Datum.Word(long x) && b instanceof Datum.Word(long y)) {
      long low = Math.min(x, y);
      long high = Math.max(x, y);
      return asRange
          ? new Condition.Between(column, low, high)
          : new Condition.AnyLong(column, x == y ? new long[] {x} : new long[] {low, high});
    }
    if (a instanceof Datum.Bytes(byte[] x) && b instanceof Datum.Bytes(byte[] y)) {
      int order = Arrays.compareUnsigned(x, y);
      return new Condition.AnyBytes(
          column, order == 0 ? List.of(x) : order < 0 ? List.of(x, y) : List.of(y, x));
    }
    return null;
  }

  private static boolean passes(Condition condition, Datum value, Datum a, Datum b) {
    if (condition instanceof Condition.Between(_, long low, long high)) {
      return value instanceof Datum.Word(long number) && low <= number && number <= high;
    }
    return value.equals(a) || value.equals(b);
  }

  private static int[] select(Sieve sieve, int rows, int[] holes) {
    IntStream.Builder found = IntStream.builder();
    for (int from = 0; from < rows; from += Segment.WINDOW_ROWS) {
      int to = Math.min(rows, from + Segment.WINDOW_ROWS);
      int first = Selection.lowerBound(holes, 0, holes.length, from);
      int end = Selection.lowerBound(holes, 0, holes.length, to);
      Selection passing = sieve.select(Selection.range(from, to).without(holes, first, end));
      Arrays.stream(passing.offsets(), 0, passing.count()).forEach(found::add);
    }
    return found.build().toArray();
  }

  private static int windowsLeft(Segment segment, Condition condition) {
    Sieve sieve = Sieve.of(segment, List.of(condition));
    int windows = Math.ceilDiv(segment.rows(), Segment.WINDOW_ROWS);
    return (int)
        IntStream.range(0, windows).filter(w -> sieve.mayPass(w * Segment.WINDOW_ROWS)).count();
  }

  private static Condition equalTo(int column, String value) {
    return new Condition.AnyBytes(column, List.of(value.getBytes(UTF_8)));
  }

  private Batch shapes(int rows) {
    List<Column> columns = new ArrayList<>();
    columns.add(longs(rows, _ -> random.nextLong()));
    columns.add(texts(rows, row -> "XNAS-20270105-" + (100_000 + row)));
    columns.add(longs(rows, _ -> 42L));
    columns.add(longs(rows, _ -> null));
    columns.add(
        longs(rows, row -> row % 97 == 0 ? Long.MIN_VALUE : row % 89 == 0 ? Long.MAX_VALUE : row));
    columns.add(longs(rows, row -> row % 50 == 0 ? -DAY * random.nextInt(999) : row * 1000L));
    columns.add(longs(rows, row -> row % 3 == 0 ? null : Long.valueOf(-100L * random.nextInt(50))));
    columns.add(longs(rows, row -> row % 500 == 0 ? random.nextLong() : 7));
    for (int width : new int[] {1, 7, 31, 33, 56, 57, 63}) {
      columns.add(longs(rows, _ -> random.nextLong() >>> (64 - width)));
    }
    columns.add(texts(rows, _ -> hex(32)));
    columns.add(texts(rows, _ -> null));
    columns.add(texts(rows, _ -> ""));
    columns.add(texts(rows, _ -> random.nextBoolean() ? "BUY" : "SELL"));
    columns.add(texts(rows, row -> row % 7 == 0 ? null : "account-number-" + random.nextInt(700)));
    columns.add(texts(rows, _ -> "\0".repeat(random.nextInt(15))));
    columns.add(texts(rows, _ -> "A" + random.nextInt(3000)));
    columns.add(texts(rows, row -> row % 5 == 0 ? null : hex(8 + random.nextInt(9))));
    columns.add(texts(rows, row -> "é" + row + "z".repeat(random.nextInt(400))));
    columns.add(texts(rows, row -> row % 9 == 0 ? null : longHex(297 + row % 5)));
    ColumnBuilder binary = new ColumnBuilder(Type.Form.BYTES, rows);
    byte[] value = new byte[16];
    for (int row = 0; row < rows; row++) {
      random.nextBytes(value);
      Arrays.fill(value, 0, row < 5000 ? 10 : 0, (byte) 0);
      binary.addBytes(value, 0, value.length);
    }
    columns.add(binary.build());
    return new Batch(rows, columns);
  }

  private String longHex(int digits) {
    return digits <= 32 ? hex(digits) : hex(32) + longHex(digits - 32);
  }

  private String hex(int digits) {
    return "%016x%016x".formatted(random.nextLong(), random.nextLong()).substring(0, digits);
  }

  private static Column longs(int rows, IntFunction<Long> valueOf) {
    ColumnBuilder builder = new ColumnBuilder(Type.Form.LONG, rows);
    for (int row = 0; row < rows; row++) {
      Long value = valueOf.apply(row);
      if (value == null) {
        builder.addNull();
      } else {
        builder.addLong(value);
      }
    }
    return builder.build();
  }

  private static Column texts(int rows, IntFunction<String> valueOf) {
    ColumnBuilder builder = new ColumnBuilder(Type.Form.BYTES, rows);
    for (int row = 0; row < rows; row++) {
      String value = valueOf.apply(row);
      if (value == null) {
        builder.addNull();
      } else {
        builder.addString(value);
      }
    }
    return builder.build();
  }

  private Segment write(Batch batch, RoaringBitmap losers) {
    int rows = batch.rows();
    DiskFile file = disk.create("segment", DiskClaim.UNLIMITED);
    SegmentWriter.write(
        new Held(batch),
        rows,
        typesOf(batch),
        List.of(0, 1),
        SeqMap.EMPTY.plus(rows, 1000),
        losers,
        file);
    Segment segment = Segment.open(file);
    assertThat(segment.summariesHold()).isTrue();
    return segment;
  }

  private static List<Type> typesOf(Batch batch) {
    return batch.columns().stream()
        .map(c -> c instanceof LongColumn ? Type.INT8 : Type.BYTEA)
        .toList();
  }

  private static void assertSame(Batch actual, Batch expected) {
    assertThat(actual.rows()).isEqualTo(expected.rows());
    for (int column = 0; column < expected.columns().size(); column++) {
      assertThat(actual.column(column).size()).isEqualTo(expected.rows());
      for (int row = 0; row < expected.rows(); row++) {
        Datum value = Datum.of(actual.column(column), row);
        if (!value.equals(Datum.of(expected.column(column), row))) {
          assertThat(value)
              .as("column %d, row %d", column, row)
              .isEqualTo(Datum.of(expected.column(column), row));
        }
      }
    }
  }
}
