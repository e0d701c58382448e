package winnow.lab.bench;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import winnow.lab.cluster.Client;
import winnow.lab.cluster.Crew;
import winnow.lab.larchmere.Report;

/** The connected readers, some of which run reports. */
final class Readers implements AutoCloseable {
  private static final String INSUFFICIENT_RESOURCES = "53";
  private static final int ANSWER_TIMEOUT_SECONDS = 120;
  private static final int CONNECTING_THREADS = 16;
  private static final int RETRY_PAUSE_MILLIS = 50;

  /** Draws a report's parameters. The call asks it, and returns how many nanoseconds that took. */
  interface Source {
    Client.Call<Long> draw(Report report, RandomGenerator random);
  }

  private record Asked(Client client, Report report, long startNanos) {
    long waitedNanos() {
      return System.nanoTime() - startNanos;
    }

    boolean isLate() {
      return waitedNanos() > Waits.PROMISE_NANOS;
    }
  }

  /** Whoever removes a report from here counts it, so that none is counted twice. */
  private final Set<Asked> waiting = ConcurrentHashMap.newKeySet();

  private final Figures figures;
  private final List<Client> clients;
  private final TrafficOptions traffic;
  private final Crew crew;
  private final List<CompletableFuture<?>> active = new ArrayList<>();
  private final CountDownLatch stopped = new CountDownLatch(1);

  Readers(Lookout lookout, TrafficOptions traffic, Crew crew, Figures figures) {
    this.figures = figures;
    this.traffic = traffic;
    this.crew = crew;
    clients =
        share(traffic.readers)
            .mapToObj(reader -> lookout.client(reader, ANSWER_TIMEOUT_SECONDS))
            .toList();
  }

  /** Returns when this load machine's share of them is connected. */
  void connect() {
    crew.await(
        IntStream.range(0, CONNECTING_THREADS)
            .mapToObj(first -> crew.start("connect", () -> connect(first)))
            .toList());
  }

  private IntStream share(int readers) {
    return IntStream.range(0, readers).filter(reader -> reader % traffic.parts == traffic.part);
  }

  private void connect(int first) throws SQLException {
    for (int reader = first; reader < clients.size(); reader += CONNECTING_THREADS) {
      clients.get(reader).number("SELECT 1");
    }
  }

  /** Makes some readers active. They ask only while {@code mayAsk} holds. */
  void activate(Function<RandomGenerator, Report> mix, BooleanSupplier mayAsk, Source source) {
    int count = (int) share(Math.min(traffic.activeReaders, traffic.readers)).count();
    for (Client client : clients.subList(0, count)) {
      Crew.Job reader =
          () -> {
            SplittableRandom random = new SplittableRandom();
            while (!stopped.await(
                (long) (random.nextExponential() * traffic.thinkMillis * 1000),
                TimeUnit.MICROSECONDS)) {
              if (mayAsk.getAsBoolean()) {
                Report report = traffic.onlyReport != null ? traffic.onlyReport : mix.apply(random);
                ask(client, report, source.draw(report, random));
              }
            }
          };
      active.add(crew.start("reader", reader));
    }
  }

  private void ask(Client client, Report report, Client.Call<Long> call)
      throws InterruptedException {
    Asked asked = new Asked(client, report, System.nanoTime());
    waiting.add(asked);
    int pauseMillis = 0;
    while (!attempt(asked, call) && !stopped.await(pauseMillis, TimeUnit.MILLISECONDS)) {
      pauseMillis = RETRY_PAUSE_MILLIS;
    }
  }

  /** Returns false after a fault, when the report must be asked again through another node. */
  private boolean attempt(Asked asked, Client.Call<Long> call) {
    try {
      long nanos =
          asked
              .client()
              .once(
                  connection -> {
                    long waited = asked.waitedNanos();
                    long took = call.on(connection);
                    figures.bystanders.record(asked.report().title(), took);
                    return waited + took;
                  });
      count(asked, waits -> waits.answered(nanos));
    } catch (SQLException failure) {
      String state = String.valueOf(failure.getSQLState());
      figures.failedReads.increment();
      if (!Client.isRetryable(state)) {
        figures.wrong(asked.report().title() + " failed: " + state + " " + failure.getMessage());
      } else if (state.startsWith(INSUFFICIENT_RESOURCES)) {
        figures.warn("Reports are refused with error " + state, failure);
      } else {
        figures.warn("Readers ask another node after error " + state, failure);
        return false;
      }
      count(asked, ReportWaits::refused);
    }
    return true;
  }

  private void count(Asked asked, Consumer<ReportWaits> how) {
    if (waiting.remove(asked)) {
      figures.recording.forEach(waits -> how.accept(waits.of(asked.report())));
    }
  }

  /** How many reports are late, and still wait. */
  long overdue() {
    return waiting.stream().filter(Asked::isLate).count();
  }

  /**
   * Counts the waiting reports that are late already. The others count in no phase, since they end
   * on a cluster whose feeds have stopped.
   */
  void endPhase() {
    for (Asked asked : waiting) {
      if (asked.isLate()) {
        count(asked, waits -> waits.unanswered(asked.waitedNanos()));
      }
    }
    waiting.clear();
  }

  /** Waits for the reports in progress. */
  @Override
  public void close() {
    stopped.countDown();
    try {
      crew.await(active);
    } finally {
      clients.forEach(Client::close);
    }
  }
}
