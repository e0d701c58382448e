package winnow.cluster.overlay;

import com.google.common.primitives.Ints;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Callbacks;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.base.host.Message;
import winnow.base.host.Network;
import winnow.base.host.Request;
import winnow.base.net.Handlers;
import winnow.base.wire.ClusterLevel;
import winnow.base.wire.Codec;

/**
 * Sends one large request to several nodes by having each pass it to the next. In a large cluster a
 * single feed can fill its writer's link, and this way no node sends its rows more than once.
 *
 * <p>Each node answers the caller itself. Whoever has not after a while is called straight, so a
 * fault is laid at the right node's door, and the chain costs only time. A call that is cancelled
 * is not made straight.
 */
final class Chains {
  private static final long LARGE_BYTES = 128 << 10;

  /** A node whose timers are this late has no time to send even smaller ones several times. */
  private static final long BUSY_LATENESS_MILLIS = 50;

  private static final long BUSY_LARGE_BYTES = 8 << 10;
  private static final long OVERDUE_MILLIS = 1000;
  private static final long REST_MILLIS = 10_000;
  private static final long GIVING_UP_MILLIS = 1000;
  private static final int REGISTERED_LEVEL = 4;

  record Pass(int caller, long id, int[] onward, int tag, byte[] body) implements Request<Boolean> {
    @Override
    public Lane lane() {
      return Lane.INGEST;
    }
  }

  /** One node's answer or, without one, the nodes that the chain will get none from. */
  record Outcome(long id, int[] nodes, byte @Nullable [] answer) implements Message {}

  /** An outcome whose sender learns if it is lost on its way. */
  record Registered(Outcome outcome) implements Request<Boolean> {}

  private final Host host;
  private final Network overlay;
  private final Routes routes;
  private final Handlers handlers;
  private final Loop loop;
  private final int self;
  private final AtomicLong ids;
  private final Map<Long, Call<?>> calls = new ConcurrentHashMap<>();
  private volatile long restUntilMillis = Long.MIN_VALUE;

  Chains(Host host, Network overlay, Routes routes, Handlers handlers, Loop loop, int self) {
    this.host = host;
    this.routes = routes;
    this.overlay = overlay;
    this.handlers = handlers;
    this.loop = loop;
    this.self = self;
    // An answer that was meant for an earlier process must fit no call of this one.
    this.ids = new AtomicLong(host.random().nextLong());
  }

  void start() {
    overlay.serve(Pass.class, Runnable::run, (_, pass) -> take(pass));
    overlay.listen(Outcome.class, Runnable::run, (_, outcome) -> settle(outcome));
    overlay.serve(
        Registered.class,
        Runnable::run,
        (_, registered) -> {
          settle(registered.outcome);
          return CompletableFuture.completedFuture(true);
        });
  }

  /**
   * Whether a request of this size should take a chain. A small one follows a large one that is
   * under way, so as not to overtake it. None does for a while after a chain fell silent.
   */
  boolean suit(long sizeBytes) {
    long largeBytes =
        host.patience().latenessMillis() >= BUSY_LATENESS_MILLIS ? BUSY_LARGE_BYTES : LARGE_BYTES;
    return host.nowMillis() >= restUntilMillis && (sizeBytes >= largeBytes || !calls.isEmpty());
  }

  <R> List<CompletableFuture<R>> call(List<Integer> nodes, Request<R> request, long timeoutMillis) {
    long id = ids.incrementAndGet();
    Call<R> call = new Call<>(request, timeoutMillis);
    List<CompletableFuture<R>> answers =
        nodes.stream()
            .map(
                node ->
                    node == self ? overlay.call(node, request, timeoutMillis) : call.expect(node))
            .toList();
    int[] chain = nodes.stream().mapToInt(Integer::intValue).filter(node -> node != self).toArray();
    calls.put(id, call);
    Loop.Timer overdue = loop.after(host.patience().millis(OVERDUE_MILLIS), call::askAllStraight);
    CompletableFuture.allOf(answers.toArray(CompletableFuture[]::new))
        .whenComplete(
            (_, _) -> {
              overdue.cancel();
              calls.remove(id);
            });
    Class<?> type = request.getClass();
    passOn(new Pass(self, id, chain, Codec.tagToSend(type), Handlers.encode(type, request)));
    return answers;
  }

