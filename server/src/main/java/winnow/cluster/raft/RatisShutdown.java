package winnow.cluster.raft;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.lang.reflect.Field;
import java.time.Duration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.util.AwaitToRun;
import org.apache.ratis.util.LifeCycle;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stops one Ratis server, on a thread of its own, since Ratis may wait for ever as it closes. */
final class RatisShutdown {
  private static final Logger LOG = LoggerFactory.getLogger(RatisShutdown.class);
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  private final RaftServer.Division division;

  private final Thread thread =
      Thread.ofPlatform().daemon().name("raft-close").unstarted(this::close);

  RatisShutdown(RaftServer.Division division) {
    LogMachine machine = (LogMachine) division.getStateMachine();
    this.division = division;
    // Ratis would wait for this thread while it holds a lock that the thread needs.
    machine.beforeLogCloses(evictionOf(division.getRaftLog())::close);
  }

  private static AwaitToRun evictionOf(RaftLog log) {
    try {
      Field field = log.getClass().getDeclaredField("cacheEviction");
      field.setAccessible(true);
      return (AwaitToRun) field.get(log);
    } catch (ReflectiveOperationException changed) {
      throw new IllegalStateException("this Ratis evicts its cache in another way", changed);
    }
  }

  /** Call it once. It waits a few seconds at most. */
  void run() {
    thread.start();
    Uninterruptibles.joinUninterruptibly(thread, PATIENCE);
    if (thread.isAlive()) {
      LOG.error(
          "Raft does not stop, and this node cannot vote until it has. If that lasts, restart the node");
    }
  }

  /** Also if Ratis has begun to shut itself down. */
  boolean isUnderWay() {
    return thread.isAlive() || division.getInfo().getLifeCycleState() == LifeCycle.State.CLOSING;
  }

  private void close() {
    try {
      division.getRaftServer().close();
    } catch (IOException failure) {
      LOG.warn("Raft did not stop cleanly", failure);
    }
  }
}
