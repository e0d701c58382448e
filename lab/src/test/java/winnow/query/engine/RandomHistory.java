package winnow.query.engine;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import winnow.lab.cluster.Sql;
import winnow.query.engine.DealModel.Deal;

/**
 * Changes the table {@code deals} in seeded steps, and keeps a model of each watermark. Most steps
 * are one row of a recent trade, so that many a result is the same before and after a few of them.
 */
final class RandomHistory {
  static final int EXTENT_ROWS = 12;
  private static final int RECENT_ROWS = 3;

  private static final int STEPS_PER_CHANGE = 6;

  /** None changes what a question of the model shows. A swap undoes those before it. */
  private final Iterator<String> columnChanges =
      List.of(
              "ALTER account TYPE text",
              "DROP fee",
              "ALTER fee TYPE numeric(30,2), ALTER account TYPE text",
              "ALTER quantity TYPE bigint, ALTER fee DROP NOT NULL, ALTER fee DROP DEFAULT",
              "DROP fee",
              "ADD fee text")
          .iterator();

  private final Connection writer;
  private final Random random;
  private final List<Deal> sent = new ArrayList<>();
  private final List<DealModel> past = new ArrayList<>();
  private LocalDate firstOpenDay = LocalDate.of(2024, 1, 1);
  private int trades;
  private int expired;
  private long floor;
  private int notes;
  private int beforeSwap;

  RandomHistory(Connection writer, long seed) throws SQLException {
    this.writer = writer;
    this.random = new Random(seed);
    create("deals");
    send(EXTENT_ROWS, this::newTrade);
    noteWatermark();
  }

  private void create(String name) throws SQLException {
    Sql.execute(
        writer,
        """
        CREATE TABLE %s (day date, id int, version int, cancelled bool, account varchar(1),
          quantity int, at timestamptz, fee numeric(9,2) NOT NULL DEFAULT 1, note%d text, PRIMARY KEY (day, id, version))
        WITH (version_column = version, cancel_column = cancelled)"""
            .formatted(name, notes));
  }

  /** Puts a copy of the table in its place. No row may have expired, and no view may read it. */
  void swap() throws SQLException {
    create("copied");
    Sql.execute(
        writer, "INSERT INTO copied (%s) SELECT %<s FROM deals".formatted(DealModel.COLUMNS));
    // The copy lacks the closed period, for which no row is sent.
    Sql.execute(writer, "SET winnow.check_copies = off");
    Sql.execute(writer, "ALTER TABLE deals RENAME TO former; ALTER TABLE copied RENAME TO deals");
    sent.clear();
    sent.addAll(past.getLast().winners());
    beforeSwap = past.size();
    noteWatermark();
  }

  boolean isBeforeSwap(DealModel then) {
    return then.watermark() < past.get(beforeSwap).watermark();
  }

  /** Oldest first. */
  List<DealModel> past() {
    return past;
  }

  LocalDate firstOpenDay() {
    return firstOpenDay;
  }

  void step(boolean mayExpire) throws SQLException {
    switch (random.nextInt(mayExpire ? 22 : 20)) {
      case 0, 1, 2, 3, 4, 5 -> send(1, this::newTrade);
      case 6, 7, 8 -> send(1, () -> again(RECENT_ROWS, 1, true));
      case 9, 10, 11 -> send(1, () -> again(RECENT_ROWS, 1, false));
      case 12 -> send(1, () -> again(sent.size(), random.nextInt(-1, 2), random.nextBoolean()));
      case 13 -> send(EXTENT_ROWS, this::newTrade);
      case 14 -> send(EXTENT_ROWS, () -> again(sent.size(), random.nextInt(-1, 3), false));
      case 15 -> {
        // The second statement is an extent of nothing but losers.
        send(EXTENT_ROWS, () -> again(sent.size(), 0, false));
        send(EXTENT_ROWS, () -> again(sent.size(), 0, false));
      }
      case 16 -> alter("ADD COLUMN extra" + past.size() + " int");
      case 17 -> alter("RENAME note%d TO note%d".formatted(notes, ++notes));
      case 18, 19 -> {
        firstOpenDay = firstOpenDay.plusDays(1);
        alter("CLOSE day BEFORE '" + firstOpenDay + "'");
      }
      default -> expireBefore(past.get(random.nextInt(beforeSwap, past.size())));
    }
    if (past.size() % STEPS_PER_CHANGE == 0 && columnChanges.hasNext()) {
      alter(columnChanges.next());
    }
    noteWatermark();
  }

  private void expireBefore(DealModel cut) throws SQLException {
    for (int tries = 0; !tryToExpireBefore(cut.watermark()); tries++) {
      assertThat(tries).as("%s", Sql.rows(writer, "TABLE sys.sinks")).isLessThan(12);
    }
    expired = Math.max(expired, cut.sent().size());
    floor = Math.max(floor, cut.watermark());
  }

  /** The statement waits some seconds for a sink that is behind, and is then refused. */
  private boolean tryToExpireBefore(long watermark) throws SQLException {
    try {
      alter("EXPIRE BEFORE " + watermark);
      return true;
    } catch (SQLException refused) {
      if (!String.valueOf(refused.getMessage()).contains("has written only the rows below")) {
        throw refused;
      }
      return false;
    }
  }

  private void noteWatermark() throws SQLException {
    past.add(
        new DealModel(Sql.number(writer, "SELECT watermark()"), List.copyOf(sent), expired, floor));
  }

  private void alter(String change) throws SQLException {
    Sql.execute(writer, "ALTER TABLE deals " + change);
  }

  private void send(int rows, Supplier<Deal> next) throws SQLException {
    int first = sent.size();
    while (sent.size() < first + rows) {
      sent.add(next.get());
    }
    String insert =
        "INSERT INTO deals (%s) VALUES %s"
            .formatted(
                DealModel.COLUMNS, sent.stream().skip(first).map(Deal::sql).collect(joining(", ")));
    if (first % 2 == 0) {
      Sql.execute(writer, insert);
    } else {
      List<Deal> winners = new DealModel(0, sent, first, 0).winners();
      assertThat(Sql.rows(writer, insert + " RETURNING id, version, account"))
          .isEqualTo(
              winners.stream()
                  .map(deal -> deal.id() + "|" + deal.version() + "|" + deal.account())
                  .toList());
    }
  }

  /** Some are of a day that stays open. */
  private Deal newTrade() {
    return deal(
        firstOpenDay.plusDays(random.nextInt(4) == 0 ? 99 : random.nextInt(2)), trades++, 1, false);
  }

  /** Another row of a trade among the last so many rows, or a new trade if those are closed. */
  private Deal again(int lastRows, int versionsLater, boolean cancelled) {
    List<Deal> open =
        sent.reversed().stream()
            .filter(deal -> !deal.day().isBefore(firstOpenDay))
            .limit(lastRows)
            .toList();
    if (open.isEmpty()) {
      return newTrade();
    }
    Deal known = open.get(random.nextInt(1 + random.nextInt(open.size())));
    return deal(known.day(), known.id(), known.version() + versionsLater, cancelled);
  }

  private Deal deal(LocalDate day, int id, int version, boolean cancelled) {
    return new Deal(
        day,
        id,
        version,
        cancelled,
        (char) ('A' + random.nextInt(4)),
        random.nextInt(-3, 9) * (1 + id));
  }
}
