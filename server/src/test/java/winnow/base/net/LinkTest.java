package winnow.base.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import winnow.base.host.Patience;

class LinkTest {
  private static final Frame PING = new Frame(Frame.Kind.PING, 0, 0, 1, 1, 2);

  private static final class Closings implements Link.Watcher {
    final List<Link> links = new ArrayList<>();
    boolean down;
    boolean back;
    boolean blamed;

    @Override
    public boolean isGivenUpByOthers() {
      return down;
    }

    @Override
    public boolean isAnEndJustBack() {
      return back;
    }

    @Override
    public void heard() {}

    @Override
    public void silent() {
      blamed = true;
    }

    @Override
    public void closed(Link link) {
      links.add(link);
    }
  }

  /** As a socket does whose peer has hung up: the write frees its frame, and closes at once. */
  private static final class Reset extends ChannelOutboundHandlerAdapter {
    @Override
    public void write(ChannelHandlerContext context, Object frame, ChannelPromise promise) {
      ((ByteBuf) frame).release();
      promise.setFailure(new IOException("Broken pipe"));
      context.close();
    }
  }

  @Test
  void aLongQueueTakesNoMoreOnceHalfOfTheMemoryIsInUse() {
    EmbeddedChannel channel = new EmbeddedChannel();
    AtomicLong used = new AtomicLong(1601);
    Link link =
        new Link(
            channel, "peer:1", PING, new Queues(3200, used::get, new AtomicLong()), new Closings());
    link.begin(channel.newPromise());
    List<Boolean> refused = new ArrayList<>();
    for (int id = 0; id < 4; id++) {
      used.set(id == 3 ? 1600 : 1601);
      CompletableFuture<?> call =
          link.call(id, Unpooled.wrappedBuffer(new byte[60]), Boolean.class, 60_000);
      channel.runPendingTasks();
      refused.add(call.isCompletedExceptionally());
    }
    assertThat(refused).containsExactly(false, false, true, false);
  }

  @Test
  void callsToASilentPeerFailOnceItIsMarkedDown() {
    EmbeddedChannel channel = new EmbeddedChannel();
    Closings watcher = new Closings();
    Link link = new Link(channel, "peer:1", PING, Queues.OF_PROCESS, watcher);
    link.begin(channel.newSucceededFuture());
    CompletableFuture<?> call = link.call(1, Unpooled.copyInt(1), Boolean.class, 60_000);
    channel.runPendingTasks();
    Patience patience = new Patience(() -> 0);
    for (int tick = 0; tick < 6; tick++) {
      link.tick(patience);
    }
    assertThat(call).isNotDone();

    watcher.down = true;
    link.tick(patience);

    assertThat(call).isCompletedExceptionally();
    assertThat(watcher.links).isEmpty();
  }

  @Test
  void aLinkThatIsStillSilentAfterAnOutageMakesWayForANewOne() {
    Closings watcher = new Closings();

    CompletableFuture<?> call = callThroughReturn(watcher, 8, 2);

    assertThat(watcher.links).hasSize(1);
    assertThat(call).isCompletedExceptionally();
    assertThat(watcher.blamed).isFalse();
  }

  @Test
  void aPeerThatIsSlowOnlySinceItsReturnKeepsItsLink() {
    Closings watcher = new Closings();

    assertThat(callThroughReturn(watcher, 1, 12)).isNotDone();
    assertThat(watcher.links).isEmpty();
  }

  private static CompletableFuture<?> callThroughReturn(
      Closings watcher, int ticksBefore, int ticksAfter) {
    EmbeddedChannel channel = new EmbeddedChannel();
    Link link = new Link(channel, "peer:1", PING, Queues.OF_PROCESS, watcher);
    link.begin(channel.newSucceededFuture());
    CompletableFuture<?> call = link.call(1, Unpooled.copyInt(1), Boolean.class, 60_000);
    channel.runPendingTasks();
    Patience patience = new Patience(() -> 0);
    patience.setLargeCluster(true);
    for (int tick = 0; tick < ticksBefore + ticksAfter; tick++) {
      watcher.back = tick >= ticksBefore;
      link.tick(patience);
    }
    return call;
  }

  @Test
  void aLinkThatBreaksOnItsFirstWriteFailsItsCallsAndMakesWayForANewOne() {
    EmbeddedChannel channel = new EmbeddedChannel(new Reset());
    Closings closings = new Closings();
    Link link = new Link(channel, "peer:1", PING, Queues.OF_PROCESS, closings);
    ChannelPromise connecting = channel.newPromise();
    link.begin(connecting);
    List<ByteBuf> frames = List.of(Unpooled.copyInt(1), Unpooled.copyInt(2));
    CompletableFuture<?> first = link.call(1, frames.get(0), Boolean.class, 60_000);
    CompletableFuture<?> second = link.call(2, frames.get(1), Boolean.class, 60_000);
    channel.runPendingTasks();

    connecting.setSuccess();

    assertThat(closings.links).containsExactly(link);
    assertThat(first).isCompletedExceptionally();
    assertThat(second).isCompletedExceptionally();
    assertThat(frames).allMatch(frame -> frame.refCnt() == 0);
  }
}
