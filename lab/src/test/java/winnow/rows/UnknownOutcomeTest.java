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
import winnow.rows.ingest.Ingest;
import winnow.rows.ingest.Writer;
import winnow.rows.store.LocalStore;
import winnow.sim.SimHost;
import winnow.sim.SimNode;
import winnow.sim.World;
import winnow.verdict.round.InterceptedReports;
import winnow.verdict.round.Reports;
import winnow.verdict.round.Sequencer;

/** What becomes of a feed's later writes when one fails. */
class UnknownOutcomeTest {
  private final Map<SimHost, Ingest> writers = new HashMap<>();
  private World world;
  private SimNode node;
  private Table table;
  private long nextId;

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
              new InterceptedReports(
                  reports,
                  report -> {
                    if (losesReports[0]) {
                      lateReports.add(() -> reports.submit(report));
                    } else {
                      reports.submit(report);
                    }
                  });
          writers.put(host, Writer.start(host, losingCloses(ledger, losesCloses), slow));
        });
    var unknown = write(3);
    world.runUntil(unknown::isDone, 60_000);
    assertThat(WinnowException.of(unknown.exceptionNow()).state())
        .isEqualTo(SqlState.OUTCOME_UNKNOWN);

    losesReports[0] = false;
    var later = write(10);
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

  private void start(BiConsumer<SimHost, Ledger> services) {
    world = new World(1, new Settings(Map.of()), services);
    node = world.addNodes(3).getLast();
    List<Field> fields = List.of(new Field("id", Type.INT8, true));
    long id = world.consensus().commit(new CatalogCommand.CreateTable("t", fields, List.of(0)));
    table = world.consensus().state().catalog().table(id);
    world.runFor(1_000);
  }

  private CompletableFuture<Long> write(int count) {
    nextId += count;
    Batch rows = Batch.of(LongColumn.of(LongStream.range(nextId - count, nextId).toArray()));
    return writers.get(node.host()).write(1, table, rows);
  }
}
