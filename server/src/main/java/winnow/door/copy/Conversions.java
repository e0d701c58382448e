package winnow.door.copy;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import winnow.base.host.MemoryPool;
import winnow.base.row.Batch;
import winnow.base.row.WinnowException;

/**
 * Converts one statement's cells on a few other threads while its own goes on splitting, and hands
 * on the results, and the first error, in order. Without memory to spare it uses no other thread.
 */
final class Conversions<T> implements AutoCloseable {
  private static final int MAX_HELPERS =
      Math.min(8, Runtime.getRuntime().availableProcessors() - 1);

  /** A buffer of input, its cells, and their rows. */
  private static final long HELPER_BYTES = 1 << 20;

  /** What one conversion at a time works with. */
  record Bench(Cells cells, CellConverter converter) {}

  private record Running<T>(Bench bench, byte[] input, CompletableFuture<T> result) {}

  private final Supplier<Bench> benches;
  private final Function<Batch, T> finish;
  private final Consumer<T> receiver;
  private final MemoryPool.Claim memory;
  private final Deque<Running<T>> running = new ArrayDeque<>();
  private final Deque<Bench> free = new ArrayDeque<>();

  Conversions(
      Supplier<Bench> benches,
      Function<Batch, T> finish,
      Consumer<T> receiver,
      MemoryPool.Claim memory) {
    this.benches = benches;
    this.finish = finish;
    this.receiver = receiver;
    this.memory = memory;
  }

  /** A bench that is not in use. */
  Bench take() {
    while (!running.isEmpty()
        && (running.size() > MAX_HELPERS || running.getFirst().result.isDone())) {
      deliverFirst();
    }
    return free.isEmpty() ? benches.get() : free.removeLast();
  }

  /**
   * Converts the bench's cells.
   *
   * @param worthAThread whether there are many, and more to come
   * @return whether another thread reads the input, which must not change while it {@link
   *     #isReading}
   */
  boolean convert(Bench bench, byte[] input, boolean worthAThread) {
    // The claim never shrinks, since benches and buffers are kept to be used again.
    long bytes = Math.max(memory.heldBytes(), HELPER_BYTES * (running.size() + 1));
    boolean helped = worthAThread && MAX_HELPERS > 0 && memory.tryResize(bytes);
    Supplier<T> work = () -> finish.apply(bench.converter.convert(input, bench.cells));
    if (helped) {
      running.add(
          new Running<>(
              bench, input, CompletableFuture.supplyAsync(work, Thread::startVirtualThread)));
      return true;
    }
    T result;
    try {
      result = work.get();
    } finally {
      // An error in the rows before these comes first.
      deliverAll();
    }
    receiver.accept(result);
    free.add(bench);
    return false;
  }

  boolean isReading(byte[] input) {
    return running.stream().anyMatch(each -> each.input == input && !each.result.isDone());
  }

  void deliverAll() {
    while (!running.isEmpty()) {
      deliverFirst();
    }
  }

  private void deliverFirst() {
    Running<T> first = running.removeFirst();
    receiver.accept(WinnowException.await(first.result));
    free.add(first.bench);
  }

  @Override
  public void close() {
    memory.close();
  }
}
