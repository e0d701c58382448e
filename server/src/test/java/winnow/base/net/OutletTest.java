package winnow.base.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** On a real socket, whose small buffer takes many frames only in part. */
@Timeout(60)
@ParameterizedClass
@ValueSource(booleans = {false, true})
class OutletTest {
  @Parameter boolean secure;
  @TempDir Path folder;

  private final EventLoopGroup threads =
      new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
  private Channel channel;
  private Socket peer;
  private DataInputStream in;
  private Outlet outlet;

  @BeforeEach
  void connect() throws Exception {
    open();
    ChannelFuture first = outlet.send(frame(0, 0, 1));
    read();
    first.sync();
    channel.eventLoop().submit(() -> {}).sync();
  }

  private void open() throws Exception {
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      channel =
          new Bootstrap()
              .group(threads)
              .channel(NioSocketChannel.class)
              .option(ChannelOption.SO_SNDBUF, 4096)
              .handler(new ChannelInboundHandlerAdapter())
              .connect(listener.getLocalSocketAddress())
              .syncUninterruptibly()
              .channel();
      peer = listener.accept();
    }
    if (secure) {
      startTls();
    }
    in = new DataInputStream(peer.getInputStream());
    outlet = new Outlet(channel);
  }

  private void startTls() throws Exception {
    Secrets secrets = new Secrets(folder.resolve("secrets-" + peer.getPort()));
    secrets.create();
    SslContext own = secrets.issue(List.of("localhost")).forAcceptingClients();
    SslHandler handler = own.newHandler(channel.alloc());
    channel.eventLoop().submit(() -> channel.pipeline().addFirst(handler)).sync();
    SSLContext trusting = SSLContext.getInstance("TLS");
    trusting.init(null, InsecureTrustManagerFactory.INSTANCE.getTrustManagers(), null);
    peer = trusting.getSocketFactory().createSocket(peer, "localhost", peer.getPort(), true);
  }

  @AfterEach
  void close() throws IOException {
    peer.close();
    threads.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
  }

  @Test
  void aFrameNeedsNeitherTheChannelsThreadNorAnUninterruptedSender() throws IOException {
    CompletableFuture<Boolean> free = occupyThread();
    Thread.currentThread().interrupt();
    outlet.send(frame(1, 7, 100));
    assertThat(Thread.interrupted()).isTrue();
    assertThat(read()).containsExactly(1, 7);
    free.complete(true);
  }

  @Test
  void anEmptyWriteDoesNotPassForTheEndOfAHandshake() throws Exception {
    peer.close();
    open();
    outlet.send(Unpooled.EMPTY_BUFFER).sync();
    channel.eventLoop().submit(() -> {}).sync();
    outlet.send(frame(1, 7, 100));
    assertThat(read()).containsExactly(1, 7);
  }

  @Test
  void theChannelsOwnThreadDoesNotWriteIntoAFrameThatIsHalfSent() throws IOException {
    CompletableFuture<Boolean> free = occupyThread();
    channel.eventLoop().execute(() -> outlet.send(frame(2, 0, 10)));
    int whole = 0;
    while (outlet.tryWrite(frame(1, whole, 7_001))) {
      whole++;
    }
    free.complete(true);
    for (int number = 0; number < whole; number++) {
      assertThat(read()).containsExactly(1, number);
    }
    assertThat(read()).containsExactly(2, 0);
  }

  @Test
  void theFramesOfManyThreadsArriveWholeAndInEachOnesOrder() throws IOException {
    int senders = 3;
    int each = 600;
    Semaphore unread = new Semaphore(3);
    for (int sender = 0; sender < senders; sender++) {
      int own = sender;
      Thread.startVirtualThread(
          () -> {
            for (int number = 0; number < each; number++) {
              unread.acquireUninterruptibly();
              outlet.send(frame(own, number, number % 50 == 0 ? 150 * number : number));
            }
          });
    }
    int[] next = new int[senders];
    for (int i = 0; i < senders * each; i++) {
      int[] frame = read();
      assertThat(frame[1]).isEqualTo(next[frame[0]]++);
      unread.release();
    }
  }

  private CompletableFuture<Boolean> occupyThread() {
    CompletableFuture<Boolean> free = new CompletableFuture<>();
    channel.eventLoop().execute(free::join);
    return free;
  }

  private ByteBuf frame(int sender, int number, int length) {
    ByteBuf frame = channel.alloc().directBuffer();
    return frame
        .writeInt(sender)
        .writeInt(number)
        .writeInt(length)
        .writeBytes(body(number, length));
  }

  /** The next frame's sender and number. */
  private int[] read() throws IOException {
    int[] frame = {in.readInt(), in.readInt()};
    int length = in.readInt();
    assertThat(in.readNBytes(length)).isEqualTo(body(frame[1], length));
    return frame;
  }

  private static byte[] body(int number, int length) {
    byte[] body = new byte[length];
    Arrays.fill(body, (byte) (number + 1));
    return body;
  }
}
