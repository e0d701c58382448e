package winnow.lab.larchmere;

import java.util.stream.IntStream;

/**
 * The Larchmere trades. A winner is a pure function of the seed, its feed and its ordinal (how many
 * new keys that feed sent before it), so any answer can be recomputed with no memory per row.
 */
public final class Workload {
  public static final int ACCOUNTS = 50_000;
  public static final int SYMBOLS = 8_000;
  static final int MAX_LATE_DAYS = 3650;
  private static final int MIN_LATE_DAYS = 365;
  private static final int LATE_EVERY = 1000;
  private static final int OPENING_MILLIS = 8 * 3_600_000;
  private static final int TRADING_MILLIS = 9 * 3_600_000;
  private static final long GOLDEN = 0x9E3779B97F4A7C15L;
  private static final Zipf ACCOUNT = new Zipf(ACCOUNTS);
  private static final Zipf SYMBOL = new Zipf(SYMBOLS);

  private final Shape shape;
  private final long salt;
  private final double[] shares;
  private final int[] sources;
  private final long[] winnersPerDay;
  private final int evenDays;
  private final long evenWinnersPerDay;

  public Workload(Shape shape) {
    this.shape = shape;
    salt = mix(shape.seed());
    double[] whole = shape.sourceShares();
    sources = sourceOfEachFeed(whole, shape.mostShare());
    shares =
        IntStream.of(sources)
            .mapToDouble(source -> whole[source] / Math.ceil(whole[source] / shape.mostShare()))
            .toArray();
    evenDays = (int) Math.ceilDiv(shape.evenRows(), shape.rowsPerDay());
    evenWinnersPerDay = Math.max(1, winnersAmong(0, shape.rowsPerDay() / shape.feeds()));
    winnersPerDay =
        IntStream.range(0, shape.feeds())
            .mapToLong(
                feed ->
                    feed < shares.length
                        ? Math.max(1, winnersAmong(feed, usualRows(feed, shape.rowsPerDay())))
                        : evenWinnersPerDay)
            .toArray();
  }

  /** A bijection that scatters bits (the finalizer of SplitMix64). */
  static long mix(long value) {
    long bits = (value ^ (value >>> 30)) * 0xBF58476D1CE4E5B9L;
    bits = (bits ^ (bits >>> 27)) * 0x94D049BB133111EBL;
    return bits ^ (bits >>> 31);
  }

  public Shape shape() {
    return shape;
  }

  static int[] sourceOfEachFeed(double[] shares, double mostShare) {
    return IntStream.range(0, shares.length)
        .flatMap(
            source ->
                IntStream.range(0, (int) Math.ceil(shares[source] / mostShare)).map(_ -> source))
        .toArray();
  }

  /** Connections with one source go to one node. */
  public int sourceOf(int feed) {
    return feed < sources.length ? sources[feed] : feed;
  }

  /** Its part of the usual mix, which is 0 for a feed that sends only when all send alike. */
  public double share(int feed) {
    return feed < shares.length ? shares[feed] : 0;
  }

  /** The feeds with a share come first, and there are this many. */
  public int usualFeeds() {
    return shares.length;
  }

  public int tableOf(int feed) {
    return feed % shape.tables();
  }

  public static String tableName(int table) {
    return table == 0 ? "trades" : "trades_" + table;
  }

  public String createTable(String name) {
    return "CREATE TABLE IF NOT EXISTS "
        + name
        + " (feed_id int, trade_id text PRIMARY KEY, business_time timestamp, account text,"
        + " symbol text, side text, quantity bigint, price numeric(18,4), amount numeric(18,2)"
        + (shape.padBytes() > 0 ? ", note text)" : ")");
  }

  /** How many of the run's first {@code position} rows are this feed's. */
  public long rowsBefore(int feed, long position) {
    long even = Math.min(position, shape.evenRows());
    return evenRows(feed, even) + usualRows(feed, position - even);
  }

  /** How many of these rows are this feed's, when all send alike. */
  public long evenRows(int feed, long rows) {
    return (rows + feed) / shape.feeds();
  }

  /** How many of these rows are this feed's, in the usual mix. */
  public long usualRows(int feed, long rows) {
    if (feed > 0) {
      return (long) (rows * share(feed));
    }
    long rest = rows;
    for (int other = 1; other < shares.length; other++) {
      rest -= usualRows(other, rows);
    }
    return rest;
  }

