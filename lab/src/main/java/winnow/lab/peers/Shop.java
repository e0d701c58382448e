package winnow.lab.peers;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** A web shop's orders, payments and customers: tables unlike the main workload's. */
record Shop(long seed, long orders) {
  private static final int FILE_ROWS = 100_000;
  private static final List<String> STATUSES =
      List.of("placed", "paid", "paid", "shipped", "shipped", "shipped", "shipped", "refunded");
  private static final LocalDateTime OPENING = LocalDateTime.of(2026, 1, 1, 0, 0);
  private static final DateTimeFormatter TIME = DateTimeFormatter.ofPattern("yyyy-MM-dd HH:mm:ss");

  /** Each table's key is its column {@code id}. */
  enum Table {
    ORDERS(
        "id bigint, customer integer, region text, status text, placed timestamp, items integer, total numeric(12,2), discount numeric(4,2), url text"),
    PAYMENTS("id bigint, amount numeric(12,2)"),
    CUSTOMERS("id integer, segment text");

    final String columns;

    Table(String columns) {
      this.columns = columns;
    }
  }

  /** Writes a table's rows as CSV files. */
  List<Path> write(Table table, Path dir) {
    long rows = table == Table.CUSTOMERS ? orders / 10 : orders;
    List<Long> starts = new ArrayList<>();
    for (long from = 0; from < rows; from += FILE_ROWS) {
      starts.add(from);
    }
    return starts.parallelStream()
        .map(
            from ->
                write(
                    table,
                    from,
                    Math.min(rows, from + FILE_ROWS),
                    dir.resolve(table + "-" + from + ".csv")))
        .toList();
  }

  private Path write(Table table, long from, long to, Path file) {
    try (Writer out = Files.newBufferedWriter(file)) {
      for (long id = from; id < to; id++) {
        out.write(line(table, id));
      }
      return file;
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** One payment in a thousand is for no order, and one has the wrong amount. */
  private String line(Table table, long id) {
    SplittableRandom random = new SplittableRandom(seed + id * 0x632BE59BD9B4E019L);
    long cents = random.nextLong(100_000);
    return switch (table) {
      case CUSTOMERS -> id + ",segment-" + cents % 12 + "\n";
      case PAYMENTS ->
          (random.nextInt(1000) == 0 ? orders + id : id)
              + ","
              + BigDecimal.valueOf(cents + (random.nextInt(1000) == 0 ? 1 : 0), 2)
              + "\n";
      case ORDERS ->
          String.join(
              ",",
              "" + id,
              "" + skewed(random, orders / 10),
              "region-" + random.nextInt(20),
              STATUSES.get(random.nextInt(STATUSES.size())),
              TIME.format(OPENING.plusSeconds(id + random.nextInt(60))),
              "" + random.nextInt(1, 12),
              "" + BigDecimal.valueOf(cents, 2),
              "" + BigDecimal.valueOf(random.nextInt(30), 2),
              "https://shop.example/"
                  + skewed(random, 1000)
                  + "/item/"
                  + skewed(random, 1000)
                  + "\n");
    };
  }

  private static long skewed(SplittableRandom random, long bound) {
    return (long) (Math.pow(random.nextDouble(), 3) * (double) bound);
  }
}
