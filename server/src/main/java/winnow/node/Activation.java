package winnow.node;

import java.util.function.BooleanSupplier;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.Member;
import winnow.cluster.ledger.MemberCommand;

/**
 * Makes a joining member active once its disk works. It starts last of a node's parts, so a node
 * that fails to start never raises F, and gets no vote and no copy.
 */
public final class Activation {
  private static final long PAUSE_MILLIS = 250;

  private final Ledger ledger;
  private final Loop loop;
  private final BooleanSupplier diskWorks;

  private Activation(Ledger ledger, Loop loop, BooleanSupplier diskWorks) {
    this.ledger = ledger;
    this.loop = loop;
    this.diskWorks = diskWorks;
  }

  /**
   * Does nothing on a member that is active already.
   *
   * @param diskWorks tries the disk, and may wait for it
   */
  public static void start(Host host, Ledger ledger, BooleanSupplier diskWorks) {
    if (isDue(ledger)) {
      Activation activation = new Activation(ledger, host.loop("activation"), diskWorks);
      activation.loop.execute(activation::attempt);
    }
  }

  /** No member goes back to joining, so an old state errs only by saying yes. */
  private static boolean isDue(Ledger ledger) {
    Member self = ledger.state().cluster().member(ledger.self());
    return self == null || self.phase() == Member.Phase.JOINING;
  }

  private void attempt() {
    if (!isDue(ledger)) {
      return;
    }
    if (ledger.state().cluster().member(ledger.self()) != null && diskWorks.getAsBoolean()) {
      ledger
          .propose(new MemberCommand.Activate(ledger.self()))
          .whenCompleteAsync((_, _) -> loop.after(PAUSE_MILLIS, this::attempt), loop);
    } else {
      loop.after(PAUSE_MILLIS, this::attempt);
    }
  }
}