  /** How many of a feed's first {@code rows} rows have a new key. */
  public long winnersAmong(int feed, long rows) {
    int every = shape.resendEvery();
    if (every == 0) {
      return rows;
    }
    long block = rows / every;
    return rows - block - (resendRow(feed, block) < rows ? 1 : 0);
  }

  /** Each feed's winners once the whole run is sent. */
  public long[] finalWinners() {
    return winnersBefore(shape.rows());
  }

  /** Each feed's winners among the run's first rows. */
  public long[] winnersBefore(long position) {
    return IntStream.range(0, shape.feeds())
        .mapToLong(feed -> winnersAmong(feed, rowsBefore(feed, position)))
        .toArray();
  }

  /** The one row of a block that repeats a key. It is never the block's first. */
  long resendRow(int feed, long block) {
    int every = shape.resendEvery();
    return every == 0
        ? Long.MAX_VALUE
        : block * every + 1 + (bits(feed, block, 4) >>> 1) % (every - 1);
  }

  public long winnersPerDay(int feed) {
    return winnersPerDay[feed];
  }

  /** The business day of a feed's winner, unless that is a late row. */
  public int dayOf(int feed, long ordinal) {
    long afterEven = ordinal - evenDays * evenWinnersPerDay;
    return (int)
        (afterEven < 0 ? ordinal / evenWinnersPerDay : evenDays + afterEven / winnersPerDay[feed]);
  }

  /** The ordinal of a feed's first winner on that day. */
  public long firstOf(int feed, int day) {
    int even = Math.min(day, evenDays);
    return even * evenWinnersPerDay + (day - even) * winnersPerDay[feed];
  }

  /** Independent random bits for each stream; for one stream, different for every row. */
  long bits(int feed, long ordinal, int stream) {
    return mix((((long) feed << 40 | ordinal) ^ salt) * GOLDEN + stream * 0xD1B54A32D192ED03L);
  }

  /** Fills in a winner. */
  public Trade winner(int feed, long ordinal, Trade trade) {
    int day = dayOf(feed, ordinal);
    long perDay = day < evenDays ? evenWinnersPerDay : winnersPerDay[feed];
    trade.keyFeed = feed;
    trade.keyOrdinal = ordinal;
    trade.keyDay = day;
    trade.keyCounter = (int) (ordinal - firstOf(feed, day));
    trade.feed = feed;
    trade.millisOfDay =
        OPENING_MILLIS + (int) ((double) trade.keyCounter / perDay * TRADING_MILLIS);
    return terms(feed, ordinal, day, trade);
  }

  /** Fills in only what reports add up or group by, which is quicker. */
  Trade terms(int feed, long ordinal, int day, Trade trade) {
    long terms = bits(feed, ordinal, 0);
    trade.day = day;
    if ((int) (terms >>> 40) % LATE_EVERY == 0) {
      trade.day = -MIN_LATE_DAYS - (int) ((mix(terms) >>> 1) % (MAX_LATE_DAYS - MIN_LATE_DAYS));
    }
    trade.account = ACCOUNT.draw(bits(feed, ordinal, 1));
    trade.symbol = SYMBOL.draw(bits(feed, ordinal, 2));
    trade.buy = (terms & 1) == 0;
    trade.quantity = 1 + (int) ((((terms >>> 1) & 0xFFFFF) * 10_000) >>> 20);
    long usualPrice = 10_000 + (mix(trade.symbol + salt) >>> 41);
    trade.price = usualPrice + ((usualPrice * ((terms >>> 21) & 0xFFFF)) >>> 21);
    return priced(trade);
  }

  /** Turns a winner into another feed's conflicting report of the same trade. */
  public static void contradict(Trade trade, int feed) {
    trade.feed = feed;
    trade.quantity += 7;
    trade.day += (int) (trade.keyOrdinal & 1);
    priced(trade);
  }

  /** About how many times as often the most common pair of account and symbol trades. */
  static int rarity(int account, int symbol) {
    return ACCOUNT.rank(account) * SYMBOL.rank(symbol);
  }

  static Trade priced(Trade trade) {
    trade.cents = (trade.price * trade.quantity + 50) / 100;
    return trade;
  }
}
