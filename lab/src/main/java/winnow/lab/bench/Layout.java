package winnow.lab.bench;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Tables unlike the workload's, each with a source of rows whose keys differ. */
enum Layout {
  /** An integer key and two numbers. */
  NARROW("id bigint PRIMARY KEY, sensor int, reading bigint", 4_000_000) {
    @Override
    List<@Nullable String> row(int row, RandomGenerator random) {
      return texts(row * 7L, random.nextInt(5000), random.nextLong(1L << 40));
    }
  },

  /** A key of three columns, bounded texts, a zone and a wide decimal. */
  COMPOSITE(
      "venue varchar(8), day date, n bigint, at timestamptz, amount numeric(24,6),"
          + " currency char(3), cleared boolean, PRIMARY KEY (venue, day, n)",
      1_500_000) {
    @Override
    List<@Nullable String> row(int row, RandomGenerator random) {
      LocalDate day = LocalDate.of(2026, 1, 5).plusDays(row / 400_000);
      return texts(
          "X" + (100 + random.nextInt(40)),
          day,
          row,
          day + " " + (10 + random.nextInt(8)) + ":" + (10 + row % 50) + ":07.25+01",
          random.nextInt(10_000_000) + "." + (100_000 + random.nextInt(900_000)),
          pick(random, "EUR", "USD", "GBP", "JPY"),
          random.nextBoolean());
    }
  },

  /** A UUID key, floating point, and names that need quotes or are not ASCII. */
  EVENTS("id uuid PRIMARY KEY, x double precision, y real, who text, digest bytea", 1_000_000) {
    @Override
    List<@Nullable String> row(int row, RandomGenerator random) {
      return texts(
          new UUID(random.nextLong(), row),
          random.nextDouble() * 1000,
          random.nextInt(100_000) / 100f,
          pick(random, "Müller, Zoë", "O'Hara", "Lee \"Ace\" Ng", "山田 太郎", "Smith") + row % 977,
          "\\x%016x".formatted(random.nextLong()));
    }
  },

  /** A hundred columns, of which seven in ten are NULL. */
  SPARSE("id int PRIMARY KEY" + sparseColumns(), 200_000) {
    @Override
    List<@Nullable String> row(int row, RandomGenerator random) {
      List<@Nullable String> values = new ArrayList<>(texts(row));
      for (int column = 1; column < SPARSE_WIDTH; column++) {
        String value = (column % 2 == 0 ? "code " : "") + random.nextInt(100_000);
        values.add(random.nextInt(10) < 7 ? null : value);
      }
      return values;
    }
  },

  /** About a kilobyte of JSON. */
  DOCUMENTS("id text PRIMARY KEY, body text", 100_000) {
    @Override
    List<@Nullable String> row(int row, RandomGenerator random) {
      StringBuilder body = new StringBuilder("{");
      while (body.length() < 1000) {
        body.append('"').append(pick(random, "party", "account", "status", "venue", "remark"));
        body.append(random.nextInt(20)).append("\": \"");
        body.append(pick(random, "awaiting confirmation", "settled in full", "rejected", "ref "));
        body.append(random.nextInt(1000)).append("\", ");
      }
      return texts("document-" + row, body.append("\"end\": true}"));
    }
  };

  private static final int SPARSE_WIDTH = 100;

  final String columns;

  /** About 100 MB of them. */
  final int usualRows;

  Layout(String columns, int usualRows) {
    this.columns = columns;
    this.usualRows = usualRows;
  }

  abstract List<@Nullable String> row(int row, RandomGenerator random);

  private static List<@Nullable String> texts(Object... values) {
    return Arrays.stream(values).<@Nullable String>map(String::valueOf).toList();
  }

  private static String pick(RandomGenerator random, String... choices) {
    return choices[random.nextInt(choices.length)];
  }

  private static String sparseColumns() {
    return IntStream.range(1, SPARSE_WIDTH)
        .mapToObj(column -> ", c" + column + (column % 2 == 0 ? " text" : " int"))
        .collect(Collectors.joining());
  }
}
