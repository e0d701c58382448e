package winnow.cluster.overlay;

import com.google.common.primitives.Ints;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.base.host.Message;
import winnow.base.host.Network;
import winnow.base.host.Request;
import winnow.base.net.Handlers;
import winnow.base.wire.Codec;

/**
 * Sends one large request to several nodes by having each pass it to the next. In a large cluster a
 * single feed can fill its writer's link, and this way no node sends its rows more than once.
 *
 * <p>Each node answers the caller itself. Whoever has not after a while is called straight, so a
 * fault is laid at the right node's door, and the chain costs only time.
 */
final class Chains {
  private static final long LARGE_BYTES = 128 << 10;
  private static final long OVERDUE_MILLIS = 1000;
  private static final long REST_MILLIS = 10_000;

  record Pass(int caller, long id, int[] onward, int tag, byte[] body) implements Request<Boolean> {
    @Override
    public Lane lane() {
      return Lane.INGEST;
    }
  }

  /** One node's answer or, without one, the nodes that the chain will get none from. */
  record Outcome(long id, int[] nodes, byte @Nullable [] answer) implements Message {}

  private final Host host;
  private final Network overlay;
  private final Handlers handlers;
  private final Loop loop;
  private final int self;
  private final AtomicLong ids;
  private final Map<Long, Call<?>> calls = new ConcurrentHashMap<>();
  private volatile long restUntilMillis = Long.MIN_VALUE;

  Chains(Host host, Network overlay, Handlers handlers, Loop loop, int self) {
    this.host = host;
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
  }

  /**
   * Whether a request of this size should take a chain. A small one follows a large one that is
   * under way, so as not to overtake it. None does for a while after a chain was let down.
   */
  boolean suit(long sizeBytes) {
    return host.nowMillis() >= restUntilMillis && (sizeBytes >= LARGE_BYTES || !calls.isEmpty());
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
    Loop.Timer overdue =
        loop.after(
            host.patience().millis(OVERDUE_MILLIS), () -> settle(new Outcome(id, chain, null)));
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
                  overlay.send(pass.caller, new Outcome(pass.id, pass.onward, null));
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
              overlay.send(pass.caller, new Outcome(pass.id, new int[] {self}, bytes));
              return true;
            });
  }

  private void settle(Outcome outcome) {
    Call<?> call = calls.get(outcome.id);
    if (call != null) {
      Ints.asList(outcome.nodes).forEach(node -> call.settle(node, outcome.answer));
    }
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

    void settle(int node, byte @Nullable [] answer) {
      CompletableFuture<R> result = awaited.remove(node);
      if (result != null && answer != null) {
        result.complete(Handlers.decodeAnswer(request, answer));
      } else if (result != null) {
        restUntilMillis = host.nowMillis() + REST_MILLIS;
        overlay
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
}
