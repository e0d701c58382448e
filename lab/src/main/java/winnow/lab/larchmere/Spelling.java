package winnow.lab.larchmere;

import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** How a trade's values are written. Names sort as their ids do. */
public final class Spelling {
  static final LocalDate FIRST_DAY = LocalDate.of(2026, 1, 5);
  private static final int DAYS_AHEAD = 20_000;
  private static final int ACCOUNT_PREFIX = 'A' << 24 | 'C' << 16 | 'C' << 8 | '-';
  private static final byte[] BUY = ascii("BUY");
  private static final byte[] SELL = ascii("SELL");
  private static final byte[][] DATES = dates(DateTimeFormatter.ISO_LOCAL_DATE);
  private static final byte[][] COMPACT_DATES = dates(DateTimeFormatter.BASIC_ISO_DATE);
  private static final int[] SYMBOLS =
      IntStream.range(0, Workload.SYMBOLS).map(id -> letters(id * 57)).toArray();

  private Spelling() {}

  static byte[] ascii(String text) {
    return text.getBytes(StandardCharsets.US_ASCII);
  }

  private static byte[][] dates(DateTimeFormatter format) {
    return IntStream.range(-Workload.MAX_LATE_DAYS, DAYS_AHEAD)
        .mapToObj(day -> ascii(FIRST_DAY.plusDays(day).format(format)))
        .toArray(byte[][]::new);
  }

  private static int letters(int id) {
    return 0x41414141
        + ((id / 17_576) << 24 | (id / 676 % 26) << 16 | (id / 26 % 26) << 8 | (id % 26));
  }

  static void key(Workload workload, Trade trade, Bytes out) {
    Shape.Keys keys = workload.shape().keys();
    int feed = trade.keyFeed;
    long ordinal = trade.keyOrdinal;
    if (keys != Shape.Keys.RANDOM) {
      int counter = trade.keyCounter;
      out.int32(letters(feed)).put('-').put(COMPACT_DATES[trade.keyDay + Workload.MAX_LATE_DAYS]);
      out.put('-').digits(0, 2).digits(counter / 10_000, 4).digits(counter % 10_000, 4);
    }
    if (keys == Shape.Keys.LONG) {
      out.put('-').hex(workload.bits(feed, ordinal, 5));
    }
    if (keys != Shape.Keys.VENUE) {
      out.hex(workload.bits(feed, ordinal, 6)).hex(workload.bits(feed, ordinal, 7));
    }
  }

  static void time(Trade trade, Bytes out) {
    int seconds = trade.millisOfDay / 1000;
    out.put(DATES[trade.day + Workload.MAX_LATE_DAYS]).put(' ').digits(seconds / 3600, 2);
    out.put(':').digits(seconds / 60 % 60, 2).put(':').digits(seconds % 60, 2);
    out.put('.').digits(trade.millisOfDay % 1000, 3);
  }

  static void account(int id, Bytes out) {
    out.int32(ACCOUNT_PREFIX).digits(10 + id / 10_000, 2).digits(id % 10_000, 4);
  }

  static void symbol(int id, Bytes out) {
    out.int32(SYMBOLS[id]);
  }

  static byte[] side(Trade trade) {
    return trade.buy ? BUY : SELL;
  }

  static void note(Workload workload, Trade trade, Bytes out) {
    int end = out.size() + workload.shape().padBytes();
    for (int stream = 8; out.size() < end; stream++) {
      out.hex(workload.bits(trade.keyFeed, trade.keyOrdinal, stream));
    }
    out.truncate(end);
  }

  static String text(Consumer<Bytes> writer) {
    Bytes out = new Bytes();
    writer.accept(out);
    return out.toString();
  }

  public static String key(Workload workload, Trade trade) {
    return text(out -> key(workload, trade, out));
  }

  public static String account(int id) {
    return text(out -> account(id, out));
  }

  public static String symbol(int id) {
    return text(out -> symbol(id, out));
  }

  public static String money(long cents) {
    return BigDecimal.valueOf(cents, 2).toPlainString();
  }

  /** For a sum of amounts, which passes 2^63 cents at about 40 billion rows. */
  static String unsignedMoney(long cents) {
    return new BigDecimal(Long.toUnsignedString(cents)).movePointLeft(2).toPlainString();
  }

  public static LocalDateTime midnight(int day) {
    return FIRST_DAY.plusDays(day).atStartOfDay();
  }

  /** The nine standard columns, as text. */
  public static List<String> values(Workload workload, Trade trade) {
    return List.of(
        String.valueOf(trade.feed),
        key(workload, trade),
        midnight(trade.day).plusNanos(trade.millisOfDay * 1_000_000L).toString(),
        account(trade.account),
        symbol(trade.symbol),
        trade.buy ? "BUY" : "SELL",
        String.valueOf(trade.quantity),
        BigDecimal.valueOf(trade.price, 4).toPlainString(),
        money(trade.cents));
  }
}
