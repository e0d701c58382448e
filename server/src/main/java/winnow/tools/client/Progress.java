package winnow.tools.client;

import java.io.Console;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Optional;

/** A bar that redraws itself on a terminal, and is an occasional line anywhere else. */
public final class Progress {
  private static final int BAR_CHARS = 30;

  private final PrintWriter out;
  private final boolean terminal =
      Optional.ofNullable(System.console()).filter(Console::isTerminal).isPresent();
  private final long intervalNanos = Duration.ofMillis(terminal ? 100 : 5000).toNanos();
  private final long startNanos = System.nanoTime();
  private long shownNanos = startNanos;

  public Progress(PrintWriter out) {
    this.out = out;
  }

  public void show(String what, double done, long rows) {
    long now = System.nanoTime();
    if (now - shownNanos >= intervalNanos) {
      shownNanos = now;
      int full = (int) (Math.min(1, done) * BAR_CHARS);
      String bar = "#".repeat(full) + ".".repeat(BAR_CHARS - full);
      out.printf(
          "%s[%s] %3.0f%%  %,d rows  %,.0f rows/s  %s%s",
          terminal ? "\r\033[K" : "",
          bar,
          100 * done,
          rows,
          rows * 1e9 / (now - startNanos),
          what,
          terminal ? "" : "\n");
      out.flush();
    }
  }

  public void clear() {
    out.print(terminal ? "\r\033[K" : "");
    out.flush();
  }
}
