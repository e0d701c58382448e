package winnow.node.rehearsal;

import java.util.concurrent.CompletableFuture;
import winnow.base.host.Loop;
import winnow.base.wire.Codec;
import winnow.cluster.ledger.Command;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Replica;

/** One member's view of a state that all share, and that one loop changes. Member 1 leads. */
public record MemoryLedger(int self, Loop loop, Replica replica) implements Ledger {
  @Override
  public int leader() {
    return 1;
  }

  @Override
  public CompletableFuture<LedgerState> read() {
    return CompletableFuture.completedFuture(state());
  }

  @Override
  public CompletableFuture<Long> propose(Command command) {
    byte[] encoded = Codec.encode(Command.class, command);
    return loop.submit(
        () -> {
          LedgerState next = state().at(state().index() + 1);
          replica.install(Codec.decode(Command.class, encoded).apply(next));
          return next.index();
        });
  }
}
