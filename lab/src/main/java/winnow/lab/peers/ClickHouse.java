package winnow.lab.peers;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import winnow.lab.cluster.ProcessCluster;
import winnow.lab.larchmere.Report;
import winnow.lab.larchmere.Spelling;

/** ClickHouse's ReplacingMergeTree, in a Node.js process, with the best settings that we know. */
final class ClickHouse implements Contender {
  private static final int READING_SESSION = -1;
  private static final String COLUMNS =
      "feed_id Int32, trade_id String, business_time DateTime64(3), account String,"
          + " symbol LowCardinality(String), side LowCardinality(String), quantity Int64,"
          + " price Decimal(18,4), amount Decimal(18,2)";

  private final Process process;
  private final PrintWriter requests;
  private final Map<Integer, CompletableFuture<String>> answers = new ConcurrentHashMap<>();

  ClickHouse(Path dir) throws IOException {
    Path scripts = Path.of(System.getProperty("winnow.home", "."), "lab", "peers");
    if (!Files.exists(scripts.resolve("node_modules/chdb"))) {
      ProcessCluster.run(
          List.of("npm", "install", "--no-save", "--prefix", scripts.toString()), Map.of());
    }
    Path config =
        Files.writeString(
            dir.resolve("config.xml"),
            "<clickhouse><background_pool_size>16</background_pool_size></clickhouse>");
    ProcessBuilder builder =
        new ProcessBuilder("node", scripts + "/clickhouse.js", dir + "/data", config.toString())
            .redirectError(ProcessBuilder.Redirect.INHERIT);
    builder.environment().putAll(Map.of("UV_THREADPOOL_SIZE", "128", "TZ", "UTC"));
    process = builder.start();
    requests = new PrintWriter(process.outputWriter(), true);
    Thread.ofPlatform().daemon().start(this::deliverAnswers);
    // A partition for each late row's day would make hundreds of parts a batch, so they share one.
    query(
        "CREATE TABLE trades ("
            + COLUMNS
            + ", day Date MATERIALIZED if(business_time < '2026-01-01', toDate(0), toDate(business_time)))"
            + " ENGINE = ReplacingMergeTree PARTITION BY day ORDER BY trade_id"
            + " SETTINGS fsync_after_insert = 1, fsync_part_directory = 1");
    query(
        "SET use_query_cache = 0, use_query_condition_cache = 0, output_format_decimal_trailing_zeros = 1,"
            + " aggregate_functions_null_for_empty = 1, format_tsv_null_representation = '',"
            + " optimize_move_to_prewhere_if_final = 1, do_not_merge_across_partitions_select_final = 1,"
            + " defer_partition_pruning_after_final = 0");
  }

  private void deliverAnswers() {
    process
        .inputReader()
        .lines()
        .map(line -> line.split(" ", -1))
        .forEach(
            words -> {
              String text =
                  new String(Base64.getDecoder().decode(words[2]), StandardCharsets.UTF_8);
              CompletableFuture<String> answer =
                  answers.getOrDefault(Integer.valueOf(words[0]), new CompletableFuture<>());
              if (words[1].equals("ok")) {
                answer.complete(text);
              } else {
                answer.completeExceptionally(new IOException(text));
              }
            });
    answers
        .values()
        .forEach(answer -> answer.completeExceptionally(new IOException("ClickHouse ended")));
  }

  private String send(int session, String sql) {
    CompletableFuture<String> answer = new CompletableFuture<>();
    answers.put(session, answer);
    requests.println(session + " " + sql);
    return answer.join();
  }

  @Override
  public void load(int session, Path csv) {
    send(session, "INSERT INTO trades SELECT * FROM file('" + csv + "', CSV, '" + COLUMNS + "')");
  }

  @Override
  public List<Variant> variants() {
    return List.of(
        new Variant("FINAL, as loaded", List.of(), "trades FINAL", true),
        new Variant("no dedup, as loaded", List.of(), "trades", false),
        new Variant(
            "FINAL, fully merged", List.of("OPTIMIZE TABLE trades FINAL"), "trades FINAL", true),
        new Variant("no dedup, fully merged", List.of(), "trades", false));
  }

  @Override
  public String tune(String sql, Report report, int day) {
    return report.isForOneDay()
        ? sql.replaceFirst(
            "WHERE .* GROUP BY",
            "WHERE day = '" + Spelling.midnight(day).toLocalDate() + "' GROUP BY")
        : report == Report.R5 ? sql.replace("WHERE", "PREWHERE") : sql;
  }

  @Override
  public List<String> query(String sql) {
    return send(READING_SESSION, sql).replace('\t', '|').lines().toList();
  }

  @Override
  public List<ProcessHandle> processes() {
    return List.of(process.toHandle());
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
