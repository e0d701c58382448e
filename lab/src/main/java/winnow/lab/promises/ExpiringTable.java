package winnow.lab.promises;

import com.google.common.primitives.Longs;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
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
 * Feeds that resend keys from all of a table's history, an admin who keeps expiring it, and
 * readers. Each row tells which statement sent it. {@link ExpiryRecord} judges what they saw.
 */
final class ExpiringTable {
  private static final String EXPIRED = "72000";
  private static final int MOST_ROWS = 60;

  private final History history;
  private final Endpoints endpoints;
  private final String table;
  private final ExpiryRecord record;
  private final AtomicLong keys = new AtomicLong();
  private final AtomicLong writes = new AtomicLong();

  /** Watermarks that live reads have had, in about their order. */
  private final List<Long> past = Collections.synchronizedList(new ArrayList<>());

  ExpiringTable(History history, Endpoints endpoints, String prefix, Findings findings)
      throws SQLException {
    this.history = history;
    this.endpoints = endpoints;
    table = prefix + "_expiring";
    record = new ExpiryRecord(findings);
    try (Client client = new Client(endpoints, 0, Clients.TIMEOUT_SECONDS)) {
      client.execute("CREATE TABLE " + table + " (sent bigint, id bigint PRIMARY KEY)");
      past.add(client.number("SELECT watermark()"));
    }
  }

  void start(Clients clients, SplittableRandom random) {
    new Visits(history, endpoints, Promise.EXPIRY_IS_EXACT)
        .start(
            clients, random, List.of(this::feed, this::feed, this::expire, this::read, this::read));
  }

  /** Half of its keys are old. It then asks which of its rows won, before they can expire. */
  private void feed(Link link, SplittableRandom random) throws SQLException {
    long write = writes.incrementAndGet();
    long[] ids =
        LongStream.generate(
                () ->
                    random.nextBoolean() ? keys.incrementAndGet() : random.nextLong(keys.get() + 1))
            .limit(1 + random.nextInt(MOST_ROWS))
            .toArray();
    String insert =
        Arrays.stream(ids)
            .mapToObj(id -> "(" + write + ", " + id + ")")
            .collect(Collectors.joining(", ", "INSERT INTO " + table + " VALUES ", ""));
    record.sent(ids);
    store(link, "write " + write + " of " + table, insert, ids.length);
    record.acknowledged(ids);
    history.otherRowsInDoubt.addAndGet(-ids.length);
    history.otherRows.addAndGet(ids.length);
    String own =
        "SELECT id, _seq, sent FROM %s WHERE id IN (%s)".formatted(table, Longs.join(", ", ids));
    for (long[] row : ask(link, own, false)) {
      record.sawWinner(row[0], row[1], row[2]);
    }
  }

  private void expire(Link link, SplittableRandom random) throws SQLException {
    long floor = recent(random, 12);
    ExpiryRecord.Move move = record.expiring(floor, watermark(link));
    // It takes a number, unless the floor is that high already.
    String sql = "ALTER TABLE " + table + " EXPIRE BEFORE " + floor;
    store(link, sql, sql, 1);
    move.heldAt(watermark(link));
    Pause.millis(random.nextInt(3000));
  }

  private void store(Link link, String name, String sql, int numbers) throws SQLException {
    history.otherRowsInDoubt.addAndGet(numbers);
    Link.require(link.probe(name, Set.of(Link.DONE), () -> link.run(sql)));
  }

  /** Totals, which are cached unless they follow {@code _seq}: live, or at a recent watermark. */
  private void read(Link link, SplittableRandom random) throws SQLException {
    boolean live = random.nextBoolean();
    long from = random.nextInt(3) == 0 ? recent(random, 40) : 0;
    boolean raw = random.nextBoolean();
    link.execute(live ? "RESET winnow.as_of" : "SET winnow.as_of = " + recent(random, 200));
    String sql =
        "SELECT watermark(), count(*), coalesce(sum(id + 3 * _seq), 0) FROM "
            + (raw ? "raw." : "")
            + table
            + (from > 0 ? " WHERE _seq >= " + from : "");
    for (long[] row : ask(link, sql, !live || from > 0)) {
      record.sawTotals(new ExpiryRecord.Totals(raw, from, row[0], row[1], row[2]));
      if (live) {
        past.add(row[0]);
      }
    }
  }

  private long recent(SplittableRandom random, int among) {
    int size = past.size();
    return past.get(size - 1 - random.nextInt(Math.min(among, size)));
  }

  private long watermark(Link link) throws SQLException {
    return ask(link, "SELECT watermark()", false).getFirst()[0];
  }

  private static List<long[]> ask(Link link, String sql, boolean mayBeRefused) throws SQLException {
    List<String> rows = new ArrayList<>();
    Link.Action read =
        () -> {
          rows.addAll(Sql.rows(link.connection(), sql));
          return Link.DONE;
        };
    Link.require(
        link.probe(sql, mayBeRefused ? Set.of(Link.DONE, EXPIRED) : Set.of(Link.DONE), read));
    return rows.stream().map(Visits::numbers).toList();
  }

  /** Judges the record, once the clients have stopped, and says how much it had. */
  String finish(Client client) throws SQLException {
    List<ExpiryRecord.KeptKey> kept =
        client.rows("SELECT _seq, id, _excluded::int FROM keys." + table + " ORDER BY 1").stream()
            .map(Visits::numbers)
            .map(row -> new ExpiryRecord.KeptKey(row[0], row[1], row[2] == 1))
            .toList();
    return record.judge(kept);
  }
}
