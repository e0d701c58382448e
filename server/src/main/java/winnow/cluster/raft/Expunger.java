package winnow.cluster.raft;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Loop;
import winnow.cluster.raft.log.Image;
import winnow.cluster.raft.log.LogEnd;
import winnow.cluster.raft.log.RaftFolder;
import winnow.cluster.raft.log.Secrecy;

/**
 * Looks through a voter's files, once each time that Ratis starts, for secrets that the state no
 * longer has. Used on the voter's loop.
 */
final class Expunger {
  private final Secrecy secrecy;
  private final RaftFolder folder;
  private final Voter.Sink sink;
  private final Loop loop;
  private final Executor chores;
  private @Nullable RatisServer cleared;
  private boolean busy;

  /** An index from which on the state has no secret, or -1 while none is known. */
  private long cleanIndex = -1;

  Expunger(Secrecy secrecy, RaftFolder folder, Voter.Sink sink, Loop loop, Executor chores) {
    this.secrecy = secrecy;
    this.folder = folder;
    this.sink = sink;
    this.loop = loop;
    this.chores = chores;
  }

  /**
   * Takes the next step, if any is due. A step that fails is taken again by a later call.
   *
   * @param onFound gets a snapshot that is free of secrets, to put in place of all before it
   */
  void advance(RatisServer server, BiConsumer<LogEnd, Image> onFound) {
    if (busy || server == cleared) {
      return;
    }
    LogEnd applied = server.appliedEnd();
    if (cleanIndex < 0) {
      await(
          sink.read()
              .thenAcceptAsync(now -> cleanIndex = secrecy.isIn(now) ? -1 : now.index(), loop));
    } else if (applied.index() >= cleanIndex) {
      await(
          CompletableFuture.supplyAsync(() -> secrecy.isIn(folder), chores)
              .thenAcceptBothAsync(
                  sink.image(),
                  (found, image) -> {
                    cleared = server;
                    if (found) {
                      onFound.accept(applied, image);
                    }
                  },
                  loop));
    }
  }

  private void await(CompletableFuture<?> step) {
    busy = true;
    step.whenCompleteAsync((_, _) -> busy = false, loop);
  }
}
