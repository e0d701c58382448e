package winnow.lab.peers;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import winnow.lab.cluster.Crew;
import winnow.lab.cluster.Latency;
import winnow.lab.larchmere.Bytes;
import winnow.lab.larchmere.Digest;
import winnow.lab.larchmere.FeedRows;
import winnow.lab.larchmere.Oracle;
import winnow.lab.larchmere.Oracle.Question;
import winnow.lab.larchmere.Report;
import winnow.lab.larchmere.Spelling;
import winnow.lab.larchmere.Trade;
import winnow.lab.larchmere.Way;
import winnow.lab.larchmere.Workload;

/**
 * The same CSV files and the same reports for every contender. Resends are all exact, because the
 * peers do not agree on which of two differing rows to keep.
 */
final class Contest {
  private static final double TICKS_PER_SECOND = 100;

  /** A look-up's argument is an ordinal of the first feed. */
  private final List<Question> questions = new ArrayList<>();

  private final Workload workload;
  private final List<Path> files = new ArrayList<>();
  private final Map<Question, Digest> expected;
  private final StringBuilder ingest = new StringBuilder();
  private final StringBuilder reports = new StringBuilder();
  private boolean right = true;

  /** Writes the input under {@code dir}. Each report is asked {@code 2 * repeats} times. */
  Contest(Workload workload, Path dir, int batchRows, int repeats) throws IOException {
    this.workload = workload;
    writeFiles(Files.createDirectories(dir), batchRows);
    long[] all = workload.finalWinners();
    SplittableRandom random = new SplittableRandom(workload.shape().seed());
    for (Report report : Report.values()) {
      for (int run = 0; run < 2 * repeats; run++) {
        int ordinal = random.nextInt((int) all[0]);
        int argument =
            switch (report) {
              case R1, R4 -> ordinal;
              case R2, R3 ->
                  random.nextInt(
                      (int) Math.max(1, Math.round((double) all[0] / workload.winnersPerDay(0))));
              case R5 ->
                  run % 2 == 0 ? random.nextInt(Workload.ACCOUNTS) : winner(ordinal).account();
            };
        questions.add(new Question(report, argument, all));
      }
    }
    expected =
        Oracle.answer(
            workload, questions.stream().filter(asked -> asked.report() != Report.R4).toList());
  }

  private Trade winner(int ordinal) {
    return workload.winner(0, ordinal, new Trade());
  }

  private void writeFiles(Path dir, int batchRows) throws IOException {
    List<FeedRows> feeds =
        IntStream.range(0, workload.shape().feeds())
            .mapToObj(feed -> new FeedRows(workload, feed, new int[0], _ -> 0))
            .toList();
    Bytes csv = new Bytes();
    for (long position = 0; position < workload.shape().rows(); position += batchRows) {
      csv.truncate(0);
      for (int feed = 0; feed < feeds.size(); feed++) {
        long end =
            workload.rowsBefore(feed, Math.min(position + batchRows, workload.shape().rows()));
        while (feeds.get(feed).rows() < end) {
          Way.CSV.encode(workload, feeds.get(feed).next(), csv);
        }
      }
      files.add(dir.resolve(files.size() + ".csv"));
      try (OutputStream out = Files.newOutputStream(files.getLast())) {
        out.write(csv.array(), 0, csv.size());
      }
    }
  }

  void enter(String name, Contender contender, int sessions) throws Exception {
    Queue<Path> left = new ConcurrentLinkedQueue<>(files);
    double cpuBefore = cpuSeconds(contender);
    long start = System.nanoTime();
    try (Crew crew = new Crew()) {
      crew.await(
          IntStream.range(0, sessions)
              .mapToObj(session -> crew.start(name, () -> load(contender, session, left)))
              .toList());
    }
    contender.awaitReadable(LongStream.of(workload.finalWinners()).sum());
    double millions = workload.shape().rows() / 1e6;
    ingest.append(
        "%-36s%,12.0f%12.2f%n"
            .formatted(
                name,
                millions * 1e15 / (System.nanoTime() - start),
                (cpuSeconds(contender) - cpuBefore) / millions));
    for (Contender.Variant variant : contender.variants()) {
      for (String sql : variant.preparation()) {
        contender.query(sql);
      }
      reports.append("%-36s".formatted(name + ", " + variant.name()));
      for (Report report : Report.values()) {
        reports.append("%9.1f".formatted(medianMillis(contender, variant, report)));
      }
      reports.append('\n');
    }
  }

  private static void load(Contender contender, int session, Queue<Path> left) throws Exception {
    for (Path file = left.poll(); file != null; file = left.poll()) {
      contender.load(session, file);
    }
  }

  private double medianMillis(Contender contender, Contender.Variant variant, Report report)
      throws Exception {
    List<Question> asked =
        questions.stream().filter(question -> question.report() == report).toList();
    Latency waits = new Latency();
    for (int run = 0; run < asked.size(); run++) {
      Question question = asked.get(run);
      String sql = contender.tune(sql(question, variant.table()), report, question.argument());
      long start = System.nanoTime();
      List<String> rows = contender.query(sql);
      waits.record(System.nanoTime() - start, run < asked.size() / 2 ? 0 : 1);
      if (variant.exact() && !isRight(question, rows)) {
        right = false;
        System.out.println(
            "WRONG " + sql + ": " + Digest.of(report, rows) + ", not " + expected.get(question));
      }
    }
    return waits.millisAt(50);
  }

  private boolean isRight(Question question, List<String> rows) {
    if (question.report() != Report.R4) {
      return Digest.of(question.report(), rows).equals(expected.get(question));
    }
    String afterTime =
        String.join("|", Spelling.values(workload, winner(question.argument())).subList(3, 9));
    return rows.size() == 1 && rows.getFirst().contains(afterTime);
  }

  private String sql(Question question, String table) {
    int argument = question.argument();
    List<String> values =
        switch (question.report()) {
          case R1 -> List.of();
          case R2, R3 ->
              List.of(
                  Spelling.midnight(argument).toLocalDate().toString(),
                  Spelling.midnight(argument + 1).toLocalDate().toString());
          case R4 -> List.of(Spelling.key(workload, winner(argument)));
          case R5 -> List.of(Spelling.account(argument));
        };
    return question.report().sql(table, false).replace("?", "'%s'").formatted(values.toArray());
  }

  /** User and system time, of ended children too. */
  private static double cpuSeconds(Contender contender) {
    return contender.processes().stream()
            .flatMap(process -> Stream.concat(Stream.of(process), process.descendants()))
            .mapToLong(Contest::cpuTicks)
            .sum()
        / TICKS_PER_SECOND;
  }

  private static long cpuTicks(ProcessHandle process) {
    try {
      String status = Files.readString(Path.of("/proc/" + process.pid(), "stat"));
      return Stream.of(status.substring(status.lastIndexOf(')') + 2).split(" "))
          .skip(11)
          .limit(4)
          .mapToLong(Long::parseLong)
          .sum();
    } catch (IOException ended) {
      return 0;
    }
  }

  /** Returns whether every deduplicated answer was right. */
  boolean print() {
    System.out.printf("%n%-36s%12s%12s%n%s", "Ingest", "rows/s", "CPU-s/M", ingest);
    System.out.printf(
        "%n%-36s%9s%9s%9s%9s%9s%n%s", "Median ms", "R1", "R2", "R3", "R4", "R5", reports);
    System.out.println(right ? "Every deduplicated answer was right." : "Some answers were WRONG.");
    return right;
  }
}
