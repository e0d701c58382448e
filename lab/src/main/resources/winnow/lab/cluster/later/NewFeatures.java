package winnow.node;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.slf4j.LoggerFactory;
import winnow.base.host.Host;
import winnow.base.host.Request;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Command;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.Member;
import winnow.cluster.ledger.Release;
import winnow.cluster.ledger.ReleaseCommand;

/** Keeps trying the new command, field and message, and logs each change of the outcome. */
final class NewFeatures {
  record Ask() implements Request<Boolean> {}

  private static final long PAUSE_MILLIS = 2000;

  private final Host host;
  private final Ledger ledger;
  private List<String> logged = List.of();

  private NewFeatures(Host host, Ledger ledger) {
    this.host = host;
    this.ledger = ledger;
  }

  static void start(Host host, Ledger ledger) {
    host.network()
        .serve(Ask.class, Runnable::run, (_, _) -> CompletableFuture.completedFuture(true));
    host.loop("new-features").every(PAUSE_MILLIS, new NewFeatures(host, ledger)::tryAll);
  }

  private void tryAll() {
    List<String> outcomes =
        List.of(
            outcome(() -> counts(new ReleaseCommand.Visit(1))),
            outcome(() -> counts(new ReleaseCommand.Announce(ledger.self(), Release.OWN, 1))),
            outcome(this::isAnswered));
    if (!outcomes.equals(logged)) {
      logged = outcomes;
      LoggerFactory.getLogger(NewFeatures.class).info("New features: {}", outcomes);
    }
  }

  private boolean counts(Command command) {
    long before = ledger.state().releases().visits();
    WinnowException.await(ledger.propose(command));
    return ledger.state().releases().visits() > before;
  }

  private boolean isAnswered() {
    List<Member> others =
        ledger.state().cluster().active().stream().filter(m -> m.id() != ledger.self()).toList();
    if (others.isEmpty()) {
      return false;
    }
    int peer = others.get(ledger.self() % others.size()).id();
    return WinnowException.await(host.network().call(peer, new Ask(), PAUSE_MILLIS));
  }

  private static String outcome(BooleanSupplier use) {
    try {
      return use.getAsBoolean() ? "in use" : "no effect";
    } catch (WinnowException refused) {
      return refused.getMessage().contains("needs level") ? "held back" : refused.getMessage();
    }
  }
}
