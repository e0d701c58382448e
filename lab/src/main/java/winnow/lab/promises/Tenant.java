package winnow.lab.promises;

import static winnow.lab.promises.Link.DONE;
import static winnow.lab.promises.Link.require;

import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import winnow.lab.cluster.Endpoints;
import winnow.lab.cluster.Pause;
import winnow.lab.cluster.Sql;
import winnow.lab.promises.Findings.Promise;
import winnow.lab.promises.History.Probe;

/**
 * Changes a table and a role of its own through one node, and writes through a second the moment
 * that each change is acknowledged. A write through a third node races with the change. The table
 * is dropped and made again under one name, and is always sent the same few keys.
 *
 * <p>A change that fails may take effect at any later time, so the first failure ends a tenant.
 */
final class Tenant {
  private static final int CHANGES = 40;
  private static final int KEYS = 4;
  private static final int RACE_MILLIS = 12;
  private static final String NO_TABLE = "42P01";
  private static final String NO_RIGHT = "42501";
  private static final String CONFLICT = "40001";
  private static final String UNKNOWN = "40003";

  /** An unknown outcome that needs no fault: the row went with its table, or never reached it. */
  private static final String GONE_EITHER_WAY = UNKNOWN + "/dropped";

  private final History history;
  private final Endpoints endpoints;
  private final String name;
  private final SplittableRandom random;

  /** For each key, the number of the write that must have won it. */
  private final Map<Integer, Integer> winners = new TreeMap<>();

  private boolean exists;
  private boolean nameIsUsed;
  private boolean mayWrite = true;
  private String newestColumn = "";
  private int writes;

  /** The table and the role both get this name. */
  Tenant(History history, Endpoints endpoints, String name, SplittableRandom random) {
    this.history = history;
    this.endpoints = endpoints;
    this.name = name;
    this.random = random;
  }

  /** Returns at the first failure, or when all its changes are made. */
  void live() {
    List<Integer> nodes = new ArrayList<>(IntStream.range(0, endpoints.size()).boxed().toList());
    Collections.shuffle(nodes, random);
    String password = endpoints.password().isEmpty() ? "" : Long.toHexString(random.nextLong());
    Endpoints asRole =
        new Endpoints(endpoints.hosts(), name, password, endpoints.database(), endpoints.options());
    List<Link> links = new ArrayList<>();
    try {
      Link admin = connect(endpoints, nodes, links);
      try {
        String login = password.isEmpty() ? "" : " PASSWORD '" + password + "'";
        admin.execute("CREATE ROLE " + name + login + " IN ROLE feed, reader");
        makeChanges(admin, connect(asRole, nodes, links), connect(asRole, nodes, links));
      } finally {
        Sql.execute(
            admin.connection(),
            "DROP TABLE IF EXISTS %s; DROP ROLE IF EXISTS %1$s".formatted(name));
      }
    } catch (SQLException recordedOrNeverSent) {
      Pause.millis(200);
    } finally {
      links.forEach(Link::close);
    }
  }

  private Link connect(Endpoints as, List<Integer> nodes, List<Link> links) throws SQLException {
    links.add(Link.toNext(history, Promise.CHANGES_ARE_OBEYED, as, nodes));
    return links.getLast();
  }

  private void makeChanges(Link admin, Link feed, Link racer) throws SQLException {
    // The driver prepares it on the server after a few uses, so it outlives tables and rights.
    try (PreparedStatement prepared =
        feed.connection().prepareStatement("INSERT INTO " + name + " (k, n) VALUES (?, ?)")) {
      for (int i = 0; i < CHANGES; i++) {
        changeAndWrite(admin, feed, racer, prepared);
        if (exists) {
          compare(admin, feed);
        }
        Pause.millis(random.nextInt(100));
      }
      // Without passwords, a name that is no role may do anything.
      if (!endpoints.password().isEmpty()) {
        admin.execute("DROP ROLE " + name);
        mayWrite = false;
        write(feed, prepared);
      }
    }
  }

  private void changeAndWrite(Link admin, Link feed, Link racer, PreparedStatement prepared)
      throws SQLException {
    Set<String> before = outcomes();
    String change = nextChange();
    // A table that takes a used name may spend a number, so that no watermark means both tables.
    history.otherRowsInDoubt.addAndGet(nameIsUsed && change.contains("CREATE") ? 1 : 0);
    nameIsUsed |= change.contains("CREATE");
    boolean drops = change.startsWith("DROP");
    List<String> allowed = new ArrayList<>(before);
    allowed.addAll(outcomes());
    allowed.addAll(drops ? List.of(CONFLICT, GONE_EITHER_WAY) : List.of());
    int racing = ++writes;
    long delayMillis = random.nextInt(RACE_MILLIS);
    // The feed's node has just read the ledger, and so has every excuse to miss the change.
    feed.ask("SELECT watermark() >= 0", List.of("t"));
    CompletableFuture<Probe> race =
        CompletableFuture.supplyAsync(
            () -> {
              Pause.millis(delayMillis);
              String sql = insert("", -racing, racing);
              return countRow(racer.probe(sql, Set.copyOf(allowed), () -> race(racer, sql)));
            },
            job -> Thread.ofPlatform().daemon().start(job));
    try {
      execute(admin, change);
      write(feed, prepared);
    } finally {
      race.join();
    }
    if (require(race.join()).equals(DONE) && exists && (!drops || holds(admin, -racing))) {
      winners.put(-racing, racing);
    }
  }

