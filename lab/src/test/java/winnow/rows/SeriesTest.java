package winnow.rows;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.base.host.Settings;
import winnow.base.row.Batch;
import winnow.base.row.Field;
import winnow.base.row.LongColumn;
import winnow.base.row.SqlState;
import winnow.base.row.Table;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.CatalogCommand;
import winnow.cluster.ledger.Command;
import winnow.cluster.ledger.ExtentCommand;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Replica;
import winnow.node.DataPath;
import winnow.rows.ingest.Ingest;
import winnow.rows.ingest.RowWrite;
import winnow.rows.ingest.Series;
import winnow.rows.ingest.Writer;
import winnow.rows.store.LocalStore;
import winnow.sim.SimHost;
import winnow.sim.SimNode;
import winnow.sim.World;
import winnow.verdict.round.Reports;
import winnow.verdict.round.Sequencer;

/** What becomes of a feed's later writes when one fails. */
class SeriesTest {
  /** More than a new feed has credit for, so that the next piece waits for this one's verdicts. */
  private static final int PIECE_ROWS = 30_000;

  private final Map<SimHost, Ingest> writers = new HashMap<>();
  private final Series series = new Series();
  private World world;
  private SimNode node;
  private Table table;
  private long nextId;
  private boolean revoked;

  @ParameterizedTest
  @ValueSource(ints = {9_000, 11_000, 15_000})
  void noPieceIsNumberedAfterTheFirstWasLostInACut(int cutMillis) {
    startWhole();
    world.wires().isolate(node);
    List<CompletableFuture<Long>> pieces = new ArrayList<>();
    for (int i = 0; i < 4; i++) {
      pieces.add(write(PIECE_ROWS, series));
    }
    world.runFor(cutMillis);
    world.wires().heal();
    world.runFor(10_000);

    assertThat(world.consensus().state().order().numbered()).isZero();
    assertThat(pieces).allMatch(CompletableFuture::isCompletedExceptionally);
    assertThat(world.await(write(10, null))).isEqualTo(10);
  }

  @Test
  void norAfterOneThatWasRefusedARightWhichThenCameBack() {
    startWhole();
    world.await(write(10, series));
    revoked = true;
    var refused = write(10, series);
    world.runFor(100);
    revoked = false;
    var later = write(10, series);
    world.runFor(1_000);

    assertThat(refused).isCompletedExceptionally();
    assertThat(later).isCompletedExceptionally();
    assertThat(world.consensus().state().order().numbered()).isEqualTo(10);
  }

  @Test
  void aWriteOfUnknownOutcomeIsNeverNumberedAfterALaterOne() {
    List<Runnable> lateReports = new ArrayList<>();
    boolean[] losesReports = {true};
    boolean[] losesCloses = {true};
    start(
        (host, ledger) -> {
          Reports reports = Sequencer.start(host, ledger);
          LocalStore.start(host, ledger);
          Rig.judge(host, ledger, reports);
          Reports slow =
              report -> {
                if (losesReports[0]) {
                  lateReports.add(() -> reports.submit(report));
                } else {
                  reports.submit(report);
                }
              };
          writers.put(host, Writer.start(host, losingCloses(ledger, losesCloses), slow));
        });
    var unknown = write(3, null);
    world.runUntil(unknown::isDone, 60_000);
    assertThat(WinnowException.of(unknown.exceptionNow()).state())
        .isEqualTo(SqlState.OUTCOME_UNKNOWN);

    losesReports[0] = false;
    var later = write(10, null);
    world.runFor(500);
    lateReports.forEach(Runnable::run);
    world.runFor(500);
    losesCloses[0] = false;

    assertThat(world.await(later)).isEqualTo(13);
  }

  private static Ledger losingCloses(Ledger real, boolean[] loses) {
    return new Ledger() {
      @Override
      public int self() {
        return real.self();
      }

      @Override
      public int leader() {
        return real.leader();
      }

      @Override
      public Replica replica() {
        return real.replica();
      }

      @Override
      public CompletableFuture<LedgerState> read() {
        return real.read();
      }

      @Override
      public CompletableFuture<Long> propose(Command command) {
        return loses[0] && command instanceof ExtentCommand.Close
            ? CompletableFuture.failedFuture(new WinnowException(SqlState.UNAVAILABLE, "lost"))
            : real.propose(command);
      }
    };
  }

  private void startWhole() {
    start((host, ledger) -> writers.put(host, DataPath.start(host, ledger).ingest()));
  }

  private void start(BiConsumer<SimHost, Ledger> services) {
    world = new World(1, new Settings(Map.of()), services);
    node = world.addNodes(3).getLast();
    List<Field> fields = List.of(new Field("id", Type.INT8, true));
    long id = world.consensus().commit(new CatalogCommand.CreateTable("t", fields, List.of(0)));
    table = world.consensus().state().catalog().table(id);
    world.runFor(1_000);
  }

  private CompletableFuture<Long> write(int count, Series after) {
    nextId += count;
    Batch rows = Batch.of(LongColumn.of(LongStream.range(nextId - count, nextId).toArray()));
    var permit =
        new RowWrite.Permit(
            "",
            null,
            _ -> {
              if (revoked) {
                throw new WinnowException(SqlState.INSUFFICIENT_PRIVILEGE, "revoked");
              }
            });
    return writers
        .get(node.host())
        .write(new RowWrite(1, List.of(RowWrite.Part.of(table, rows)), false, null, permit, after));
  }
}
