package winnow.base.net;

import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Calls that await their answers. One alarm serves them all, since setting and canceling one for
 * each would wake its thread. Safe from any thread.
 */
final class OpenCalls {
  /** Each look passes over all calls, so those that expire close together do so at once. */
  private static final long LEAST_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private static final long NEVER = Long.MAX_VALUE;

  record Call(Type answerType, CompletableFuture<Object> answer, long dueNanos) {}

  private final ScheduledExecutorService timers;
  private final Consumer<Call> onExpiry;
  private final long startNanos = System.nanoTime();

  // Guarded by this.
  private final Map<Long, Call> calls = new HashMap<>();
  private long alarmNanos = NEVER;

  /** The last argument runs on the timers' thread. */
  OpenCalls(ScheduledExecutorService timers, Consumer<Call> onExpiry) {
    this.timers = timers;
    this.onExpiry = onExpiry;
  }

  synchronized CompletableFuture<Object> open(long id, Type answerType, long timeoutMillis) {
    long timeoutNanos = Math.min(TimeUnit.MILLISECONDS.toNanos(timeoutMillis), NEVER / 2);
    Call call = new Call(answerType, new CompletableFuture<>(), now() + timeoutNanos);
    calls.put(id, call);
    lookBy(call.dueNanos);
    return call.answer;
  }

  synchronized @Nullable Call take(long id) {
    return calls.remove(id);
  }

  synchronized List<Call> takeAll() {
    List<Call> all = new ArrayList<>(calls.values());
    calls.clear();
    return all;
  }

  synchronized boolean has(long id) {
    return calls.containsKey(id);
  }

  synchronized boolean isEmpty() {
    return calls.isEmpty();
  }

  private void lookBy(long dueNanos) {
    if (dueNanos < alarmNanos) {
      alarmNanos = dueNanos;
      var _ =
          timers.schedule(
              () -> takeExpired(dueNanos).forEach(onExpiry),
              dueNanos - now(),
              TimeUnit.NANOSECONDS);
    }
  }

  private synchronized List<Call> takeExpired(long alarm) {
    List<Call> expired = new ArrayList<>();
    if (alarm == alarmNanos) {
      long now = now();
      calls.values().removeIf(call -> call.dueNanos <= now && expired.add(call));
      alarmNanos = NEVER;
      long next = calls.values().stream().mapToLong(Call::dueNanos).min().orElse(NEVER);
      lookBy(Math.max(next, now + LEAST_GAP_NANOS));
    }
    return expired;
  }

  private long now() {
    return System.nanoTime() - startNanos;
  }
}
