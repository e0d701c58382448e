package winnow.base.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.base.host.Patience;
import winnow.base.wire.Codec;

class FrameReaderTest {
  private static final int ROOM_BYTES = 1000;

  private final LinkIntake intake = new LinkIntake(ROOM_BYTES);
  private final List<String> heard = new ArrayList<>();
  private final List<LinkIntake.Claim> held = new ArrayList<>();
  private ByteBuf unsent = Unpooled.EMPTY_BUFFER;
  private long freeHeapBytes = Long.MAX_VALUE;

  @Test
  void framesArriveWholeHoweverTheirBytesAreCut() {
    List<String> sent = List.of("a", "b".repeat(3 * ROOM_BYTES), "", "c".repeat(600), "d");
    for (int piece = 1; piece < 4000; piece += 1 + piece / 8) {
      heard.clear();
      EmbeddedChannel channel = connection();
      ByteBuf bytes = frames(sent.toArray(String[]::new));
      while (bytes.isReadable()) {
        channel.writeInbound(bytes.readRetainedSlice(Math.min(piece, bytes.readableBytes())));
      }
      while (!held.isEmpty()) {
        held.removeFirst().release();
        channel.runPendingTasks();
      }
      assertThat(heard).isEqualTo(sent);
      assertThat(channel.config().isAutoRead()).isTrue();
    }
  }

  @Test
  void aConnectionWithoutRoomIsNotReadAndIsNotOvertaken() {
    EmbeddedChannel first = connection();
    EmbeddedChannel second = connection();
    first.writeInbound(frames("a".repeat(600), "b".repeat(600)));
    second.writeInbound(frames("c"));

    assertThat(heard).hasSize(1);
    assertThat(first.config().isAutoRead()).isFalse();

    held.getFirst().release();
    first.runPendingTasks();
    second.runPendingTasks();

    assertThat(heard).hasSize(3);
  }

  @Test
  void aSenderThatStopsInsideAFrameLosesItsRoomOnceAnotherNeedsIt() {
    EmbeddedChannel stopped = connection();
    stopped.writeInbound(frames("a".repeat(900)).writerIndex(100));
    tick(stopped, 5);
    assertThat(stopped.isOpen()).isTrue();

    EmbeddedChannel other = connection();
    other.writeInbound(frames("b".repeat(900)));
    tick(stopped, 1);
    other.runPendingTasks();

    assertThat(stopped.isOpen()).isFalse();
    assertThat(heard).containsExactly("b".repeat(900));
  }

  @Test
  void aConnectionThatNeverGetsRoomIsClosedAndLeavesTheQueue() {
    EmbeddedChannel starved = connection();
    starved.writeInbound(frames("a".repeat(600), "b".repeat(600)));
    tick(starved, Link.CLOSE_AT_TICK);
    connection().writeInbound(frames("c"));

    assertThat(starved.isOpen()).isFalse();
    assertThat(heard).containsExactly("a".repeat(600), "c");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 5})
  void aFrameWaitsUntilTheHeapHasRoomForIt(int piecesBeforeItFills) {
    EmbeddedChannel channel = receiveWhileTheHeapFills(piecesBeforeItFills);
    tick(channel, 5);
    assertThat(heard).isEmpty();
    assertThat(channel.config().isAutoRead()).isFalse();

    freeHeapBytes = Long.MAX_VALUE;
    tick(channel, 2);

    assertThat(heard).containsExactly("a".repeat(600), "b");
    assertThat(channel.config().isAutoRead()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 5})
  void aFrameThatFindsNoHeapIsDroppedAndTheNextArrives(int piecesBeforeItFills) {
    EmbeddedChannel channel = receiveWhileTheHeapFills(piecesBeforeItFills);
    tick(channel, 30);

    assertThat(heard).containsExactly("dropped from 1", "b");
    assertThat(channel.config().isAutoRead()).isTrue();
  }

  /** The heap fills inside the first frame. As from a socket, nothing more comes while it waits. */
  private EmbeddedChannel receiveWhileTheHeapFills(int pieces) {
    EmbeddedChannel channel = connection();
    ByteBuf bytes = frames("a".repeat(600), "b");
    for (int piece = 0; piece < pieces; piece++) {
      channel.writeInbound(bytes.readRetainedSlice(100));
    }
    freeHeapBytes = 100;
    channel.writeInbound(bytes.readRetainedSlice(100));
    unsent = bytes;
    return channel;
  }

  @Test
  void anotherVersionIsNamedAndLoggedOnce() {
    ByteBuf old = frames("a").setByte(Integer.BYTES, 2);

    assertThatThrownBy(() -> connection().writeInbound(old))
        .hasMessageContaining("speaks link version 2");
    assertThat(Complaints.warn("a test's trouble")).isTrue();
    assertThat(Complaints.warn("a test's trouble")).isFalse();
  }

  private EmbeddedChannel connection() {
    EmbeddedChannel channel =
        new EmbeddedChannel(
            new FrameReader(_ -> intake, new Patience(() -> 0), bytes -> bytes <= freeHeapBytes),
            new SimpleChannelInboundHandler<FrameReader.Arrival>() {
              @Override
              protected void channelRead0(ChannelHandlerContext context, FrameReader.Arrival got) {
                heard.add(
                    got.kept() == null
                        ? "dropped from " + got.frame().from()
                        : (String) Codec.read(got.body(), String.class));
                held.add(got.room());
              }
            });
    channel.freezeTime();
    return channel;
  }

  private static ByteBuf frames(String... bodies) {
    ByteBuf all = Unpooled.buffer();
    for (String body : bodies) {
      ByteBuf frame = new Frame(Frame.Kind.MESSAGE, 0, 0, 1, 1, 2).with(String.class, body);
      all.writeBytes(ByteBufUtil.getBytes(frame));
      frame.release();
    }
    return all;
  }

  private void tick(EmbeddedChannel channel, int times) {
    for (int i = 0; i < times; i++) {
      if (unsent.isReadable() && channel.config().isAutoRead()) {
        channel.writeInbound(unsent.readRetainedSlice(unsent.readableBytes()));
      }
      channel.advanceTimeBy(Link.TICK_MILLIS, TimeUnit.MILLISECONDS);
      channel.runPendingTasks();
    }
  }
}