  private static String race(Link racer, String sql) throws SQLException {
    try {
      return racer.run(sql);
    } catch (SQLException failure) {
      if (UNKNOWN.equals(failure.getSQLState())
          && String.valueOf(failure.getMessage()).contains("the table has been dropped")) {
        throw new SQLException(failure.getMessage(), GONE_EITHER_WAY, failure);
      }
      throw failure;
    }
  }

  /** An added column takes exactly one number, which is in doubt until it is acknowledged. */
  private void execute(Link admin, String change) throws SQLException {
    int numbers = change.contains("ADD COLUMN") ? 1 : 0;
    history.otherRowsInDoubt.addAndGet(numbers);
    admin.execute(change);
    history.otherRowsInDoubt.addAndGet(-numbers);
    history.otherRows.addAndGet(numbers);
  }

  private String nextChange() {
    String create = "CREATE TABLE " + name + " (k int PRIMARY KEY, n int)";
    int drawn = random.nextInt(6);
    if (!mayWrite || drawn == 0) {
      mayWrite = !mayWrite;
      return (mayWrite ? "GRANT feed TO " : "REVOKE feed FROM ") + name;
    }
    if (exists && drawn == 1) {
      newestColumn = "added_" + writes;
      return "ALTER TABLE " + name + " ADD COLUMN " + newestColumn + " int";
    }
    boolean existed = exists;
    exists = !existed || drawn > 2;
    newestColumn = "";
    winners.clear();
    return !existed ? create : "DROP TABLE " + name + (exists ? "; " + create : "");
  }

  /** What a write may meet now. With two reasons to refuse it, either will do. */
  private Set<String> outcomes() {
    if (mayWrite) {
      return Set.of(exists ? DONE : NO_TABLE);
    }
    return exists ? Set.of(NO_RIGHT) : Set.of(NO_RIGHT, NO_TABLE);
  }

  private void write(Link feed, PreparedStatement prepared) throws SQLException {
    int key = random.nextInt(KEYS);
    int number = ++writes;
    String sql = insert(newestColumn, key, number);
    int way = random.nextInt(3);
    Link.Action send =
        () -> {
          if (way == 0) {
            prepared.setInt(1, key);
            prepared.setInt(2, number);
            prepared.execute();
          } else if (way == 1) {
            Sql.copy(feed.connection(), name + " (k, n)", key + "," + number + "\n");
          } else {
            Sql.execute(feed.connection(), sql);
          }
          return DONE;
        };
    String told = List.of("prepared ", "as COPY ", "").get(way) + sql;
    if (require(countRow(feed.probe(told, outcomes(), send))).equals(DONE)) {
      winners.putIfAbsent(key, number);
    }
  }

  private String insert(String column, int key, int number) {
    return column.isEmpty()
        ? "INSERT INTO %s (k, n) VALUES (%d, %d)".formatted(name, key, number)
        : "INSERT INTO %s (k, n, %s) VALUES (%d, %d, 0)".formatted(name, column, key, number);
  }

  /** Makes every row that is acknowledged by now readable, by writing one after them. */
  private void catchUp(Link admin) throws SQLException {
    int key = random.nextInt(KEYS);
    String sql = insert("", key, ++writes);
    require(countRow(admin.probe(sql, Set.of(DONE), () -> admin.run(sql))));
    winners.putIfAbsent(key, writes);
  }

  /** A write that raced with the table's replacement is in the old table or in the new one. */
  private boolean holds(Link admin, int key) throws SQLException {
    catchUp(admin);
    return admin
        .ask("SELECT count(*) FROM " + name + " WHERE k = " + key, List.of("0", "1"))
        .equals("1");
  }

  /** The sum is asked of two nodes, whose caches hold that of an earlier table of this name. */
  private void compare(Link admin, Link feed) throws SQLException {
    catchUp(admin);
    List<String> rows = new ArrayList<>();
    winners.forEach((key, number) -> rows.add(key + "|" + number));
    admin.ask("SELECT k, n FROM " + name + " ORDER BY k", List.of(String.join(" ", rows)));
    String sums = rows.size() + "|" + winners.values().stream().mapToLong(n -> n).sum();
    for (Link link : List.of(admin, feed)) {
      link.ask("SELECT count(*), sum(n) FROM " + name + " WHERE n + k + 1 > 0", List.of(sums));
    }
    int key = random.nextInt(KEYS);
    String winner = winners.containsKey(key) ? String.valueOf(winners.get(key)) : "";
    feed.ask("SELECT n FROM " + name + " WHERE k = " + key, List.of(winner));
  }

  /** These rows take numbers from the sequence that all tables share. */
  private Probe countRow(Probe write) {
    if (write.succeeded()) {
      history.otherRows.incrementAndGet();
    } else if (!write.isAllowed() || write.outcome().equals(GONE_EITHER_WAY)) {
      history.otherRowsInDoubt.incrementAndGet();
    }
    return write;
  }
}
