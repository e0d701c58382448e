package winnow.lab.peers;

import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;

/** Quotes, fills, positions and tickets, in the sizes that the constants in kinds.txt assume. */
record Market(long seed) {
  private static final int SYMBOLS = 500;
  private static final int ACCOUNTS = 200;
  private static final int DAYS = 30;
  private static final LocalDate FIRST_DAY = LocalDate.of(2026, 1, 1);

  /** The last 10,000 fill a file of their own, which is what a tailing job finds new. */
  private static final int QUOTES = 2_010_000;

  private static final int FILLS = 100_000;
  private static final int WANTED = 600;
  private static final int TICKETS = 2_000_000;
  private static final String POSITION = "account integer, sym integer, day date";

  List<Table> write(Path dir) {
    long positions = (long) ACCOUNTS * SYMBOLS * DAYS;
    return List.of(
        new Table(
            "positions",
            POSITION + ", quantity bigint, cost numeric(12,2)",
            "account, sym, day",
            List.of(),
            List.of(),
            Table.writeRows(
                dir.resolve("positions"),
                positions,
                id -> position(id) + "," + dice(id).nextInt(1000) + "," + price(dice(-id)))),
        new Table(
            "wanted",
            "id integer, " + POSITION,
            "id",
            List.of(),
            List.of(),
            Table.writeRows(
                dir.resolve("wanted"),
                WANTED,
                id -> id + "," + position(dice(id).nextLong(positions)))),
        new Table(
            "tickets",
            "code text, account integer, sym integer, desk text, amount numeric(12,2)",
            "code",
            List.of("desk"),
            List.of(),
            Table.writeRows(dir.resolve("tickets"), TICKETS, this::ticket)),
        new Table(
            "fills",
            "id bigint, sym integer, ts bigint, price numeric(12,2)",
            "id",
            List.of(),
            List.of("ts"),
            Table.writeRows(dir.resolve("fills"), FILLS, id -> tick(id, 200, dice(~id)))),
        new Table(
            "quotes",
            "id bigint, sym integer, ts bigint, bid numeric(12,2)",
            "id",
            List.of(),
            List.of("sym, ts", "ts"),
            Table.writeRows(dir.resolve("quotes"), QUOTES, id -> tick(id, 10, dice(id)))));
  }

  private SplittableRandom dice(long id) {
    return Shop.dice(seed, id);
  }

  private static String position(long id) {
    return id / SYMBOLS % ACCOUNTS
        + ","
        + id % SYMBOLS
        + ","
        + FIRST_DAY.plusDays(id / SYMBOLS / ACCOUNTS);
  }

  /** Times never repeat within a table, so the last quote before a fill is one row. */
  private static String tick(long id, int spacing, SplittableRandom random) {
    long time = id * spacing + random.nextInt(spacing);
    return id + "," + random.nextInt(SYMBOLS) + "," + time + "," + price(random);
  }

  private String ticket(long id) {
    SplittableRandom random = dice(id);
    return String.join(
        ",",
        HexFormat.of().toHexDigits(random.nextLong()),
        "" + random.nextInt(20_000),
        "" + random.nextInt(SYMBOLS),
        "desk-" + random.nextInt(40),
        "" + price(random));
  }

  private static BigDecimal price(SplittableRandom random) {
    return BigDecimal.valueOf(random.nextInt(100_000), 2);
  }
}