  private void passOn(Pass pass) {
    if (pass.onward.length > 0) {
      int[] rest = Arrays.copyOfRange(pass.onward, 1, pass.onward.length);
      overlay
          .call(
              pass.onward[0],
              new Pass(pass.caller, pass.id, rest, pass.tag, pass.body),
              host.patience().millis(REST_MILLIS))
          .whenComplete(
              (_, failure) -> {
                if (failure != null) {
                  report(pass.caller, new Outcome(pass.id, pass.onward, null));
                }
              });
    }
  }

  private CompletableFuture<Boolean> take(Pass pass) {
    passOn(pass);
    Class<?> type = handlers.typeOf(pass.tag);
    return handlers
        .deliver(pass.caller, Codec.decode(type, pass.body))
        .handle(
            (answer, failure) -> {
              byte[] bytes =
                  failure == null ? Handlers.encode(Handlers.answerType(type), answer) : null;
              report(pass.caller, new Outcome(pass.id, new int[] {self}, bytes));
              return true;
            });
  }

  /** If a corner on the way has failed, it goes again by another. */
  private void report(int caller, Outcome outcome) {
    if (routes.hopsTo(caller).isEmpty() || ClusterLevel.current() < REGISTERED_LEVEL) {
      overlay.send(caller, outcome);
      return;
    }
    Callbacks.on(
        loop,
        overlay.call(caller, new Registered(outcome), host.patience().millis(REST_MILLIS)),
        _ -> {},
        _ -> overlay.send(caller, outcome));
  }

  private void settle(Outcome outcome) {
    Call<?> call = calls.get(outcome.id);
    if (call == null) {
      return;
    }
    List<Integer> nodes = Ints.asList(outcome.nodes);
    if (outcome.answer != null) {
      call.answer(nodes.getFirst(), outcome.answer);
      return;
    }
    // If the first is at fault, the caller may give the request up before the others need it.
    Runnable askOthers = () -> nodes.forEach(call::askStraight);
    loop.after(GIVING_UP_MILLIS, askOthers);
    var _ = call.askStraight(nodes.getFirst()).thenRun(askOthers);
  }

  private final class Call<R> {
    private final Request<R> request;
    private final long timeoutMillis;
    private final Map<Integer, CompletableFuture<R>> awaited = new ConcurrentHashMap<>();

    Call(Request<R> request, long timeoutMillis) {
      this.request = request;
      this.timeoutMillis = timeoutMillis;
    }

    CompletableFuture<R> expect(int node) {
      return awaited.computeIfAbsent(node, _ -> new CompletableFuture<>());
    }

    void answer(int node, byte[] answer) {
      CompletableFuture<R> result = awaited.remove(node);
      if (result != null) {
        result.complete(Handlers.decodeAnswer(request, answer));
      }
    }

    /** For a chain that has let it down without a word. */
    void askAllStraight() {
      if (!awaited.isEmpty()) {
        restUntilMillis = host.nowMillis() + REST_MILLIS;
      }
      List.copyOf(awaited.keySet()).forEach(this::askStraight);
    }

    CompletableFuture<?> askStraight(int node) {
      CompletableFuture<R> result = awaited.remove(node);
      if (result == null || result.isCancelled()) {
        return CompletableFuture.completedFuture(true);
      }
      return overlay
          .call(node, request, timeoutMillis)
          .whenComplete(
              (value, failure) -> {
                var _ =
                    failure == null
                        ? result.complete(value)
                        : result.completeExceptionally(failure);
              });
    }
  }
}
