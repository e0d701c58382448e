package winnow.lab.peers;

import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.SplittableRandom;

/** A web shop's orders, payments and customers: tables unlike the main workload's. */
record Shop(long seed, long orders) {
  private static final List<String> STATUSES =
      List.of("placed", "paid", "paid", "shipped", "shipped", "shipped", "shipped", "refunded");
  private static final LocalDateTime OPENING = LocalDateTime.of(2026, 1, 1, 0, 0);
  private static final DateTimeFormatter TIME = DateTimeFormatter.ofPattern("yyyy-MM-dd HH:mm:ss");

  List<Table> write(Path dir) {
    return List.of(
        new Table(
            "orders",
            "id bigint, customer integer, region text, status text, placed timestamp, items integer,"
                + " total numeric(12,2), discount numeric(4,2), url text",
            "id",
            List.of("region", "status"),
            List.of(),
            Table.writeRows(dir.resolve("orders"), orders, this::order)),
        new Table(
            "payments",
            "id bigint, amount numeric(12,2)",
            "id",
            List.of(),
            List.of(),
            Table.writeRows(dir.resolve("payments"), orders, this::payment)),
        new Table(
            "customers",
            "id integer, segment text",
            "id",
            List.of("segment"),
            List.of(),
            Table.writeRows(
                dir.resolve("customers"),
                orders / 10,
                id -> id + ",segment-" + dice(seed, id).nextLong(100_000) % 12)));
  }

  /** The random numbers of one row. */
  static SplittableRandom dice(long seed, long id) {
    return new SplittableRandom(seed + id * 0x632BE59BD9B4E019L);
  }

  /** One payment in a thousand is for no order, and one has the wrong amount. */
  private String payment(long id) {
    SplittableRandom random = dice(seed, id);
    long cents = random.nextLong(100_000);
    return (random.nextInt(1000) == 0 ? orders + id : id)
        + ","
        + BigDecimal.valueOf(cents + (random.nextInt(1000) == 0 ? 1 : 0), 2);
  }

  private String order(long id) {
    SplittableRandom random = dice(seed, id);
    long cents = random.nextLong(100_000);
    return String.join(
        ",",
        "" + id,
        "" + skewed(random, orders / 10),
        "region-" + random.nextInt(20),
        STATUSES.get(random.nextInt(STATUSES.size())),
        TIME.format(OPENING.plusSeconds(id + random.nextInt(60))),
        "" + random.nextInt(1, 12),
        "" + BigDecimal.valueOf(cents, 2),
        "" + BigDecimal.valueOf(random.nextInt(30), 2),
        "https://shop.example/" + skewed(random, 1000) + "/item/" + skewed(random, 1000));
  }

  private static long skewed(SplittableRandom random, long bound) {
    return (long) (Math.pow(random.nextDouble(), 3) * (double) bound);
  }
}
