package winnow.door.sink;

import com.google.common.base.Ascii;
import com.google.common.base.Throwables;
import io.micrometer.core.instrument.Counter;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.SinkCommand;
import winnow.cluster.ledger.StoredSink;
import winnow.cluster.ledger.StoredSink.Gravity;

/**
 * The thread that runs a sink on this node. It paces the commits of a {@link SinkRun}, and begins
 * another after a failure. It is never interrupted, so that it leaves nothing open in the target.
 */
final class SinkWriter {
  private static final Logger LOG = LoggerFactory.getLogger(SinkWriter.class);
  private static final long RETRY_MILLIS = 1_000;

  /** While only other tables move the watermark, the position follows this often. */
  private static final long IDLE_MILLIS = 3_000;

  /** Kafka forgets a position after a week, and a target that is away should show. */
  private static final long REFRESH_MILLIS = 60_000;

  /** After this long without a commit, the next node tries. */
  private static final long PATIENCE_MILLIS = 15_000;

  /** A commit that takes longer is followed by a smaller one. */
  private static final long SLOW_MILLIS = 5_000;

  private static final int MOST_ERROR_CHARACTERS = 500;

  private final SinkNode node;
  private final Ledger ledger;
  private final StoredSink sink;
  private final SinkOutlet.Opener opener;
  private final SinkRows.Source reader;
  private final Counter written;
  private final Thread thread;
  private volatile boolean stopped;

  /** Since when it has tried in vain, if it has. */
  private @Nullable Long failingMillis;

  private long lastWriter;

  SinkWriter(SinkNode node, StoredSink sink, SinkOutlet.Opener opener) {
    this.node = node;
    this.sink = sink;
    this.opener = opener;
    ledger = node.ledger();
    reader = node.newSource();
    written = node.host().meters().counter("winnow.sink.rows");
    thread = node.newThread("sink-" + sink.id(), this::run);
  }

  SinkWriter start() {
    thread.start();
    return this;
  }

  void stop() {
    stopped = true;
    LockSupport.unpark(thread);
  }

  boolean hasEnded() {
    return !thread.isAlive();
  }

  private void run() {
    while (!stopped) {
      lastWriter = current().progress().writer();
      try (SinkOutlet outlet = opener.open(sink.settings())) {
        if (!stopped) {
          long writer = node.host().random().nextLong() | 1;
          SinkRun run = new SinkRun(ledger, current(), outlet, reader, writer);
          try {
            run.begin();
            follow(run, outlet.pace(), writer);
          } finally {
            lastWriter = current().progress().writer() == writer ? writer : lastWriter;
            run.settle();
          }
        }
      } catch (IOException | RuntimeException failure) {
        failingMillis = Objects.requireNonNullElse(failingMillis, millis());
        long failedMillis = millis() - failingMillis;
        report(failure, failedMillis);
        pause(Math.clamp(failedMillis / 2, RETRY_MILLIS, PATIENCE_MILLIS / 3));
      }
    }
  }

  private void follow(SinkRun run, SinkOutlet.Pace pace, long writer) throws IOException {
    long committedMillis = millis();
    long mostRows = pace.leastRows();
    while (!stopped) {
      long startMillis = millis();
      LedgerState state = ledger.state();
      long lastOfName = sink.lastOfName(state);
      long upTo = Math.min(lastOfName, state.watermark());
      long before = run.position();
      if (before >= lastOfName) {
        throw new SinkOutlet.Impasse(
            "its table is no longer named \"%s\". It has written all rows from before that. For a table that has taken the name, drop the sink and create it again"
                .formatted(sink.settings().tableName()));
      }
      boolean isBehind = false;
      if (before < upTo) {
        try (SinkRows rows = run.read(upTo, mostRows)) {
          isBehind = rows.end() < state.watermark();
          long count = run.write(rows, isBehind || startMillis - committedMillis > IDLE_MILLIS);
          written.increment((double) count);
          boolean wasSlow = millis() - startMillis > SLOW_MILLIS;
          long wanted = wasSlow ? mostRows / 2 : Math.max(mostRows, 4 * count);
          mostRows = Math.clamp(wanted, pace.leastRows(), pace.mostRows());
        }
      } else if (startMillis - committedMillis > REFRESH_MILLIS) {
        run.refresh();
        committedMillis = millis();
      }
      failingMillis = null;
      boolean hasMoved = run.position() > before;
      committedMillis = hasMoved ? millis() : committedMillis;
      if (!hasMoved || pace.stepMillis() >= RETRY_MILLIS) {
        run.settle();
        if (current().failure() != null) {
          WinnowException.await(ledger.propose(new SinkCommand.NoteRecovery(sink.id(), writer)));
        }
      }
      pause(isBehind ? 0 : startMillis + pace.stepMillis() - millis());
    }
  }

  private void report(Exception failure, long failedMillis) {
    String text =
        Throwables.getCausalChain(failure).stream()
            .filter(
                link ->
                    link.getCause() == null
                        || !link.getCause().toString().equals(link.getMessage()))
            .map(link -> Objects.requireNonNullElse(link.getMessage(), link.toString()))
            .distinct()
            .collect(Collectors.joining(": "));
    Gravity gravity =
        failure instanceof SinkOutlet.Impasse
            ? Gravity.STOPPING
            : failedMillis > PATIENCE_MILLIS ? Gravity.LASTING : Gravity.PASSING;
    var told = new StoredSink.Failure(Ascii.truncate(text, MOST_ERROR_CHARACTERS, "..."), gravity);
    StoredSink.Failure known = current().failure();
    if (stopped
        || (gravity == Gravity.PASSING && known != null && known.text().equals(told.text()))) {
      return;
    }
    LOG.warn("Sink {} has failed: {}", sink.name(), told.text());
    try {
      WinnowException.await(
          ledger.propose(new SinkCommand.NoteFailure(sink.id(), lastWriter, sink.turn(), told)));
    } catch (WinnowException untold) {
      LOG.debug("Sink {}: {}", sink.name(), untold.getMessage());
    }
  }

  private StoredSink current() {
    return ledger.state().sinks().getOrDefault(sink.id(), sink);
  }

  private void pause(long millis) {
    for (long end = millis() + millis; !stopped && millis() < end; ) {
      node.park(end - millis());
    }
  }

  private long millis() {
    return node.host().nowMillis();
  }
}
