package winnow.sim;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import winnow.base.host.Network;
import winnow.base.host.Settings;
import winnow.base.row.Batch;
import winnow.base.row.Field;
import winnow.base.row.LongColumn;
import winnow.base.row.Type;
import winnow.cluster.ledger.CatalogCommand;
import winnow.cluster.ledger.Ledger;

/** A writer that has lost the majority answers in time, whatever its writes wait for. */
class LeaderlessWriterTest {
  private static final long PROMISED_MILLIS = 15_000;

  private final Map<SimHost, Services> services = new HashMap<>();
  private final World world =
      new World(
          1,
          new Settings(Map.of()),
          (host, ledger) -> services.put(host, Services.start(host, forgetful(ledger))));
  private final SimNode writer = world.addNodes(3).getFirst();
  private boolean cutOff;

  @Test
  void numberedRowsAreAcknowledgedThoughTheirVerdictsCannotCome() {
    world.runFor(3_000);
    CompletableFuture<Long> answer = write(createTable("t"), 500_000);
    world.runUntil(() -> writer.ledger().state().order().numbered() == 500_000, 60_000);
    cutOff();
    world.runFor(2_000);
    assertThat(answer).isNotDone();

    world.runFor(PROMISED_MILLIS - 2_000);
    assertThat(answer).isCompleted();
  }

  @Test
  void writesThatQueueBehindOtherTablesAreRefusedInTime() {
    List<Long> tables = LongStream.range(0, 40).mapToObj(n -> createTable("t" + n)).toList();
    world.runFor(3_000);
    cutOff();
    var answers = tables.stream().map(table -> write(table, 100_000)).toList();

    world.runFor(PROMISED_MILLIS);
    assertThat(answers).allMatch(CompletableFuture::isCompletedExceptionally);
  }

  private void cutOff() {
    world.wires().isolate(writer);
    cutOff = true;
  }

  /** A simulated ledger goes on naming its last leader, which a real one does not. */
  private Ledger forgetful(Ledger ledger) {
    return Reflection.newProxy(
        Ledger.class,
        (_, method, arguments) ->
            cutOff && method.getName().equals("leader")
                ? Network.NOBODY
                : method.invoke(ledger, arguments));
  }

  private long createTable(String name) {
    List<Field> fields = List.of(new Field("key", Type.INT8, true));
    return world.consensus().commit(new CatalogCommand.CreateTable(name, fields, List.of(0)));
  }

  private CompletableFuture<Long> write(long table, int rows) {
    Batch keys = Batch.of(LongColumn.of(LongStream.range(0, rows).toArray()));
    return services
        .get(writer.host())
        .ingest()
        .write(table, world.consensus().state().catalog().table(table), keys);
  }
}
