package winnow.lab.promises;

import static winnow.lab.promises.Link.DONE;

import com.google.common.collect.Sets;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import winnow.lab.cluster.Client;
import winnow.lab.cluster.Endpoints;
import winnow.lab.cluster.Pause;
import winnow.lab.cluster.Sql;
import winnow.lab.promises.Findings.Promise;
import winnow.lab.promises.History.Probe;

/**
 * Transactions over several tables, and readers that would see half of one. A transfer puts as many
 * rows into debits as into credits. A replacement makes the table {@code latest} again, fills it
 * and says so in a log. It also drops the table {@code extra}, and may make and fill that too.
 * Nothing is sent twice, so the end shows what became of each transfer.
 */
final class Transfers {
  private static final int STATEMENTS_PER_VISIT = 30;
  private static final int TABLE_ROWS = 3;
  private static final int RECENT_ROWS = 3000;
  private static final String NO_TABLE = "42P01";
  private static final String MADE_LATER = "22023";
  private static final String CONFLICT = "40001";
  private static final String TIMED_OUT = "57014";
  private static final String OUTCOME_UNKNOWN = "40003";

  /** The errors which promise that nothing was stored. */
  private static final Set<String> REFUSALS = Set.of("57P03", CONFLICT, TIMED_OUT);

  private enum Fate {
    STORED,
    NOT_STORED,
    IN_DOUBT
  }

  private record Transfer(int rows, Fate fate) {}

  private interface Step {
    void take(Link link, SplittableRandom random) throws SQLException;
  }

  private final History history;
  private final Endpoints endpoints;
  private final String debits;
  private final String credits;
  private final String latest;
  private final String extra;
  private final String log;
  private final long firstWatermark;
  private final AtomicInteger ids = new AtomicInteger();
  private final Map<Integer, Transfer> transfers = new ConcurrentHashMap<>();

  /** Whether a replacement in doubt may still commit, and so make the next one fail. */
  private volatile boolean hasRival;

  /** Makes the tables, whose names begin with the prefix. */
  Transfers(History history, Endpoints endpoints, String prefix) throws SQLException {
    this.history = history;
    this.endpoints = endpoints;
    debits = prefix + "_debits";
    credits = prefix + "_credits";
    latest = prefix + "_latest";
    extra = prefix + "_extra";
    log = prefix + "_log";
    try (Client client = new Client(endpoints, 0, Clients.TIMEOUT_SECONDS)) {
      for (String table : List.of(debits, credits, latest, log)) {
        client.execute(create(table));
      }
      client.execute(insert(latest, 0, TABLE_ROWS) + "; " + insert(log, 0, 1));
      history.otherRows.addAndGet(TABLE_ROWS + 1);
      firstWatermark = client.number("SELECT max(watermark()) FROM " + log);
    }
  }

  void start(Clients clients, SplittableRandom random) {
    List<Step> steps =
        List.of(
            this::transfer, this::transfer, this::replace, this::readBalance, this::readReplaced);
    steps.forEach(
        step -> clients.add("transactions", random.split(), 200, (_, own) -> visit(step, own)));
  }

  private void visit(Step step, SplittableRandom random) {
    List<Integer> nodes = new ArrayList<>(IntStream.range(0, endpoints.size()).boxed().toList());
    Collections.shuffle(nodes, random);
    try (Link link = Link.toNext(history, Promise.TRANSACTIONS_SHOW_WHOLE, endpoints, nodes)) {
      long until = System.nanoTime() + 3_000_000_000L;
      for (int i = 0;
          i < STATEMENTS_PER_VISIT && System.nanoTime() < until && !link.connection().isClosed();
          i++) {
        step.take(link, random);
        Pause.millis(random.nextInt(40));
      }
    } catch (SQLException recordedOrNeverSent) {
      // The next visit goes to another node.
    }
  }

  private static String create(String table) {
    return "CREATE TABLE " + table + " (id int, line int, PRIMARY KEY (id, line))";
  }

