package winnow.sim;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import winnow.base.host.Host;
import winnow.cluster.ledger.Command;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Replica;
import winnow.cluster.ledger.SinkCommand;
import winnow.door.sink.SinkNode;
import winnow.door.sink.SinkRows;
import winnow.query.exec.memory.Reservation;

/** A simulated process as its sinks' writers see it. Calls that take time block their threads. */
final class SimSinkNode implements SinkNode, Ledger {
  /** Claims are rare, and a writer that wakes after one shuts its own successor out. */
  private static final int CLAIM_WEIGHT = 8;

  private final SimHost host;
  private final Ledger ledger;
  private final Services services;
  private final SinkRows.Source source;
  private final IntConsumer harm;
  private final List<SimThread> threads = new ArrayList<>();

  /** The harm is given its weight, and may befall the process as the ledger answers a writer. */
  SimSinkNode(
      SimHost host, Ledger ledger, Services services, SinkRows.Source source, IntConsumer harm) {
    this.host = host;
    this.ledger = ledger;
    this.services = services;
    this.source = source;
    this.harm = harm;
  }

  void abandonThreads() {
    threads.forEach(SimThread::abandon);
  }

  @Override
  public Host host() {
    return host;
  }

  @Override
  public Ledger ledger() {
    return this;
  }

  @Override
  public SinkRows.Source newSource() {
    return source;
  }

  @Override
  public Reservation reserve() {
    return services.workspace().scratch().reserve();
  }

  @Override
  public Thread newThread(String name, Runnable work) {
    threads.add(new SimThread(host.loop(name), name, work));
    return threads.getLast();
  }

  @Override
  public void park(long millis) {
    SimThread.current().blockFor(millis);
  }

  @Override
  public int self() {
    return ledger.self();
  }

  @Override
  public int leader() {
    return ledger.leader();
  }

  @Override
  public Replica replica() {
    return ledger.replica();
  }

  @Override
  public CompletableFuture<LedgerState> read() {
    return awaited(ledger.read(), 1);
  }

  @Override
  public CompletableFuture<Long> propose(Command command) {
    return awaited(
        ledger.propose(command), command instanceof SinkCommand.ClaimSink ? CLAIM_WEIGHT : 1);
  }

  private <T> CompletableFuture<T> awaited(CompletableFuture<T> answer, int weight) {
    return SimThread.current().block(answer.whenComplete((_, _) -> harm.accept(weight)));
  }
}
