package winnow.lab.promises;

import static winnow.lab.promises.Link.DONE;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import winnow.lab.cluster.Client;
import winnow.lab.cluster.Endpoints;
import winnow.lab.cluster.Pause;
import winnow.lab.cluster.Sql;
import winnow.lab.promises.Findings.Promise;
import winnow.lab.promises.History.Probe;

/**
 * Feeds that amend, cancel and resend trades in any order, and readers of the latest rows, at live
 * and past watermarks. At the end each answer is compared with what the raw rows below its
 * watermark give.
 */
final class Amendments {
  private static final String WRITTEN = " versions";
  private static final long VISIT_NANOS = 3_000_000_000L;
  private static final int MAX_ROWS = 60;
  private static final int BUSY_TRADES = 3;
  private static final int RECENT_SEQS = 50_000;

  private interface Step {
    void take(Link link, SplittableRandom random) throws SQLException;
  }

  private record Answer(
      AmendedTrades.Question question, long watermark, boolean past, String rows, Probe probe) {}

  private final History history;
  private final Endpoints endpoints;
  private final String table;
  private final long firstWatermark;
  private final AtomicInteger trades = new AtomicInteger(BUSY_TRADES);
  private final Queue<Answer> answers = new ConcurrentLinkedQueue<>();
  private volatile @Nullable ViewReads views;

  /** Makes the table, whose name begins with the prefix. */
  Amendments(History history, Endpoints endpoints, String prefix) throws SQLException {
    this.history = history;
    this.endpoints = endpoints;
    table = prefix + "_amended";
    try (Client client = new Client(endpoints, 0, Clients.TIMEOUT_SECONDS)) {
      client.execute(
          "CREATE TABLE IF NOT EXISTS "
              + table
              + " (id int, version int, cancelled boolean, account int, amount bigint, PRIMARY KEY (id, version))"
              + " WITH (version_column = version, cancel_column = cancelled)");
      firstWatermark = client.number("SELECT watermark()");
    }
  }

  static boolean readsLatestRows(Probe probe) {
    return probe.promise() == Promise.LATEST_ROWS_MATCH && !probe.sql().endsWith(WRITTEN);
  }

  /** Makes materialized views, which half of all reads then ask for. */
  void addViews(ViewReads reads) throws SQLException {
    try (Client client = new Client(endpoints, 0, Clients.TIMEOUT_SECONDS)) {
      client.execute(AmendedTrades.createViews(table));
    }
    views = reads;
  }

  void start(Clients clients, SplittableRandom random) {
    List<Step> steps =
        List.of(this::write, this::write, this::write, this::read, this::read, this::read);
    steps.forEach(
        step -> clients.add("amendments", random.split(), 200, (_, own) -> visit(step, own)));
  }

  private void visit(Step step, SplittableRandom random) {
    List<Integer> nodes = new ArrayList<>(IntStream.range(0, endpoints.size()).boxed().toList());
    Collections.shuffle(nodes, random);
    try (Link link = Link.toNext(history, Promise.LATEST_ROWS_MATCH, endpoints, nodes)) {
      for (long start = System.nanoTime(); System.nanoTime() - start < VISIT_NANOS; ) {
        step.take(link, random);
        Pause.millis(random.nextInt(150));
      }
    } catch (SQLException recordedOrNeverSent) {
      // The next visit goes to another node.
    }
  }

  private void write(Link link, SplittableRandom random) throws SQLException {
    int rows = 1 + random.nextInt(MAX_ROWS);
    StringJoiner sql = new StringJoiner(", ", "INSERT INTO " + table + " VALUES ", "");
    for (int row = 0; row < rows; row++) {
      int id = random.nextBoolean() ? trades.getAndIncrement() : anyTrade(random);
      sql.add(
          "(%d, %d, %s, %d, %d)"
              .formatted(
                  id,
                  random.nextInt(6) + (id < BUSY_TRADES ? trades.get() / 10 : 0),
                  random.nextInt(8) == 0,
                  random.nextInt(AmendedTrades.ACCOUNTS),
                  random.nextInt()));
    }
    Probe probe = link.probe(rows + WRITTEN, Set.of(DONE), () -> link.run(sql.toString()));
    (probe.succeeded() ? history.otherRows : history.otherRowsInDoubt).addAndGet(rows);
    Link.require(probe);
  }

  private int anyTrade(SplittableRandom random) {
    int made = trades.get();
    return switch (random.nextInt(5)) {
      case 0 -> random.nextInt(BUSY_TRADES);
      case 1, 2 -> random.nextInt(made);
      default -> Math.max(0, made - 1 - random.nextInt(100));
    };
  }

  private void read(Link link, SplittableRandom random) throws SQLException {
    long[] watermark = {0};
    String[] rows = {""};
    ViewReads ofView = views != null && random.nextBoolean() ? views : null;
    AmendedTrades.Question question =
        ofView != null
            ? AmendedTrades.viewQuestion(table, random)
            : AmendedTrades.anyQuestion(table, random, () -> anyTrade(random));
    boolean past = random.nextInt(3) == 0;
    Link.Action read =
        () -> {
          if (past) {
            long now = Sql.number(link.connection(), "SELECT watermark()");
            long earliest =
                random.nextBoolean() ? firstWatermark : Math.max(firstWatermark, now - RECENT_SEQS);
            link.run("SET winnow.as_of = " + random.nextLong(earliest, now + 1));
          }
          link.run("BEGIN");
          rows[0] = link.answer(question.sql());
          watermark[0] = Sql.number(link.connection(), "SELECT watermark()");
          if (ofView != null) {
            ofView.sample(link.connection(), question.sql(), random);
          }
          link.run("COMMIT");
          return link.run("RESET winnow.as_of");
        };
    Probe probe = link.probe(question.sql(), Set.of(DONE), read);
    Link.require(probe);
    answers.add(new Answer(question, watermark[0], past, rows[0], probe));
  }

  /** Checks every answer, once the clients have stopped. */
  void finish(Client client, Findings findings) throws SQLException {
    AmendedTrades model = new AmendedTrades(client.rows(AmendedTrades.rawRowsOf(table)));
    for (Answer answer :
        answers.stream().sorted(Comparator.comparingLong(Answer::watermark)).toList()) {
      String expected = answer.question.answer().apply(model.advanceTo(answer.watermark));
      if (!expected.equals(answer.rows)) {
        findings.broke(
            Promise.LATEST_ROWS_MATCH,
            "%s: at watermark %d it had %s, not %s"
                .formatted(
                    history.describe(answer.probe), answer.watermark, answer.rows, expected));
      }
    }
    if (answers.isEmpty()) {
      findings.broke(Promise.LATEST_ROWS_MATCH, "no read of the latest rows was answered");
    }
    System.out.printf(
        "Checked %,d reads of amended trades, %,d of them of the past%n",
        answers.size(), answers.stream().filter(Answer::past).count());
  }
}
