package winnow.door.session.socket;

import io.micrometer.core.instrument.Gauge;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.base.host.Host;
import winnow.base.host.MemoryPool;
import winnow.base.host.Setting;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;

/**
 * A listening port that gives each connection a virtual thread. Strangers, who have not logged in
 * yet, have their own limit and little time, so they cannot keep real clients out.
 */
public final class Door implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Door.class);
  private static final int MAX_CONNECTIONS = 10_000;

  /** Beyond the limit, so that an admin can get in and end the others. */
  private static final int ADMINS_CONNECTIONS = 8;

  /** An idle one takes about an eighth of this, out of what the heap's shares leave. */
  private static final int HEAP_PER_CONNECTION = 64 << 10;

  private static final int MAX_READ_BYTES = 128 << 10;
  private static final int LEAST_READ_AHEAD_BYTES = 512 << 10;
  private static final int READ_AHEAD_SHARE = 8;
  private static final int CROWDED_READ_BYTES = 4 << 10;

  /** One protocol. */
  public interface Protocol {
    /** Adds the handlers that come before the pipe. */
    default void prepare(Channel channel) {}

    /** Talks to one client until either is done. */
    void converse(Pipe pipe);
  }

  private final Protocol protocol;
  private final int maxConnections;
  private final long loginMillis;
  private final long stallMillis;
  private final long inputBudget;
  private final int mostReadAheadBytes;
  private final PausedReaders pausedReaders;
  private final MemoryPool outputBuffers;
  private final AtomicLong inputBytes = new AtomicLong();
  private final SequencedSet<Channel> strangers = new LinkedHashSet<>();
  private final Map<Channel, Pipe> admitted = new HashMap<>();
  private final EventLoopGroup threads;
  private final Channel listener;
  private volatile boolean draining;

  /**
   * Starts listening.
   *
   * @param secure whether the protocol demands TLS and passwords; if not, only loopback is allowed
   */
  public Door(
      Host host,
      String name,
      int ioThreads,
      InetSocketAddress address,
      boolean secure,
      PausedReaders pausedReaders,
      Protocol protocol) {
    if (!secure && (address.isUnresolved() || !address.getAddress().isLoopbackAddress())) {
      throw new IllegalArgumentException(
          "refusing to take " + name + " clients on " + address + " without passwords and TLS");
    }
    this.protocol = protocol;
    long affordable = Math.min(MAX_CONNECTIONS, host.memoryBytes() / HEAP_PER_CONNECTION);
    maxConnections = host.settings().getInt(Setting.CLIENT_MAX_CONNECTIONS, (int) affordable);
    loginMillis = host.settings().getLong(Setting.CLIENT_LOGIN_MILLIS);
    stallMillis = host.settings().getLong(Setting.CLIENT_STALL_MILLIS);
    inputBudget = host.memoryBytes() / 50;
    mostReadAheadBytes = LEAST_READ_AHEAD_BYTES * Math.min(host.cores(), READ_AHEAD_SHARE);
    this.pausedReaders = pausedReaders;
    outputBuffers = new MemoryPool(inputBudget);
    threads =
        new MultiThreadIoEventLoopGroup(
            ioThreads, new DefaultThreadFactory(name, true), NioIoHandler.newFactory());
    listener = listen(address);
    Gauge.builder("winnow.client.connections", this::connections)
        .tag("door", name)
        .register(host.meters());
  }

  private Channel listen(InetSocketAddress address) {
    return new ServerBootstrap()
        .group(threads)
        .channel(NioServerSocketChannel.class)
        .option(ChannelOption.SO_BACKLOG, 4096)
        .option(ChannelOption.SO_REUSEADDR, true)
        .childOption(ChannelOption.TCP_NODELAY, true)
        .childOption(ChannelOption.SO_KEEPALIVE, true)
        .childOption(ChannelOption.RECVBUF_ALLOCATOR, new ReadSizes())
        .childHandler(
            new ChannelInitializer<Channel>() {
              @Override
              protected void initChannel(Channel channel) {
                accept(channel);
              }
            })
        .bind(address)
        .syncUninterruptibly()
        .channel();
  }

  public int port() {
    return ((InetSocketAddress) listener.localAddress()).getPort();
  }

  private void accept(Channel channel) {
    meet(channel);
    Future<?> deadline =
        channel.eventLoop().schedule(() -> dismiss(channel), loginMillis, TimeUnit.MILLISECONDS);
    channel.closeFuture().addListener(closed -> deadline.cancel(false));
    protocol.prepare(channel);
    Pipe pipe = new Pipe(this, channel, this::serve);
    channel.pipeline().addLast(pipe);
    pipe.start();
  }

  private void serve(Pipe pipe) {
    Channel channel = pipe.channel();
    try {
      protocol.converse(pipe);
    } catch (WinnowException ended) {
      LOG.debug("The connection from {} ended", channel.remoteAddress(), ended);
    } catch (RuntimeException unexpected) {
      LOG.error("The connection from {} failed", channel.remoteAddress(), unexpected);
    } finally {
      pipe.finish();
      forget(channel);
    }
  }

  private synchronized void meet(Channel channel) {
    if (strangers.size() >= Math.max(100, maxConnections / 2)) {
      strangers.removeFirst().close();
    }
    strangers.add(channel);
  }

  private synchronized void dismiss(Channel channel) {
    if (strangers.remove(channel)) {
      channel.close();
    }
  }

  /** Refuses new clients from now on, and sends each other away once it is between transactions. */
  public synchronized void drain() {
    draining = true;
    admitted.values().forEach(Pipe::wake);
  }

  boolean isDraining() {
    return draining;
  }

  void requireOpen() {
    if (draining) {
      throw new WinnowException(
          SqlState.UNAVAILABLE, "the database system is shutting down", "Use another node.");
    }
  }

  synchronized void admit(Pipe pipe, boolean admin) {
    requireOpen();
    Channel channel = pipe.channel();
    int most = admin ? maxConnections + ADMINS_CONNECTIONS : maxConnections;
    if (admitted.size() >= most && !admitted.containsKey(channel)) {
      throw new WinnowException(
          new SqlState("53300"),
          "sorry, too many clients already: this node takes " + maxConnections,
          "Use another node.");
    }
    strangers.remove(channel);
    admitted.put(channel, pipe);
  }

  private synchronized void forget(Channel channel) {
    strangers.remove(channel);
    admitted.remove(channel);
  }

  /** Of clients that have logged in. */
  public synchronized int connections() {
    return admitted.size();
  }

  PausedReaders pausedReaders() {
    return pausedReaders;
  }

  /** Room for the large buffers of those that send long answers. The rest use small ones. */
  MemoryPool outputBuffers() {
    return outputBuffers;
  }

  long stallMillis() {
    return stallMillis;
  }

  void countInput(int bytes) {
    inputBytes.addAndGet(bytes);
  }

  /** Whether so much input is queued that connections may read only when they wait for it. */
  private boolean crowded() {
    return inputBytes.get() > inputBudget;
  }

  /** Whether half a message may stay queued. Those of stalled clients must not crowd the door. */
  boolean isRoomy() {
    return inputBytes.get() < inputBudget / 4;
  }

  /** How much input one connection may have queued. Several cores parse it in next to no time. */
  int readAheadBytes() {
    long free = inputBudget - inputBytes.get();
    return free < 0
        ? 0
        : Math.clamp(free / READ_AHEAD_SHARE, LEAST_READ_AHEAD_BYTES, mostReadAheadBytes);
  }

  @Override
  public void close() {
    threads.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
  }

  /** Netty's adaptive sizes, but small ones while the door is crowded. */
  @SuppressWarnings("deprecation") // Handle is deprecated, yet is the only way in.
  private final class ReadSizes extends AdaptiveRecvByteBufAllocator {
    ReadSizes() {
      super(512, 1024, MAX_READ_BYTES);
    }

    @Override
    public Handle newHandle() {
      return new DelegatingHandle(super.newHandle()) {
        @Override
        public ByteBuf allocate(ByteBufAllocator allocator) {
          return allocator.ioBuffer(crowded() ? Math.min(guess(), CROWDED_READ_BYTES) : guess());
        }
      };
    }
  }
}
