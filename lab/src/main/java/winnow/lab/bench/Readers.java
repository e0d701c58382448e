package winnow.lab.bench;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import winnow.lab.cluster.Client;
import winnow.lab.cluster.Crew;
import winnow.lab.larchmere.Report;

/** The connected readers, some of which run reports. */
final class Readers implements AutoCloseable {
  private static final int ANSWER_TIMEOUT_SECONDS = 120;
  private static final int CONNECTING_THREADS = 16;

  private final List<Client> clients;
  private final TrafficOptions traffic;
  private final Crew crew;
  private final List<CompletableFuture<?>> active = new ArrayList<>();
  private final CountDownLatch stopped = new CountDownLatch(1);

  /** Returns when this load machine's share of them is connected. */
  Readers(Lookout lookout, TrafficOptions traffic, Crew crew) {
    this.traffic = traffic;
    this.crew = crew;
    clients =
        share(traffic.readers)
            .mapToObj(reader -> lookout.client(reader, ANSWER_TIMEOUT_SECONDS))
            .toList();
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
  void activate(boolean lookUpsOnly, BooleanSupplier mayAsk, Questions questions, Figures figures) {
    int count = (int) share(Math.min(traffic.activeReaders, traffic.readers)).count();
    for (Client client : clients.subList(0, count)) {
      Crew.Job reader =
          () -> {
            SplittableRandom random = new SplittableRandom();
            while (!stopped.await(
                (long) (random.nextExponential() * traffic.thinkMillis * 1000),
                TimeUnit.MICROSECONDS)) {
              if (mayAsk.getAsBoolean()) {
                Report report = lookUpsOnly ? Report.R4 : Report.atPercentile(random.nextInt(100));
                ask(client, report, random, questions, figures);
              }
            }
          };
      active.add(crew.start("reader", reader));
    }
  }

  private static void ask(
      Client client, Report report, SplittableRandom random, Questions questions, Figures figures) {
    List<Waits> recording = figures.recording;
    try {
      long nanos = client.once(connection -> questions.ask(connection, report, random));
      recording.forEach(waits -> waits.of(report).record(nanos, 1));
    } catch (SQLException failure) {
      String message =
          report.title() + " failed: " + failure.getSQLState() + " " + failure.getMessage();
      figures.failedReads.increment();
      if (Client.isRetryable(failure)) {
        figures.warn("Readers move to another node after error " + failure.getSQLState(), failure);
      } else {
        figures.wrong(message);
      }
    }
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
