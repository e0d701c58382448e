package winnow.query.engine;

import static java.util.stream.Collectors.partitioningBy;
import static org.assertj.core.api.Assertions.assertThat;
import static winnow.query.engine.Histories.SETTINGS;
import static winnow.query.engine.Histories.STEPS;
import static winnow.query.engine.Histories.SWAP_STEP;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import winnow.lab.cluster.Pause;
import winnow.lab.cluster.Sql;
import winnow.lab.kafka.Broker;
import winnow.node.EmbeddedNode;
import winnow.tools.backup.Lakes;

class HistoriesOfSinksTest {
  private static final int STEPS_PER_WAIT = 18;

  /** A row's first columns are those that the model has. */
  private static final Pattern MODELLED = Pattern.compile("^((?:[^|]*\\|){6}).*");

  @TempDir Path dir;

  /** What the table that was swapped out has shown, and all that its successor has. */
  private record Pasts(List<DealModel> earlier, List<DealModel> later) {}

  @ParameterizedTest
  @MethodSource(Histories.SEEDS)
  void aTopicGetsEachWinnerOfTheModelOnce(long seed) throws Exception {
    try (Broker broker = new Broker(dir.resolve("kafka"))) {
      Pasts pasts =
          run(
              seed,
              name ->
                  "CREATE SINK %1$s FROM deals INTO KAFKA CONNECTION '%2$s' TOPIC '%1$s'"
                      .formatted(name, broker.plain));
      requireWinners(broker, "earlier", pasts.earlier.getLast());
      requireWinners(broker, "later", pasts.later.getLast());
    }
  }

  @ParameterizedTest
  @MethodSource(Histories.SEEDS)
  void eachSnapshotOfALakeHasTheWinnersOfTheModelAtItsWatermark(long seed) throws Exception {
    try (Lakes lakes = Lakes.start(dir)) {
      Pasts pasts = run(seed, name -> lakes.sink(name, "deals", name, ""));
      requireSnapshots(lakes.read("earlier"), pasts.earlier);
      List<String> later = lakes.read("later");
      requireSnapshots(later, pasts.later);
      assertThat(later).hasSizeGreaterThan(2);
    }
  }

  /** The first sink's table is swapped out, and the second's gets columns, closes and expires. */
  private Pasts run(long seed, UnaryOperator<String> createSink) throws Exception {
    try (EmbeddedNode node = EmbeddedNode.start(dir, SETTINGS);
        Connection writer = node.connect(0)) {
      Sql.execute(writer, "SET winnow.fresh = on");
      RandomHistory history = new RandomHistory(writer, seed);
      Sql.execute(writer, createSink.apply("earlier"));
      for (int step = 0; step < STEPS; step++) {
        if (step == SWAP_STEP) {
          history.swap();
          Sql.execute(writer, createSink.apply("later"));
        }
        history.step(step > STEPS / 2);
        if (step >= SWAP_STEP && (STEPS - 1 - step) % STEPS_PER_WAIT == 0) {
          awaitSinks(writer, history.past().getLast().watermark());
        }
      }
      var bySwap = history.past().stream().collect(partitioningBy(history::isBeforeSwap));
      return new Pasts(bySwap.get(true), bySwap.get(false));
    }
  }

  private static void awaitSinks(Connection db, long watermark) throws SQLException {
    String done =
        "SELECT count(*) FROM sys.sinks WHERE CASE name WHEN 'earlier' THEN state = 'stopped' ELSE position >= %d END"
            .formatted(watermark);
    for (int tries = 0; Sql.number(db, done) < 2; tries++) {
      assertThat(tries).as("%s", Sql.rows(db, "TABLE sys.sinks")).isLessThan(2400);
      Pause.millis(50);
    }
  }

  /** A watermark may lie inside a step, and then has at least the rows of the step before. */
  private static void requireSnapshots(List<String> snapshots, List<DealModel> past) {
    List<String> winners =
        everWon(past.getLast()).stream().map(HistoriesOfSinksTest::asPythonPrints).toList();
    List<String> rows = List.of();
    for (String snapshot : snapshots) {
      List<String> parts = Splitter.on(';').splitToList(snapshot);
      long watermark = Long.parseLong(parts.getFirst());
      rows = parts.stream().skip(1).map(row -> MODELLED.matcher(row).replaceFirst("$1")).toList();
      for (DealModel then : past) {
        assertThat(Integer.compare(rows.size(), everWon(then).size()))
            .as("the rows at %d against those at %d", watermark, then.watermark())
            .isIn(0, Long.compare(watermark, then.watermark()));
      }
      assertThat(rows).containsExactlyInAnyOrderElementsOf(winners.subList(0, rows.size()));
    }
    assertThat(rows).hasSameSizeAs(winners);
  }

  private static String asPythonPrints(DealModel.Deal deal) {
    return "%s|%d|%d|%s|%s|%s|"
        .formatted(
            deal.day(),
            deal.id(),
            deal.version(),
            deal.cancelled() ? "True" : "False",
            deal.account(),
            deal.quantity() == 0 ? "" : String.valueOf(deal.quantity()));
  }

  /** Those that have expired were written before. */
  private static List<DealModel.Deal> everWon(DealModel model) {
    return new DealModel(0, model.sent(), 0, 0).winners();
  }

  private static void requireWinners(Broker broker, String topic, DealModel model)
      throws IOException {
    List<DealModel.Deal> written = new ArrayList<>();
    for (var message : broker.consume(topic)) {
      JsonNode row = new ObjectMapper().readTree(message.value());
      written.add(
          new DealModel.Deal(
              LocalDate.parse(row.get("day").asText()),
              row.get("id").asInt(),
              row.get("version").asInt(),
              row.get("cancelled").asBoolean(),
              row.get("account").asText().charAt(0),
              row.get("quantity").asInt()));
    }
    assertThat(written).containsExactlyInAnyOrderElementsOf(everWon(model));
  }
}
