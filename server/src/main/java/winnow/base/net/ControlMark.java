package winnow.base.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;

/**
 * The byte that opens a connection of the {@code CONTROL} lane, ahead of TLS. The accepting node
 * then moves the connection to the thread for that lane, before any handler has state. No frame and
 * no TLS record begins with this byte, and it grants nothing.
 */
final class ControlMark extends ChannelInitializer<Channel> {
  private static final byte MARK = 'C';

  private final EventLoop control;
  private final ChannelHandler accepting;

  /** The second argument takes every connection, once it is on its thread. */
  ControlMark(EventLoop control, ChannelHandler accepting) {
    this.control = control;
    this.accepting = accepting;
  }

  /** For the head of a dialed connection's pipeline. */
  static ChannelHandler sender() {
    return new ChannelInboundHandlerAdapter() {
      @Override
      public void handlerAdded(ChannelHandlerContext context) {
        // It waits in the channel's queue until the connection is made and first flushed.
        context.write(Unpooled.wrappedBuffer(new byte[] {MARK}));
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
      if (first.getByte(first.readerIndex()) == MARK) {
        channel
            .deregister()
            .addListener(
                _ ->
                    control
                        .register(channel)
                        .addListener(_ -> accept(channel, first.skipBytes(1))));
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