  private static String insert(String table, int id, int rows) {
    return IntStream.range(0, rows)
        .mapToObj(line -> "(" + id + ", " + line + ")")
        .collect(Collectors.joining(", ", "INSERT INTO " + table + " VALUES ", ""));
  }

  private void transfer(Link link, SplittableRandom random) throws SQLException {
    int id = ids.incrementAndGet();
    int rows = 1 + random.nextInt(random.nextInt(10) == 0 ? 300 : 3);
    List<String> statements =
        new ArrayList<>(List.of(insert(debits, id, rows), insert(credits, id, rows)));
    Collections.shuffle(statements, random);
    transfers.put(id, new Transfer(rows, Fate.IN_DOUBT));
    Fate fate = commit(link, "transfer " + id, statements, 2 * rows, false, random);
    transfers.put(id, new Transfer(rows, fate));
    if (fate == Fate.STORED && random.nextInt(3) == 0) {
      readAtItsSeams(link, id, rows, random);
    }
  }

  private void replace(Link link, SplittableRandom random) throws SQLException {
    int id = ids.incrementAndGet();
    List<String> statements = new ArrayList<>();
    statements.addAll(List.of("DROP TABLE " + latest, create(latest)));
    statements.addAll(List.of(insert(latest, id, TABLE_ROWS), "DROP TABLE IF EXISTS " + extra));
    boolean withExtra = random.nextBoolean();
    if (withExtra) {
      statements.addAll(List.of(create(extra), insert(extra, id, TABLE_ROWS)));
    }
    statements.add(random.nextBoolean() ? 0 : statements.size(), insert(log, id, 1));
    int rows = 1 + (withExtra ? 2 : 1) * TABLE_ROWS;
    Fate fate = commit(link, "replacement " + id, statements, rows, hasRival, random);
    hasRival = fate == Fate.IN_DOUBT || (hasRival && fate == Fate.NOT_STORED);
    Pause.millis(random.nextInt(400));
  }

  /** Sends a block or one query string. Now and then it rolls back, or gives COMMIT little time. */
  private Fate commit(
      Link link,
      String name,
      List<String> statements,
      int rows,
      boolean mayConflict,
      SplittableRandom random)
      throws SQLException {
    int way = random.nextInt(10);
    boolean rollsBack = way == 0;
    boolean hurried = way == 1;
    int hurryMillis = 1 + random.nextInt(40);
    Link.Action send =
        () -> {
          if (way > 6) {
            return link.run(String.join("; ", statements));
          }
          link.run("BEGIN");
          for (String statement : statements) {
            link.run(statement);
          }
          if (hurried) {
            link.run("SET LOCAL statement_timeout = " + hurryMillis);
          }
          return link.run(rollsBack ? "ROLLBACK" : "COMMIT");
        };
    Set<String> allowed = hurried ? Set.of(DONE, TIMED_OUT, OUTCOME_UNKNOWN) : Set.of(DONE);
    Probe probe =
        link.probe(name, mayConflict ? Sets.union(allowed, Set.of(CONFLICT)) : allowed, send);
    if (probe.succeeded()) {
      history.otherRows.addAndGet(rollsBack ? 0 : rows);
      return rollsBack ? Fate.NOT_STORED : Fate.STORED;
    }
    boolean denied = rollsBack || REFUSALS.contains(probe.outcome());
    history.otherRowsInDoubt.addAndGet(denied ? 0 : rows);
    link.close();
    return denied ? Fate.NOT_STORED : Fate.IN_DOUBT;
  }

  /** Reads as of a number that lies among the transaction's own. */
  private void readAtItsSeams(Link link, int id, int rows, SplittableRandom random)
      throws SQLException {
    String own = " WHERE id = " + id;
    link.ask(counts(own), List.of(rows + "|" + rows));
    List<String> numbers =
        Sql.rows(
            link.connection(),
            "SELECT _seq FROM %s%s UNION ALL SELECT _seq FROM %s%2$s"
                .formatted(debits, own, credits));
    long seam = Long.parseLong(numbers.get(random.nextInt(numbers.size()))) + random.nextInt(2);
    asOf(link, seam, counts(own), List.of("0|0", rows + "|" + rows));
  }

