package winnow.query.engine;

import static java.util.stream.Collectors.joining;

import java.time.LocalDate;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * What a versioned table shows at one watermark, worked out from the rows that were sent.
 *
 * @param sent in the order of their arrival
 * @param expired how many of the first ones lie below the floor
 */
record DealModel(long watermark, List<DealModel.Deal> sent, int expired, long floor) {
  static final String COLUMNS = "day, id, version, cancelled, account, quantity, at";

  record Deal(LocalDate day, int id, int version, boolean cancelled, char account, int quantity) {
    boolean isTradeOf(Deal other) {
      return id == other.id && day.equals(other.day);
    }

    /** A row of VALUES, in which a quantity of 0 is NULL. An amendment may move its time. */
    String sql() {
      return "('%s'::date, %d, %d, %s, '%s', %s::bigint, '%1$s %02d:30+00'::timestamptz)"
          .formatted(
              day,
              id,
              version,
              cancelled,
              account,
              quantity == 0 ? "NULL" : "(" + quantity + ")",
              Math.floorMod(5 * id + 7 * version, 24));
    }
  }

  /** A subquery of constants with the rows of the table in a schema. */
  String rowsOf(String schema) {
    IntPredicate shows =
        switch (schema) {
          case "public" -> this::wins;
          case "excluded" -> row -> !wins(row);
          case "latest" -> row -> wins(row) && isLatest(sent.get(row));
          case "raw", "keys" -> _ -> true;
          default -> throw new IllegalArgumentException(schema);
        };
    // VALUES needs a row, so the first is one that is skipped.
    return IntStream.range(schema.equals("keys") ? 0 : expired, sent.size())
        .filter(shows)
        .mapToObj(row -> ", " + sent.get(row).sql())
        .collect(
            joining(
                "",
                "(SELECT * FROM (VALUES " + sent.getFirst().sql(),
                ") m (" + COLUMNS + ") OFFSET 1)"));
  }

  List<Deal> winners() {
    return IntStream.range(expired, sent.size()).filter(this::wins).mapToObj(sent::get).toList();
  }

  private boolean wins(int row) {
    Deal deal = sent.get(row);
    return sent.subList(0, row).stream()
        .noneMatch(earlier -> earlier.isTradeOf(deal) && earlier.version == deal.version);
  }

  private boolean isLatest(Deal deal) {
    return !deal.cancelled
        && sent.stream().noneMatch(other -> other.isTradeOf(deal) && other.version > deal.version);
  }
}
