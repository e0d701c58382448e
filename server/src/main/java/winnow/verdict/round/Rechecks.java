package winnow.verdict.round;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import winnow.base.host.Callbacks;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.verdict.round.Report.Verdict;

/** On the leader, the {@link Recheck}s of one round's lone verdicts. For one loop. */
final class Rechecks {
  private static final long CALL_MILLIS = 1000;
  private static final long RETRY_MILLIS = 100;

  private final Host host;
  private final Loop loop;
  private final Runnable onChange;
  private final Consumer<Verdict> onRefuted;

  /** False while the answer is awaited. */
  private final Map<Verdict, Boolean> upheld = new HashMap<>();

  Rechecks(Host host, Loop loop, Runnable onChange, Consumer<Verdict> onRefuted) {
    this.host = host;
    this.loop = loop;
    this.onChange = onChange;
    this.onRefuted = onRefuted;
  }

  /** Asks for the recheck, unless that is under way or done. */
  boolean uphold(Verdict verdict) {
    if (upheld.putIfAbsent(verdict, false) == null) {
      Callbacks.on(
          loop,
          host.network()
              .call(verdict.node(), new Recheck(verdict), host.patience().millis(CALL_MILLIS)),
          same -> take(verdict, same),
          _ -> loop.after(RETRY_MILLIS, () -> forget(verdict)));
    }
    return upheld.getOrDefault(verdict, false);
  }

  boolean isAnyAwaited() {
    return upheld.containsValue(false);
  }

  private void take(Verdict verdict, boolean same) {
    if (same) {
      upheld.put(verdict, true);
      onChange.run();
    } else {
      onRefuted.accept(verdict);
      forget(verdict);
    }
  }

  private void forget(Verdict verdict) {
    upheld.remove(verdict);
    onChange.run();
  }
}