  private String counts(String condition) {
    return "SELECT (SELECT count(*) FROM %s%s), (SELECT count(*) FROM %s%2$s)"
        .formatted(debits, condition, credits);
  }

  private void readBalance(Link link, SplittableRandom random) throws SQLException {
    String count = "SELECT count(*) FROM ";
    String balance = "SELECT (" + count + debits + ") - (" + count + credits + ")";
    switch (random.nextInt(3)) {
      case 0 -> link.ask(balance, List.of("0"));
      case 1 -> asOf(link, recent(link, random), balance, List.of("0"));
      default -> {
        Link.Action block =
            () -> {
              link.run("BEGIN");
              long owed = Sql.number(link.connection(), count + debits);
              Pause.millis(random.nextInt(30));
              owed -= Sql.number(link.connection(), count + credits);
              link.run("COMMIT");
              return String.valueOf(owed);
            };
        Link.require(link.probe("debits less credits, in a block", Set.of("0"), block));
      }
    }
  }

  private void readReplaced(Link link, SplittableRandom random) throws SQLException {
    boolean alwaysThere = random.nextBoolean();
    String sql =
        "SELECT count(*), max(id) - min(id), min(id) - (SELECT id FROM %s ORDER BY _seq DESC LIMIT 1) FROM %s"
            .formatted(log, alwaysThere ? latest : extra);
    String whole = TABLE_ROWS + "|0|0";
    if (random.nextInt(3) == 0) {
      asOf(
          link,
          recent(link, random),
          sql,
          alwaysThere ? List.of(whole, MADE_LATER) : List.of(whole, MADE_LATER, NO_TABLE));
    } else {
      link.ask(sql, alwaysThere ? List.of(whole) : List.of(whole, NO_TABLE));
    }
  }

  /** A watermark of not long ago, but past the tables' first rows. */
  private long recent(Link link, SplittableRandom random) throws SQLException {
    long now = Sql.number(link.connection(), "SELECT watermark()");
    return Math.max(firstWatermark, now - random.nextInt(RECENT_ROWS));
  }

  private static void asOf(Link link, long watermark, String sql, List<String> allowed)
      throws SQLException {
    Link.Action read =
        () -> {
          link.run("SET winnow.as_of = " + watermark);
          return link.answer(sql);
        };
    Link.require(link.probe(sql + " as of " + watermark, Set.copyOf(allowed), read));
    link.run("RESET winnow.as_of");
  }

  /** Compares what is stored with what was acknowledged, once the clients have stopped. */
  void finish(Client client, Findings findings) throws SQLException {
    Map<Integer, String> stored = new HashMap<>();
    for (String row :
        client.rows(
            ("SELECT id, sum(d), sum(c) FROM (SELECT id, 1 AS d, 0 AS c FROM raw.%s"
                    + " UNION ALL SELECT id, 0, 1 FROM raw.%s) AS parts GROUP BY id")
                .formatted(debits, credits))) {
      stored.put(Integer.valueOf(row.split("\\|")[0]), row.substring(row.indexOf('|') + 1));
    }
    transfers.forEach(
        (id, transfer) -> {
          String found = stored.getOrDefault(id, "0|0");
          String story = "transfer %d, %s, has %s rows".formatted(id, transfer, found);
          boolean whole = found.equals(transfer.rows() + "|" + transfer.rows());
          if (!whole && !found.equals("0|0")) {
            findings.broke(Promise.TRANSACTIONS_SHOW_WHOLE, story);
          } else if (!whole && transfer.fate() == Fate.STORED) {
            findings.broke(Promise.ACKNOWLEDGED_ROWS_SURVIVE, story);
          } else if (whole && transfer.fate() == Fate.NOT_STORED) {
            findings.broke(Promise.REFUSED_WRITES_STORE_NOTHING, story);
          }
        });
  }
}
