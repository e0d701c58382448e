package winnow.verdict.round;

import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.cluster.ledger.AgreedTime;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Sight;

/** Notes when this node learns of each watermark. Every node does, since any may come to lead. */
final class Sightings {
  private static final long BEFORE_START = Long.MIN_VALUE;

  private record Rise(long watermark, long atMillis) {}

  private final AgreedTime time;
  private volatile Rise rise;

  Sightings(Host host, Ledger ledger, Loop loop) {
    time = new AgreedTime(host, ledger, loop);
    rise = new Rise(ledger.state().watermark(), BEFORE_START);
    ledger.replica().subscribe(Runnable::run, this::observe);
  }

  Sight now() {
    Rise last = rise;
    return new Sight(last.watermark, last.atMillis, time.millis());
  }

  private void observe(LedgerState state) {
    if (state.watermark() > rise.watermark) {
      rise = new Rise(state.watermark(), time.millis());
    }
  }
}
