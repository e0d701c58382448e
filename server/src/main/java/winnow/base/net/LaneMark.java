package winnow.base.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import java.util.function.Function;
import winnow.base.host.Message.Lane;

/**
 * The byte that opens a connection and names its lane, ahead of TLS. The accepting node then moves
 * the connection to a thread for that lane, before any handler has state. No frame and no TLS
 * record begins with such a byte, and it grants nothing.
 */
final class LaneMark extends ChannelInitializer<Channel> {
  private static final byte FIRST_MARK = 'A';
  private static final Lane[] LANES = Lane.values();

  private final Function<Lane, EventLoopGroup> threads;
  private final ChannelHandler accepting;

  /** The second argument takes every connection, once it is on its thread. */
  LaneMark(Function<Lane, EventLoopGroup> threads, ChannelHandler accepting) {
    this.threads = threads;
    this.accepting = accepting;
  }

  /** For the head of a dialed connection's pipeline. */
  static ChannelHandler sender(Lane lane) {
    return new ChannelInboundHandlerAdapter() {
      @Override
      public void handlerAdded(ChannelHandlerContext context) {
        // It waits in the channel's queue until the connection is made and first flushed.
        context.write(Unpooled.wrappedBuffer(new byte[] {(byte) (FIRST_MARK + lane.ordinal())}));
      }
    };
  }

  @Override
  protected void initChannel(Channel channel) {
    channel.config().setAutoRead(false).setRecvByteBufAllocator(FrameReader.readSizes());
    channel.pipeline().addLast(new Reader());
  }

  private final class Reader extends ChannelInboundHandlerAdapter {
    @Override
    public void channelActive(ChannelHandlerContext context) {
      context.read();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      ByteBuf first = (ByteBuf) message;
      Channel channel = context.channel();
      channel.pipeline().remove(this);
      int lane = first.getByte(first.readerIndex()) - FIRST_MARK;
      if (lane >= 0 && lane < LANES.length) {
        EventLoopGroup own = threads.apply(LANES[lane]);
        channel
            .deregister()
            .addListener(
                _ -> own.register(channel).addListener(_ -> accept(channel, first.skipBytes(1))));
      } else {
        accept(channel, first);
      }
    }

    private void accept(Channel channel, ByteBuf first) {
      channel.pipeline().addLast(accepting);
      channel.config().setAutoRead(true);
      channel.pipeline().fireChannelRead(first).fireChannelReadComplete();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }
  }
}
