package winnow.node;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.base.host.Host;
import winnow.base.host.Network;
import winnow.base.host.Setting;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Extent;
import winnow.cluster.ledger.ExtentCommand;
import winnow.cluster.ledger.Ledger;
import winnow.door.session.socket.Door;

/**
 * What a node does between being told to stop and ending. It only spares clients errors and waits:
 * the process may be killed at any point of it.
 */
final class OrderlyStop {
  private static final Logger LOG = LoggerFactory.getLogger(OrderlyStop.class);
  private static final Duration POLL = Duration.ofMillis(10);

  /** Longer than the gaps between a feed's appends, and between the pages of a scan. */
  private static final long QUIET_MILLIS = 300;

  /** The others may be unable to do without this node. */
  private static final long HAND_OVER_MILLIS = 3000;

  private final Host host;
  private final Ledger ledger;
  private final RestartMark mark;
  private final List<Door> doors;
  private final BooleanSupplier servesQueries;

  OrderlyStop(
      Host host, Ledger ledger, RestartMark mark, List<Door> doors, BooleanSupplier servesQueries) {
    this.host = host;
    this.ledger = ledger;
    this.mark = mark;
    this.doors = doors;
    this.servesQueries = servesQueries;
  }

  /** Blocks until the process may end. */
  void run() {
    long start = host.nowMillis();
    long deadline = start + host.settings().getLong(Setting.STOP_GRACE_MILLIS);
    LOG.info("Told to stop. Finishing what is in hand");
    var marked = mark.set();
    doors.forEach(Door::drain);
    await("its clients", deadline, () -> doors.stream().allMatch(door -> door.connections() == 0));
    await("the ledger", deadline, marked::isDone);
    if (marked.isDone() && !marked.isCompletedExceptionally()) {
      handOver(deadline);
    } else {
      LOG.info("No other node can take over");
    }
    LOG.info("Stopping after {} ms", host.nowMillis() - start);
  }

  /** The mark makes the others take over. This node only goes on until they have. */
  private void handOver(long deadline) {
    long soon = Math.min(deadline, host.nowMillis() + host.patience().millis(HAND_OVER_MILLIS));
    await("another leader", soon, () -> !ledger.leads() && ledger.leader() != Network.NOBODY);
    closeOwnExtents(soon);
    AtomicLong seen = new AtomicLong(-1);
    awaitQuiet(
        "writers to move on",
        soon,
        () -> {
          long rows = heldOpenRows();
          return seen.getAndSet(rows) < rows;
        });
    long numbered = ledger.state().order().numbered();
    await("the verdicts of its rows", soon, () -> ledger.state().watermark() >= numbered);
    awaitQuiet("the queries of other nodes", deadline, servesQueries);
  }

  private void closeOwnExtents(long deadline) {
    try {
      openExtents()
          .filter(extent -> extent.writer() == ledger.self())
          .takeWhile(_ -> host.nowMillis() < deadline)
          .forEach(
              extent ->
                  WinnowException.await(ledger.propose(new ExtentCommand.Close(extent.id()))));
    } catch (WinnowException refused) {
      LOG.info("Leaving its open extents to the leader: {}", refused.getMessage());
    }
  }

  private long heldOpenRows() {
    return openExtents()
        .filter(extent -> extent.holders().contains(ledger.self()))
        .mapToLong(Extent::rows)
        .sum();
  }

  private Stream<Extent> openExtents() {
    return ledger.state().extents().unfrozen().values().stream().filter(extent -> !extent.closed());
  }

  private void awaitQuiet(String what, long deadline, BooleanSupplier busy) {
    AtomicLong busyAt = new AtomicLong(host.nowMillis());
    await(
        what,
        deadline,
        () -> {
          if (busy.getAsBoolean()) {
            busyAt.set(host.nowMillis());
          }
          return host.nowMillis() - busyAt.get() >= host.patience().millis(QUIET_MILLIS);
        });
  }

  private void await(String what, long deadline, BooleanSupplier done) {
    while (!done.getAsBoolean()) {
      if (host.nowMillis() >= deadline) {
        LOG.warn("This node no longer waits for {}", what);
        return;
      }
      Uninterruptibles.sleepUninterruptibly(POLL);
    }
  }
}
