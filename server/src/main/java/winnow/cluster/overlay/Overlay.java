package winnow.cluster.overlay;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.base.host.Message;
import winnow.base.host.Network;
import winnow.base.host.Patience;
import winnow.base.host.Request;
import winnow.base.host.Rewired;
import winnow.base.net.Handlers;
import winnow.base.wire.Codec;
import winnow.cluster.ledger.Ledger;

/**
 * The network as the data path sees it. In a large cluster it carries messages along the {@link
 * Routes}, over links that are open already. So no retry, hedge or probe dials anyone, however many
 * there are, and nothing but the ledger's own messages uses the {@code CONTROL} lane.
 */
public final class Overlay implements Network {
  private static final int MAX_HOPS = 4;

  /** How long a way on which a call failed is avoided. */
  private static final long FAILED_WAY_MILLIS = 1000;

  /** A message, which the nodes on its way do not decode. */
  record Packet(int from, int to, int hopsLeft, Message.Lane lane, int tag, byte[] body) {
    Packet onward() {
      return new Packet(from, to, hopsLeft - 1, lane, tag, body);
    }
  }

  record Tell(Packet packet) implements Message {
    @Override
    public Lane lane() {
      return packet.lane;
    }
  }

  record Ask(Packet packet, long timeoutMillis) implements Request<byte[]> {
    @Override
    public Lane lane() {
      return packet.lane;
    }
  }

  private final Network links;
  private final Ledger ledger;
  private final Routes routes;
  private final Loop loop;
  private final Chains chains;
  private final SilentZones silentZones;
  private final Handlers handlers = new Handlers();

  /**
   * The next hops of the calls that have just failed. Otherwise a node is always reached the same
   * way.
   */
  private final Multiset<Integer> failures = ConcurrentHashMultiset.create();

  private Overlay(Host host, Ledger ledger) {
    this.links = host.network();
    this.ledger = ledger;
    this.routes = new Routes(new Rewired(host, this), ledger);
    this.loop = host.loop("overlay");
    this.silentZones = new SilentZones(host, ledger, loop);
    this.chains = new Chains(host, this, routes, handlers, loop, ledger.self());
  }

  /** The same host, with the overlay as its network. */
  public static Host start(Host host, Ledger ledger) {
    Overlay overlay = new Overlay(host, ledger);
    host.network()
        .listen(Tell.class, Runnable::run, (last, tell) -> overlay.tell(last, tell.packet));
    host.network()
        .serve(
            Ask.class,
            Runnable::run,
            (last, ask) -> overlay.ask(last, ask.packet, ask.timeoutMillis));
    overlay.chains.start();
    overlay.silentZones.start();
    LinkKeeper.start(host, ledger, overlay.loop);
    return new Rewired(host, overlay);
  }

  @Override
  public void send(int node, Message message) {
    if (goesAsItIs(node, message)) {
      links.send(node, message);
    } else {
      tell(NOBODY, pack(node, message));
    }
  }

  @Override
  public <R> CompletableFuture<R> call(int node, Request<R> request, long timeoutMillis) {
    if (goesAsItIs(node, request)) {
      return callNext(node, request, timeoutMillis);
    }

    return ask(NOBODY, pack(node, request), timeoutMillis)
        .thenApply(answer -> Handlers.decodeAnswer(request, answer));
  }

  @Override
  public <R> List<CompletableFuture<R>> callAll(
      List<Integer> nodes, Request<R> request, long sizeBytes, long timeoutMillis) {
    return !routes.isDirect() && chains.suit(sizeBytes)
        ? chains.call(nodes, request, timeoutMillis)
        : Network.super.callAll(nodes, request, sizeBytes, timeoutMillis);
  }

  private boolean goesAsItIs(int node, Message message) {
    return message.goesStraight()
        || node == ledger.self()
        || routes.isDirect()
        || (message.lane() != Message.Lane.CONTROL && routes.isNeighbour(node));
  }

  private Packet pack(int node, Message message) {
    Message.Lane lane =
        message.lane() == Message.Lane.CONTROL ? Message.Lane.QUICK : message.lane();
    Class<?> type = message.getClass();
    return new Packet(
        ledger.self(), node, MAX_HOPS, lane, Codec.tagToSend(type), Handlers.encode(type, message));
  }

  private void tell(int last, Packet packet) {
    if (packet.to == ledger.self()) {
      var _ = handlers.deliver(packet.from, unpack(packet));
    } else {
      links.send(nextHop(last, packet), new Tell(packet.onward()));
    }
  }

  private CompletableFuture<byte[]> ask(int last, Packet packet, long timeoutMillis) {
    if (packet.to == ledger.self()) {
      Object request = unpack(packet);
      return handlers
          .deliver(packet.from, request)
          .thenApply(answer -> Handlers.encode(Handlers.answerType(request.getClass()), answer));
    }
    int hop = nextHop(last, packet);
    // The next hop gives up first, so that it is not blamed for another's silence.
    Ask onward = new Ask(packet.onward(), timeoutMillis - timeoutMillis / 8);
    return callNext(hop, onward, timeoutMillis)
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                failures.add(hop);
                loop.after(FAILED_WAY_MILLIS, () -> failures.remove(hop));
              }
            });
  }

  private <R> CompletableFuture<R> callNext(int hop, Request<R> request, long timeoutMillis) {
    CompletableFuture<R> answer = links.call(hop, request, timeoutMillis);
    if (!routes.isDirect()) {
      silentZones.watch(hop, answer);
    }
    return answer;
  }

  private int nextHop(int last, Packet packet) {
    return packet.hopsLeft <= 1 || routes.isNeighbour(packet.to)
        ? packet.to
        : routes.waysTo(packet.to, last).stream()
            .min(Comparator.comparingInt(failures::count))
            .orElse(packet.to);
  }

  private Object unpack(Packet packet) {
    return Codec.decode(handlers.typeOf(packet.tag), packet.body);
  }

  @Override
  public <R> CompletableFuture<R> call(String address, Request<R> request, long timeoutMillis) {
    return links.call(address, request, timeoutMillis);
  }

  @Override
  public <M extends Message> void listen(Class<M> type, Executor on, Listener<M> listener) {
    handlers.listen(type, on, listener);
    links.listen(type, on, listener);
  }

  @Override
  public <R, Q extends Request<R>> void serve(Class<Q> type, Executor on, Handler<Q, R> handler) {
    handlers.serve(type, on, handler);
    links.serve(type, on, handler);
  }

  @Override
  public boolean suspects(int node) {
    return links.suspects(node) || silentZones.include(node);
  }

  @Override
  public void doubt(int node) {
    silentZones.doubt(node);
  }

  @Override
  public boolean mayBeCutOff(int node) {
    return silentZones.mayInclude(node);
  }

  @Override
  public boolean isCutOff(int node) {
    return silentZones.include(node);
  }

  @Override
  public boolean isBroken(int node) {
    return links.isBroken(node);
  }

  @Override
  public Patience patience() {
    return links.patience();
  }

  @Override
  public void identify(long clusterId, int self, Directory directory) {
    links.identify(clusterId, self, directory);
  }
}
