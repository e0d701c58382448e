package winnow.lab.promises;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import winnow.lab.cluster.Client;
import winnow.lab.cluster.Endpoints;
import winnow.lab.cluster.Pause;
import winnow.lab.cluster.Sql;
import winnow.lab.promises.Findings.Promise;

/**
 * Feeds that resend the keys of days which an admin keeps closing and expiring. A job follows the
 * raw rows, and none expires before it has seen them. {@link ClosingRecord} judges those.
 */
final class ClosingTable {
  private static final String CLOSED = "23514";
  private static final int MOST_ROWS = 60;

  private final History history;
  private final Endpoints endpoints;
  private final String table;
  private final ClosingRecord record;
  private final AtomicLong ids = new AtomicLong();

  /** The highest bound that was sent, and the highest that was acknowledged. */
  private volatile long closing;

  private volatile long closed;
  private volatile long followed;

  ClosingTable(History history, Endpoints endpoints, String prefix, Findings findings)
      throws SQLException {
    this.history = history;
    this.endpoints = endpoints;
    table = prefix + "_closing";
    record = new ClosingRecord(findings);
    try (Client client = new Client(endpoints, 0, Clients.TIMEOUT_SECONDS)) {
      client.execute(
          "CREATE TABLE " + table + " (id text, day date, sent bigint, PRIMARY KEY (id, day))");
    }
  }

  void start(Clients clients, SplittableRandom random) {
    new Visits(history, endpoints, Promise.CLOSED_STAYS_CLOSED)
        .start(
            clients,
            random,
            List.of(this::feed, this::feed, this::feed, this::follow, this::close, this::expire));
  }

  /** Most of its old keys are of days that are about to close. */
  private void feed(Link link, SplittableRandom random) throws SQLException {
    long newest = ids.get();
    long reach =
        random.nextInt(8) == 0
            ? newest
            : Math.min(newest, random.nextInt(3 * ClosingRecord.IDS_EACH_DAY));
    long[] own =
        LongStream.generate(
                () ->
                    random.nextBoolean()
                        ? ids.incrementAndGet()
                        : newest - random.nextLong(reach + 1))
            .limit(1 + random.nextInt(MOST_ROWS))
            .toArray();
    long least = Arrays.stream(own).map(ClosingRecord::day).min().orElseThrow();
    int write = record.sent(own.length);
    Set<String> allowed = least < closed ? Set.of(CLOSED) : Set.of(Link.DONE, CLOSED);
    history.otherRowsInDoubt.addAndGet(own.length);
    String name = "write %d of %s, from day %d".formatted(write, table, least);
    Link.Action send = () -> send(link, write, own, random);
    boolean done = Link.require(link.probe(name, allowed, send)).equals(Link.DONE);
    history.otherRowsInDoubt.addAndGet(-own.length);
    history.otherRows.addAndGet(done ? own.length : 0);
    if (done) {
      record.acknowledged(write);
    } else {
      record.refused(write, least < closing);
    }
  }

  private String send(Link link, int write, long[] own, SplittableRandom random)
      throws SQLException {
    Connection connection = link.connection();
    String csv = lines(own, "%d,%s," + write + "\n", "");
    String insert =
        "INSERT INTO " + table + " VALUES " + lines(own, "('%d', '%s', " + write + ")", ", ");
    int way = random.nextInt(endpoints.password().isEmpty() ? 4 : 3);
    switch (way) {
      case 0 -> link.run(insert);
      case 1 -> Sql.copy(connection, table, csv);
      case 2 -> {
        // Its day may close between its statement and its commit.
        try {
          link.run("BEGIN; " + insert);
          Pause.millis(random.nextInt(300));
        } finally {
          link.run("COMMIT");
        }
      }
      default ->
          Http.post(
              connection,
              "/tables/" + table + "/rows?header=false",
              Map.of("Content-Type", "text/csv"),
              csv.getBytes(UTF_8));
    }
    return Link.DONE;
  }

  private static String lines(long[] own, String format, String separator) {
    return Arrays.stream(own)
        .mapToObj(id -> format.formatted(id, LocalDate.ofEpochDay(ClosingRecord.day(id))))
        .collect(Collectors.joining(separator));
  }

  private void follow(Link link, SplittableRandom random) throws SQLException {
    Link.require(
        link.probe("following " + table, Set.of(Link.DONE), () -> follow(link.connection())));
  }

  private String follow(Connection connection) throws SQLException {
    long until = Sql.number(connection, "SELECT watermark()");
    for (String line :
        Sql.rows(
            connection,
            "SELECT _seq, id, sent, _excluded::int FROM raw.%s WHERE _seq >= %d AND _seq < %d"
                .formatted(table, followed, until))) {
      long[] row = Visits.numbers(line);
      record.saw(row[0], new ClosingRecord.Row(row[1], (int) row[2], row[3] == 1));
    }
    followed = Math.max(followed, until);
    return Link.DONE;
  }

  private void close(Link link, SplittableRandom random) throws SQLException {
    long bound = ids.get() / ClosingRecord.IDS_EACH_DAY - 1;
    if (bound > closed) {
      closing = bound;
      link.execute(
          "ALTER TABLE %s CLOSE day BEFORE '%s'".formatted(table, LocalDate.ofEpochDay(bound)));
      closed = bound;
      record.closed(bound, Sql.number(link.connection(), "SELECT numbered FROM sys.coverage"));
    }
  }

  private void expire(Link link, SplittableRandom random) throws SQLException {
    // It takes a number, unless the floor is that high already.
    history.otherRowsInDoubt.incrementAndGet();
    link.execute("ALTER TABLE " + table + " EXPIRE BEFORE " + followed);
    Pause.millis(random.nextInt(3000));
  }

  /** Judges the record, once the clients have stopped, and says how much it had. */
  String finish(Client client) throws SQLException {
    client.retrying(this::follow);
    return record.judge(client.number("SELECT count(*) FROM keys." + table));
  }
}
