package winnow.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.util.introspection.FieldSupport.extraction;
import static winnow.cluster.raft.TestCluster.await;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.util.AwaitToRun;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.cluster.raft.restart.LogClaim;

/** A voter closes Ratis after every fault. */
@Timeout(120)
class ClosingTest {
  private TestCluster cluster;
  private TestNode leader;
  private TestNode follower;
  private RatisServer closing;
  private RaftLog log;

  @BeforeEach
  void start(@TempDir Path folder) {
    cluster = new TestCluster(folder, 3);
    cluster.nodes.forEach(node -> await("a whole log", node::hasWholeLog));
    leader = cluster.leader();
    follower = cluster.others(leader).getFirst();
    closing = follower.ledger().server();
    await("the last entry", () -> closing.appliedEnd().equals(leader.ledger().server().end()));
    log = extraction().fieldValue("division", RaftServer.Division.class, closing).getRaftLog();
  }

  @AfterEach
  @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void stop() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aVoterStartsAgainThoughItsCacheIsEvictedAsItCloses(boolean byRatis) throws Throwable {
    Object cache = extraction().fieldValue("cache", Object.class, log);
    var limit = cache.getClass().getDeclaredField("maxCachedSegments");
    limit.setAccessible(true);

    whileClosingWaitsForTheLog(
        byRatis,
        () -> {
          limit.set(cache, -1);
          extraction().fieldValue("cacheEviction", AwaitToRun.class, log).signal();
          Thread.sleep(300);
        });

    awaitNextStart();
  }

  @Test
  void aVoterAnswersWhileClosingHangsAndStartsAgainOnlyAfterIt() throws Throwable {
    whileClosingWaitsForTheLog(
        false,
        () -> {
          assertThat(follower.awaited()).isEmpty();
          Thread.sleep(3000);
          assertThat(follower.ledger().server()).isNull();
          assertThat(leader.call(follower, new LogClaim.Ask()).status().hasLog()).isTrue();
        });

    awaitNextStart();
  }

  private void whileClosingWaitsForTheLog(boolean byRatis, Executable meanwhile) throws Throwable {
    var lock = extraction().fieldValue("lock", ReentrantReadWriteLock.class, log);
    // A call of the leader's would wait for the lock too.
    int id = follower.id();
    cluster.cut((_, to) -> to == id);
    Thread.sleep(200);
    lock.readLock().lock();
    try {
      if (byRatis) {
        var division = extraction().fieldValue("division", RaftServer.Division.class, closing);
        Thread.ofPlatform().daemon().start(division::close);
      } else {
        extraction().fieldValue("machine", LogMachine.class, closing).fail(new IOException("full"));
      }
      await("the closing", () -> follower.ledger().server() == null && lock.hasQueuedThreads());
      cluster.heal();
      meanwhile.execute();
    } finally {
      lock.readLock().unlock();
    }
  }

  private void awaitNextStart() {
    await("its vote", () -> follower.ledger().server() != closing && follower.isCurrent());
  }
}
