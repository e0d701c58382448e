package winnow.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.base.row.Batch;
import winnow.base.row.LongColumn;
import winnow.cluster.ledger.ExtentCommand;

/** One feed at a tenth of the heaviest's rate, on a large cluster. All times are simulated. */
class HeavyFeedTest {
  private static final int NODES = 40;
  private static final int STATEMENT_ROWS = 5_000;
  private static final int GAP_MILLIS = 200;
  private static final int EXTENT_ROWS = 100_000;

  private ScaleRun run;
  private SimNode writer;
  private int statementRows = STATEMENT_ROWS;
  private long sentRows;

  @Test
  void itKeepsItsRateThoughEachRoundTakesLong() {
    start(Map.of("order.paceMillis", "1500", "order.cutMillis", "0"));

    run.world.runFor(30_000);

    assertThat(sentRows - run.state().watermark())
        .as("the rows that are not readable")
        .isLessThan(STATEMENT_ROWS * 5_000L / GAP_MILLIS);
    assertThat(run.toAcknowledge.getMaxValue()).isLessThan(5_000);
  }

  @Test
  void itKeepsItsRateThoughEachRoundBringsMoreThanAnExtent() {
    start(Map.of("order.paceMillis", "1500", "extent.rows", "25000"));

    run.world.runFor(30_000);

    assertThat(run.toAcknowledge.getMaxValue()).isLessThan(5_000);
  }

  /** Its holders are no neighbours, so their answers turn at corners, of which some are lost. */
  @ParameterizedTest
  @ValueSource(strings = {"z0", "z1"})
  void itsChainsGoRoundALostZoneLongBeforeThatIsMarkedDown(String zone) {
    statementRows = 20_000;
    start(Map.of());
    run.world.consensus().setSilenceMillis(20_000);
    run.world.runFor(5_000);

    run.world.nodes().stream()
        .filter(node -> run.state().cluster().member(node.id()).place().zone().equals(zone))
        .forEach(run.world.wires()::isolate);
    run.world.runFor(8_000);

    assertThat(sentRows - run.state().watermark()).isLessThan(statementRows * 1_000L / GAP_MILLIS);
    assertThat(run.toAcknowledge.getMaxValue()).isLessThan(3_000);
  }

  @Test
  void itsExtentsGoRoundTheOtherGroups() {
    start(Map.of());
    List<List<Integer>> opened = observeOpenings(writer);

    run.world.runFor(20_000);

    assertThat(opened).hasSizeGreaterThanOrEqualTo(5).doesNotHaveDuplicates();
    assertThat(opened.subList(1, opened.size())).noneMatch(set -> set.contains(writer.id()));
    assertThat(run.holderSets()).isLessThanOrEqualTo(NODES / 5);
  }

  @Test
  void evenFeedsStayWithTheirOwnGroups() {
    run = new ScaleRun(1, NODES, Map.of());
    writer = run.world.nodes().get(20);
    List<List<Integer>> opened = observeOpenings(writer);

    for (int turn = 0; turn < 30; turn++) {
      run.world.nodes().forEach(node -> write(node, 1_000));
      run.world.runFor(GAP_MILLIS);
    }

    assertThat(opened).hasSizeGreaterThanOrEqualTo(3).allMatch(set -> set.contains(writer.id()));
  }

  private List<List<Integer>> observeOpenings(SimNode node) {
    List<List<Integer>> holders = new ArrayList<>();
    run.world
        .consensus()
        .observe(
            (command, _) -> {
              if (command instanceof ExtentCommand.Open open && open.writer() == node.id()) {
                holders.add(open.holders());
              }
            });
    return holders;
  }

  private void start(Map<String, String> settings) {
    Map<String, String> all = new HashMap<>(settings);
    all.put("sim.memoryBytes", String.valueOf(80 << 20));
    all.put("order.windowRows", "1000000");
    all.putIfAbsent("extent.rows", String.valueOf(EXTENT_ROWS));
    run = new ScaleRun(1, NODES, all);
    writer = run.world.nodes().get(20);
    send();
  }

  private void send() {
    run.world.after(GAP_MILLIS, this::send);
    write(writer, statementRows);
  }

  private void write(SimNode node, int rows) {
    long sentMillis = run.world.nowMillis();
    sentRows += rows;
    Batch keys = Batch.of(LongColumn.of(run.world.random().longs(rows).toArray()));
    var _ =
        run.servicesOf(node)
            .ingest()
            .write(0, run.table(), keys)
            .thenRun(() -> run.toAcknowledge.recordValue(run.world.nowMillis() - sentMillis));
  }
}
