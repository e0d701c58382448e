package winnow.cluster.ledger;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import winnow.base.host.Host;
import winnow.base.host.Message.Lane;
import winnow.base.host.Request;

/**
 * Opens the links of a large cluster's {@link Routes} a few at a time, and uses each before it
 * would be closed as idle. So neither a rare look-up nor a sudden load waits for handshakes.
 */
public final class LinkKeeper {
  private static final long TICK_MILLIS = 500;
  private static final int LINKS_A_TICK = 6;
  private static final long PASS_MILLIS = 30_000;
  private static final long TIMEOUT_MILLIS = 4000;

  record Knock(Lane lane) implements Request<Boolean> {}

  private record Link(int node, Lane lane) {}

  private final Host host;
  private final Ledger ledger;
  private final Routes routes;
  private final Deque<Link> due = new ArrayDeque<>();
  private long nextPassMillis;
  private int members;

  private LinkKeeper(Host host, Ledger ledger) {
    this.host = host;
    this.ledger = ledger;
    this.routes = new Routes(host, ledger);
  }

  public static void start(Host host, Ledger ledger) {
    host.network()
        .serve(Knock.class, Runnable::run, (_, _) -> CompletableFuture.completedFuture(true));
    host.loop("link-keeper").every(TICK_MILLIS, new LinkKeeper(host, ledger)::tick);
  }

  private void tick() {
    long now = host.nowMillis();
    int size = ledger.state().cluster().members().size();
    if (size != members) {
      // While nodes are joining, the grid's shape does not last.
      members = size;
      due.clear();
      nextPassMillis = now + 4 * TICK_MILLIS;
    } else if (due.isEmpty() && now >= nextPassMillis && !routes.isDirect()) {
      nextPassMillis = now + PASS_MILLIS;
      for (Lane lane : Lane.values()) {
        routes.neighbours().forEach(node -> due.add(new Link(node, lane)));
      }
    }
    for (int i = 0; i < LINKS_A_TICK && !due.isEmpty(); i++) {
      Link link = due.remove();
      var _ = host.network().call(link.node, new Knock(link.lane), TIMEOUT_MILLIS);
    }
  }
}
