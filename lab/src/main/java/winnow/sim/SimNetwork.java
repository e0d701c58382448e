package winnow.sim;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Loop;
import winnow.base.host.Message;
import winnow.base.host.Network;
import winnow.base.host.Patience;
import winnow.base.host.Request;
import winnow.base.net.Handlers;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.base.wire.Codec;

/** One simulated process's links. Everything it sends goes through the real codec. */
public final class SimNetwork implements Network {
  private static final long PROBE_MILLIS = 250;

  private static final long IDLE_LINK_MILLIS = 60_000;

  private static final int MESSAGE_MICROS = 40;
  private static final int BYTES_PER_MICRO = 20;

  /** On each end of a new link. */
  private static final int HANDSHAKE_MICROS = 4_000;

  private record Link(int node, Message.Lane lane) {}

  private final World world;
  private final SimHost host;
  private final Loop io;
  private final Patience patience;
  private final Handlers handlers = new Handlers();
  private final Set<Integer> suspects = new HashSet<>();

  /** What the callers of unanswered requests learn if this process ends. */
  private final Set<Runnable> resets = new LinkedHashSet<>();

  private final Map<Link, Long> usedMillis = new HashMap<>();
  private final Multiset<String> dials = HashMultiset.create();
  private final Multiset<String> kinds = HashMultiset.create();
  private long messages;
  private long bytes;

  SimNetwork(World world, SimHost host) {
    this.world = world;
    this.host = host;
    this.io = host.loop("link");
    this.patience = new Patience(host::nowMillis);
    io.execute(this::tickPatience);
  }

  /** How many messages this process has sent and received. */
  public long messages() {
    return messages;
  }

  /** The links that a real network would have opened, by the class of their first message. */
  public Multiset<String> dials() {
    return dials;
  }

  /** The messages and requests between this process and others, either way, by their class. */
  public Multiset<String> kinds() {
    return kinds;
  }

  public long bytes() {
    return bytes;
  }

  @Override
  public void send(int node, Message message) {
    transmit(node, message, () -> {}, null);
  }

  @Override
  public <R> CompletableFuture<R> call(int node, Request<R> request, long timeoutMillis) {
    CompletableFuture<R> answer = new CompletableFuture<>();
    Runnable broken =
        () -> {
          if (!answer.isDone()) {
            suspect(node);
            answer.completeExceptionally(
                new WinnowException(SqlState.UNAVAILABLE, "node " + node + " did not answer"));
          }
        };
    Loop.Timer timeout = io.after(timeoutMillis, broken);
    answer.whenComplete((_, _) -> timeout.cancel());
    transmit(node, request, () -> io.execute(broken), answer);
    return answer;
  }

  @Override
  public <R> CompletableFuture<R> call(String address, Request<R> request, long timeoutMillis) {
    SimNode node =
        world.nodes().stream().filter(n -> n.address().equals(address)).findFirst().orElseThrow();
    return call(node.id(), request, timeoutMillis);
  }

  @Override
  public <M extends Message> void listen(Class<M> type, Executor on, Listener<M> listener) {
    handlers.listen(type, on, listener);
  }

  @Override
  public <R, Q extends Request<R>> void serve(Class<Q> type, Executor on, Handler<Q, R> handler) {
    handlers.serve(type, on, handler);
  }

  @Override
  public boolean suspects(int node) {
    return suspects.contains(node);
  }

  @Override
  public boolean isBroken(int node) {
    SimNode target = world.consensus().machineOf(node);
    return suspects(node) && (target == null || !target.isRunning() || target.id() != node);
  }

  @Override
  public Patience patience() {
    return patience;
  }

  @Override
  public void identify(long clusterId, int self, Directory directory) {
    throw new UnsupportedOperationException("the world tells simulated nodes who they are");
  }

  private void tickPatience() {
    io.after(patience.tick(), this::tickPatience);
  }

  void reset() {
    List<Runnable> all = new ArrayList<>(resets);
    resets.clear();
    all.forEach(Runnable::run);
  }

  private <R> void transmit(
      int node, Message message, Runnable refused, @Nullable CompletableFuture<R> answer) {
    SimNode target = world.consensus().machineOf(node);
    if (!host.isAlive() || target == null) {
      return;
    }
    Long used = usedMillis.put(new Link(node, message.lane()), world.nowMillis());
    if (node != host.id() && (used == null || world.nowMillis() - used > IDLE_LINK_MILLIS)) {
      dials.add(message.getClass().getName());
      host.spend(HANDSHAKE_MICROS);
      if (target.isRunning()) {
        target.host().spend(HANDSHAKE_MICROS);
      }
    }
    if (node != host.id() && target.isRunning()) {
      kinds.add(message.getClass().getSimpleName());
      target.host().network().kinds.add(message.getClass().getSimpleName());
    }
    ByteBuf encoded = encode(message.getClass(), message);
    Runnable refuse =
        () ->
            world
                .wires()
                .carry(
                    target,
                    host.node(),
                    () -> {
                      suspect(node);
                      refused.run();
                    });
    world
        .wires()
        .carry(
            host.node(),
            target,
            () -> {
              if (!target.isRunning() || target.id() != node) {
                refuse.run();
                return;
              }
              SimNetwork peer = target.host().network();
              if (answer != null) {
                peer.resets.add(refuse);
              }
              peer.io.execute(
                  () -> {
                    CompletableFuture<?> outcome =
                        peer.handlers.deliver(host.id(), peer.decode(message.getClass(), encoded));
                    if (answer != null) {
                      outcome.whenComplete(
                          (value, failure) -> {
                            peer.resets.remove(refuse);
                            peer.reply(this, message, value, failure, answer);
                          });
                    }
                  });
            });
  }

  @SuppressWarnings("unchecked") // The request's class fixes the answer's.
  private <R> void reply(
      SimNetwork caller,
      Message request,
      Object value,
      @Nullable Throwable failure,
      CompletableFuture<R> answer) {
    if (!host.isAlive()) {
      return;
    }
    Runnable complete;
    if (failure == null) {
      Type type = Handlers.answerType(request.getClass());
      ByteBuf encoded = encode(type, value);
      complete = () -> answer.complete((R) caller.decode(type, encoded));
    } else {
      WinnowException coded = WinnowException.of(failure);
      if (coded.state().equals(SqlState.INTERNAL)) {
        world.after(
            0,
            () -> {
              throw new AssertionError("answering " + request.getClass() + " broke", coded);
            });
      }
      complete = () -> answer.completeExceptionally(coded);
    }
    world.wires().carry(host.node(), caller.host.node(), () -> caller.io.execute(complete));
  }

  private ByteBuf encode(Type type, Object value) {
    ByteBuf out = Unpooled.buffer();
    Codec.write(out, type, value);
    world.wires().expose(out);
    count(out);
    return out;
  }

  private Object decode(Type type, ByteBuf encoded) {
    count(encoded);
    return Codec.read(encoded.duplicate(), type);
  }

  private void count(ByteBuf message) {
    messages++;
    bytes += message.readableBytes();
    host.spend(MESSAGE_MICROS + message.readableBytes() / BYTES_PER_MICRO);
  }

  private void suspect(int node) {
    if (node != host.id() && suspects.add(node)) {
      probe(node);
    }
  }

  private void probe(int node) {
    io.after(
        PROBE_MILLIS,
        () -> {
          SimNode target = world.consensus().machineOf(node);
          if (target == null || target.id() != node) {
            return;
          }
          if (target.isResponsive() && world.wires().connects(host.node(), target)) {
            suspects.remove(node);
          } else {
            probe(node);
          }
        });
  }
}
