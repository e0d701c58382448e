package winnow.judge;

import io.micrometer.core.instrument.Counter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import winnow.host.Loop;
import winnow.ledger.LedgerState;

/** With {@code -Dwinnow.judge.trace=true}, prints what this node has spent, four times a second. */
final class Trace {
  private final Context context;
  private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
  private long watermark;
  private long movedMillis = -1;
  private long stillMillis;

  private Trace(Context context) {
    this.context = context;
  }

  static void start(Context context) {
    Trace trace = new Trace(context);
    Loop loop = context.host().loop("trace");
    context.ledger().subscribe(loop, trace::observe);
    loop.every(250, trace::print);
  }

  private void observe(LedgerState state) {
    if (state.watermark() > watermark) {
      stillMillis = Math.max(stillMillis, movedMillis < 0 ? 0 : context.now() - movedMillis);
      watermark = state.watermark();
      movedMillis = context.now();
    }
  }

  private void print() {
    long judgingNanos = 0;
    for (ThreadInfo thread : threads.getThreadInfo(threads.getAllThreadIds())) {
      if (thread != null && thread.getThreadName().matches("(judge|index)(?!-lookup).*")) {
        judgingNanos += Math.max(0, threads.getThreadCpuTime(thread.getThreadId()));
      }
    }
    double sent = 0;
    double sentToJudge = 0;
    for (Counter counter : context.host().meters().find("winnow.link.sent.bytes").counters()) {
      sent += counter.count();
      String kind = String.valueOf(counter.getId().getTag("kind"));
      sentToJudge +=
          kind.matches(".*(Parcel|RowKeys|Duty|ReadKeys|Winners).*") ? counter.count() : 0;
    }
    System.out.printf(
        "TRACE %d %d %d %d %d %.0f %.0f %d %d %d%n",
        System.currentTimeMillis(),
        watermark,
        stillMillis,
        ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toMillis(),
        judgingNanos / 1_000_000,
        sent,
        sentToJudge,
        readBytes(),
        context.ledger().leads() ? 1 : 0,
        context.ledger().state().keyMap().version());
    stillMillis = 0;
  }

  private static long readBytes() {
    try {
      return Files.readAllLines(Path.of("/proc/self/io")).stream()
          .filter(line -> line.startsWith("read_bytes"))
          .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
          .sum();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
