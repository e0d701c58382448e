package winnow.lab.larchmere;

import java.util.Locale;

/**
 * Everything that decides a run's rows.
 *
 * @param skew the exponent of the feeds' Zipf law; 0 makes them equal
 * @param hogShare when above 0, the share of all rows that the first feed sends
 * @param resendEvery one row in this many repeats a key; 0 for none
 * @param padBytes when above 0, each row has a further text column of this length
 * @param sources how many of the feeds the Zipf law is over. The others are further connections of
 *     those that send more than {@code mostShare} of the rows, to the same node. Any beyond those
 *     send only when all feeds send alike.
 * @param evenRows this many of the table's first rows come from all feeds alike
 */
public record Shape(
    long seed,
    long rows,
    Keys keys,
    int feeds,
    double skew,
    double hogShare,
    int resendEvery,
    int tables,
    int padBytes,
    int sources,
    double mostShare,
    long evenRows) {
  private static final long LEAST_ROWS_PER_DAY = 5_000_000;
  private static final double LEAST_CONNECTION_SHARE = 0.0001;
  private static final int DAYS = 80;

  /** The forms of {@code trade_id}. */
  public enum Keys {
    /** Venue, date and a counter: 24 characters. */
    VENUE,
    /** 32 hexadecimal digits. */
    RANDOM,
    /** A venue key and 48 hexadecimal digits: 73 characters. */
    LONG
  }

  public Shape {
    if (rows < 1 || feeds < tables || tables < 1 || resendEvery == 1 || resendEvery < 0) {
      throw new IllegalArgumentException(
          "a run needs rows, a feed for each table, and --resend-every other than 1");
    }
  }

  /** With one connection for each feed. */
  public Shape(
      long seed,
      long rows,
      Keys keys,
      int feeds,
      double skew,
      double hogShare,
      int resendEvery,
      int tables,
      int padBytes) {
    this(seed, rows, keys, feeds, skew, hogShare, resendEvery, tables, padBytes, feeds, 1, 0);
  }

  /**
   * The same rows from each node, with no connection carrying more than {@code share} of all. They
   * follow {@code history} even rows, and there are at least {@code leastFeeds} feeds.
   */
  public Shape spread(double share, long history, int leastFeeds) {
    if (!(share >= LEAST_CONNECTION_SHARE && share <= 1)) {
      throw new IllegalArgumentException("--connection-share takes 0.0001 to 1");
    }
    int all = Math.max(leastFeeds, Workload.sourceOfEachFeed(sourceShares(), share).length);
    return new Shape(
        seed,
        rows,
        keys,
        all,
        skew,
        hogShare,
        resendEvery,
        tables,
        padBytes,
        sources,
        share,
        history);
  }

  double[] sourceShares() {
    double[] shares = Zipf.shares(sources, skew);
    if (hogShare > 0 && sources > 1) {
      double scale = (1 - hogShare) / (1 - shares[0]);
      for (int feed = 0; feed < shares.length; feed++) {
        shares[feed] = feed == 0 ? hogShare : shares[feed] * scale;
      }
    }
    return shares;
  }

  /** Larchmere as it is specified. */
  public static Shape standard(long seed, long rows, Keys keys) {
    return new Shape(seed, rows, keys, 200, 1, 0, 200, 1, 0);
  }

  public long rowsPerDay() {
    return Math.max(LEAST_ROWS_PER_DAY, rows / DAYS);
  }

  public String describe() {
    return "trades from %d feeds over %d connections, %,d to a day, with %s keys and seed %d"
        .formatted(sources, feeds, rowsPerDay(), keys.name().toLowerCase(Locale.ROOT), seed);
  }

  public String toText() {
    return "%d %d %s %d %s %s %d %d %d %d %s %d"
        .formatted(
            seed,
            rows,
            keys,
            feeds,
            skew,
            hogShare,
            resendEvery,
            tables,
            padBytes,
            sources,
            mostShare,
            evenRows);
  }

  public static Shape fromText(String text) {
    String[] words = text.split(" ");
    return new Shape(
        Long.parseLong(words[0]),
        Long.parseLong(words[1]),
        Keys.valueOf(words[2]),
        Integer.parseInt(words[3]),
        Double.parseDouble(words[4]),
        Double.parseDouble(words[5]),
        Integer.parseInt(words[6]),
        Integer.parseInt(words[7]),
        Integer.parseInt(words[8]),
        Integer.parseInt(words[9]),
        Double.parseDouble(words[10]),
        Long.parseLong(words[11]));
  }
}
