package winnow.base.net;

import com.google.common.collect.Iterables;
import com.google.common.collect.Multimaps;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPromise;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.lang.reflect.Type;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.base.host.HeapRoom;
import winnow.base.host.HeapShare;
import winnow.base.host.LightLoops;
import winnow.base.host.Message;
import winnow.base.host.Network;
import winnow.base.host.Patience;
import winnow.base.host.Request;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.base.wire.ClusterLevel;
import winnow.base.wire.Codec;

/** The real network: TCP connections made on first use, under mutual TLS given credentials. */
public final class NettyNetwork implements Network, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(NettyNetwork.class);
  private static final int CONNECT_TIMEOUT_MILLIS = 1500;

  /** How long a link outlasts the trust in its peer, for the answers that are on their way. */
  static final long DISTRUST_MILLIS = 2000;

  private record Identity(long cluster, int self, Directory directory) {}

  private record Route(int node, String address, Message.Lane lane) {}

  /** Why a node is a suspect, and the lane on which it is probed. */
  private record Suspicion(Message.Lane lane, boolean broken) {}

  private final Handlers handlers = new Handlers();
  private final Map<Route, Link> links = new ConcurrentHashMap<>();
  private final Map<Integer, Suspicion> suspects = new ConcurrentHashMap<>();
  private final Patience patience = new Patience(() -> System.nanoTime() / 1_000_000);
  private final AtomicLong calls = new AtomicLong();
  private final LinkIntake ingest =
      new LinkIntake(HeapShare.INGEST_LINKS.of(Runtime.getRuntime().maxMemory()));
  private final LinkIntake bulk =
      new LinkIntake(HeapShare.BULK_LINKS.of(Runtime.getRuntime().maxMemory()));

  /** For what is urgent, and for answers, whose callers bound what they ask for. */
  private final LinkIntake unbounded = new LinkIntake(Long.MAX_VALUE);

  private final CompletableFuture<Boolean> sought = new CompletableFuture<>();
  private final EventLoopGroup threads;

  /** For the {@code BULK} lane alone, so that rows and keys wait for no query or repair. */
  private final EventLoopGroup bulkThreads;

  /** For the {@code CONTROL} lane alone, so that consensus and liveness wait for no data. */
  private final EventLoop control =
      new MultiThreadIoEventLoopGroup(
              1, new DefaultThreadFactory("control", true), NioIoHandler.newFactory())
          .next();

  private final ChannelGroup channels = new DefaultChannelGroup(control, /* stayClosed= */ true);
  private final Bootstrap dialer;
  private final Resolver resolver;
  private final Traffic traffic;
  private final OpenCalls callsToSelf;
  private volatile Identity identity = new Identity(0, NOBODY, _ -> Optional.empty());

  /** Starts listening at HOST:PORT. */
  public NettyNetwork(String address, @Nullable Credentials credentials, MeterRegistry meters) {
    this(address, credentials, meters, new Resolver(Addresses::resolve));
  }

  NettyNetwork(
      String address, @Nullable Credentials credentials, MeterRegistry meters, Resolver resolver) {
    this.resolver = resolver;
    int count = Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 3);
    threads =
        new MultiThreadIoEventLoopGroup(
            count, new DefaultThreadFactory("link", true), NioIoHandler.newFactory());
    bulkThreads =
        new MultiThreadIoEventLoopGroup(
            count, new DefaultThreadFactory("bulk", true), NioIoHandler.newFactory());
    threads.forEach(LightLoops::carryOn);
    LightLoops.carryOn(control);
    callsToSelf =
        new OpenCalls(
            threads,
            call ->
                call.answer()
                    .completeExceptionally(unavailable(identity.self, "did not answer in time")));
    traffic = new Traffic(meters);
    meters.gauge("winnow.link.connections", links, Map::size);
    SslContext dialingTls = credentials == null ? null : credentials.forDialingNodes();
    SslContext acceptingTls = credentials == null ? null : credentials.forAcceptingNodes();
    dialer =
        new Bootstrap()
            .channel(NioSocketChannel.class)
            .option(ChannelOption.RECVBUF_ALLOCATOR, FrameReader.readSizes())
            .handler(pipeline(dialingTls, false));
    ChannelHandler accepting = pipeline(acceptingTls, true);
    channels.add(
        new ServerBootstrap()
            .group(threads)
            .channel(NioServerSocketChannel.class)
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            .childHandler(new LaneMark(this::threadsOf, accepting))
            .bind(Addresses.resolve(address))
            .syncUninterruptibly()
            .channel());
    if (credentials != null) {
      credentials.onChange(() -> renewLinks(credentials));
    }
    control.execute(this::tickPatience);
    threads.scheduleWithFixedDelay(
        this::tick, Link.TICK_MILLIS, Link.TICK_MILLIS, TimeUnit.MILLISECONDS);
  }

  @Override
  public void send(int node, Message message) {
    Identity me = identity;
    if (node == me.self) {
      handlers.deliver(node, message);
    } else {
      me.directory.addressOf(node).ifPresent(address -> send(node, address, message));
    }
  }

  private void send(int node, String address, Message message) {
    try {
      link(node, address, message.lane()).send(frame(Frame.Kind.MESSAGE, 0, node, message, false));
    } catch (WinnowException refused) {
      if (!refused.state().equals(SqlState.UNAVAILABLE)) {
        throw refused;
      }
      Complaints.warn("Dropped a message to node " + node + ": " + refused.getMessage());
    }
  }

  @Override
  public <R> CompletableFuture<R> call(int node, Request<R> request, long timeoutMillis) {
    Identity me = identity;
    if (node == me.self && node != NOBODY) {
      return callSelf(node, request, timeoutMillis);
    }
    return me.directory
        .addressOf(node)
        .map(address -> call(node, address, request, timeoutMillis))
        .orElseGet(() -> CompletableFuture.failedFuture(unavailable(node, "is not a member")));
  }

  @Override
  public <R> CompletableFuture<R> call(String address, Request<R> request, long timeoutMillis) {
    return call(NOBODY, address, request, timeoutMillis);
  }

  private <R> CompletableFuture<R> call(
      int node, String address, Request<R> request, long timeoutMillis) {
    long id = calls.incrementAndGet();
    try {
      Link link = link(node, address, request.lane());
      Type answerType = Handlers.answerType(request.getClass());
      boolean waitsForRoom = request.lane() == Message.Lane.INGEST;
      Supplier<ByteBuf> frame = () -> frame(Frame.Kind.REQUEST, id, node, request, waitsForRoom);
      return typed(
          waitsForRoom
              ? link.callWhenRoom(id, frame, answerType, timeoutMillis)
              : link.call(id, frame.get(), answerType, timeoutMillis));
    } catch (WinnowException unsent) {
      return CompletableFuture.failedFuture(unsent);
    }
  }

  @Override
  public <M extends Message> void listen(Class<M> type, Executor on, Listener<M> listener) {
    handlers.listen(type, on, listener);
  }

  @Override
  public <R, Q extends Request<R>> void serve(Class<Q> type, Executor on, Handler<Q, R> handler) {
    handlers.serve(type, on, handler);
  }

  @Override
  public boolean suspects(int node) {
    return suspects.containsKey(node);
  }

  @Override
  public boolean isBroken(int node) {
    Suspicion suspicion = suspects.get(node);
    return suspicion != null && suspicion.broken;
  }

  @Override
  public Patience patience() {
    return patience;
  }

  @Override
  public void identify(long clusterId, int self, Directory directory) {
    identity = new Identity(clusterId, self, directory);
  }

  /**
   * Listens for so long, and says whether some node takes this address for that of a member which
   * this node is not. A cluster keeps probing the members that it misses.
   */
  public boolean isSought(long millis) {
    return sought.copy().completeOnTimeout(false, millis, TimeUnit.MILLISECONDS).join();
  }

  /**
   * Ends all links for good. The JVM stands still for 300 ms before it ends, with its sockets open.
   */
  public void hangUp() {
    channels.close().awaitUninterruptibly(1, TimeUnit.SECONDS);
  }

  @Override
  public void close() {
    for (EventLoopGroup group : List.of(threads, bulkThreads, control)) {
      group.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    }
  }

  private <R> CompletableFuture<R> callSelf(int self, Request<R> request, long timeoutMillis) {
    CompletableFuture<?> handled = handlers.deliver(self, request);
    if (handled.isDone()) {
      return typed(handled);
    }
    long id = calls.incrementAndGet();
    CompletableFuture<Object> answer = callsToSelf.open(id, Object.class, timeoutMillis);
    var _ =
        handled.whenComplete(
            (value, failure) -> {
              callsToSelf.take(id);
              var _ =
                  failure == null ? answer.complete(value) : answer.completeExceptionally(failure);
            });
    return typed(answer);
  }

  @SuppressWarnings("unchecked") // The request's class fixes the answer's.
  private static <R> CompletableFuture<R> typed(CompletableFuture<?> answer) {
    return (CompletableFuture<R>) answer;
  }

  private ByteBuf frame(Frame.Kind kind, long call, int to, Message body, boolean borrows) {
    Identity me = identity;
    Frame header = new Frame(kind, call, Codec.tagToSend(body.getClass()), me.cluster, me.self, to);
    return traffic.sent(body.getClass(), header.with(body.getClass(), body, borrows));
  }

  private Link link(int node, String address, Message.Lane lane) {
    Route route = new Route(node, address, lane);
    Link known = links.get(route);
    return known != null ? known : links.computeIfAbsent(route, this::dial);
  }

  private Link dial(Route route) {
    Identity me = identity;
    traffic.dialed();

    Channel channel =
        dialer
            .clone(threadsOf(route.lane))
            .option(
                ChannelOption.CONNECT_TIMEOUT_MILLIS, (int) patience.millis(CONNECT_TIMEOUT_MILLIS))
            .register()
            .channel();
    Frame ping = new Frame(Frame.Kind.PING, 0, 0, me.cluster, me.self, route.node);
    Link link = new Link(channel, route.address, ping, Queues.of(route.lane), watcher(route));
    channel
        .eventLoop()
        .execute(
            () -> {
              channel.pipeline().addLast(link);
              channel.pipeline().addFirst(LaneMark.sender(route.lane));
              link.begin(connect(channel, route.address));
            });
    return link;
  }

  private ChannelFuture connect(Channel channel, String address) {
    ChannelPromise connected = channel.newPromise();
    var _ = resolver.resolve(address).thenAccept(found -> channel.connect(found, connected));
    return connected;
  }

  private Link.Watcher watcher(Route route) {
    return new Link.Watcher() {
      @Override
      public void heard() {
        traffic.received();
        suspects.remove(route.node);
      }

      @Override
      public void silent() {
        // In a large cluster that lane's thread yields to all others, so its silence says little.
        if (route.node != NOBODY
            && !(route.lane == Message.Lane.BULK && patience.isLargeCluster())) {
          suspects.putIfAbsent(route.node, new Suspicion(route.lane, false));
        }
      }

      @Override
      public void broken() {
        if (route.node != NOBODY) {
          suspects.put(route.node, new Suspicion(route.lane, true));
        }
      }

      @Override
      public boolean isGivenUpByOthers() {
        // The ledger's own calls are how a node comes back.
        return route.lane != Message.Lane.CONTROL && identity.directory.isDown(route.node);
      }

      @Override
      public boolean isAnEndJustBack() {
        Identity me = identity;
        return me.directory.isJustBack(route.node) || me.directory.isJustBack(me.self);
      }

      @Override
      public void closed(Link link) {
        // Through compute, which waits for a dial that has not returned yet.
        links.compute(route, (_, known) -> known == link ? null : known);
      }
    };
  }

  /**
   * Dials anew, so that no peer is left with a link under this node's old certificate when it stops
   * trusting that. Links whose peer this node no longer trusts are cut.
   */
  private void renewLinks(Credentials credentials) {
    links.forEach(
        (route, link) -> {
          if (links.remove(route, link)) {
            link.retire(patience);
          }
        });
    for (Channel channel : channels) {
      channel
          .eventLoop()
          .schedule(
              () -> closeUnlessTrusted(channel, credentials),
              DISTRUST_MILLIS,
              TimeUnit.MILLISECONDS);
    }
  }

  private static void closeUnlessTrusted(Channel channel, Credentials credentials) {
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    if (tls == null) {
      return;
    }
    tls.handshakeFuture()
        .addListener(
            _ -> {
              if (channel.isActive() && !credentials.trusts(tls.engine().getSession())) {
                channel.close();
              }
            });
  }

  private void tickPatience() {
    control.schedule(this::tickPatience, patience.tick(), TimeUnit.MILLISECONDS);
  }

  private void tick() {
    Multimaps.index(
            Iterables.filter(links.values(), Link::needsTick), link -> link.channel().eventLoop())
        .asMap()
        .forEach((thread, own) -> thread.execute(() -> own.forEach(link -> link.tick(patience))));
    suspects.forEach(
        (node, suspicion) ->
            identity
                .directory
                .addressOf(node)
                .ifPresent(address -> link(node, address, suspicion.lane).ping()));
  }

  private ChannelHandler pipeline(@Nullable SslContext tls, boolean accepted) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        channels.add(channel);

        if (tls != null) {
          channel.pipeline().addLast(tls.newHandler(channel.alloc()));
        }
        channel
            .pipeline()
            .addLast(new FlushConsolidationHandler(64, true))
            .addLast(
                new FrameReader(
                    lane -> accepted ? intakeOf(lane) : unbounded,
                    patience,
                    HeapRoom::admitsMessage));
        if (accepted) {
          channel
              .pipeline()
              .addLast(new Accepted(new Outlet(channel, Queues.OF_PROCESS.allBytes())));
        }
      }
    };
  }

  private EventLoopGroup threadsOf(Message.Lane lane) {
    return switch (lane) {
      case CONTROL -> control;
      case INGEST, QUICK -> threads;
      case BULK -> bulkThreads;
    };
  }

  private LinkIntake intakeOf(Message.Lane lane) {
    return switch (lane) {
      case CONTROL, QUICK -> unbounded;
      case INGEST -> ingest;
      case BULK -> bulk;
    };
  }

  private static WinnowException unavailable(int node, String what) {
    return new WinnowException(SqlState.UNAVAILABLE, "node " + node + " " + what);
  }

  /** The receiving end of another node's link. */
  private final class Accepted extends SimpleChannelInboundHandler<FrameReader.Arrival> {
    private final Outlet outlet;

    Accepted(Outlet outlet) {
      this.outlet = outlet;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FrameReader.Arrival arrival) {
      Frame frame = arrival.frame();
      traffic.received();
      CompletableFuture<?> outcome = null;
      Class<?> type = Boolean.class;
      try {
        checkAddressee(frame);
        if (frame.cluster() != 0 && frame.cluster() == identity.cluster) {
          ClusterLevel.heard(frame.level());
        }
        // The sender's own pings are stuck behind a frame that had to wait.
        if (frame.kind() == Frame.Kind.PING || arrival.room().waited()) {
          Frame pong = new Frame(Frame.Kind.PONG, 0, 0, frame.cluster(), frame.to(), frame.from());
          outlet.write(traffic.sent(Link.class, pong.with(type, true)));
        }
        if (frame.kind() != Frame.Kind.PING) {
          type = handlers.typeOf(frame.tag());
          outcome = deliver(arrival, Codec.read(arrival.body(), type));
        }
      } catch (WinnowException refused) {
        arrival.room().release();
        outcome = CompletableFuture.failedFuture(refused);
      } finally {
        if (outcome == null) {
          arrival.room().release();
        }
      }
      if (outcome != null && frame.kind() == Frame.Kind.REQUEST) {
        reply(context.channel(), Queues.of(arrival.lane()), frame, type, outcome);
      }
    }

    /**
     * Rows keep their room until they are on disk. All else gives it back once it is taken up,
     * since its answer may wait for other frames of its lane.
     */
    private CompletableFuture<?> deliver(FrameReader.Arrival arrival, Object message) {
      LinkIntake.Claim room = arrival.room();
      int from = arrival.frame().from();
      return arrival.lane() == Message.Lane.INGEST && arrival.frame().kind() == Frame.Kind.REQUEST
          ? handlers.deliver(from, message).whenComplete((_, _) -> room.release())
          : handlers.deliver(from, message, room::release);
    }

    private void checkAddressee(Frame frame) {
      Identity me = identity;
      if (frame.cluster() != 0 && me.cluster != 0 && frame.cluster() != me.cluster) {
        throw new WinnowException(SqlState.UNAVAILABLE, "that node belongs to another cluster");
      }
      if (frame.to() != NOBODY && frame.to() != me.self) {
        sought.complete(true);
        throw unavailable(frame.to(), "is not at its address");
      }
    }

    private void reply(
        Channel channel, Queues queues, Frame request, Class<?> type, CompletableFuture<?> answer) {
      answer
          .thenApply(
              value -> {
                requireRoom(queues, channel, 0);
                ByteBuf frame =
                    request.reply(Frame.Kind.ANSWER).with(Handlers.answerType(type), value);
                try {
                  requireRoom(queues, channel, frame.readableBytes());
                  return frame.retain();
                } finally {
                  frame.release();
                }
              })
          .exceptionally(
              failure -> {
                if (WinnowException.of(failure).state().equals(SqlState.INTERNAL)) {
                  LOG.error("Answering {} failed", type.getSimpleName(), failure);
                }
                return request
                    .reply(Frame.Kind.FAILURE)
                    .with(Frame.Failure.class, Frame.Failure.of(failure));
              })
          .thenAccept(frame -> outlet.send(traffic.sent(type, frame)));
    }

    private void requireRoom(Queues queues, Channel channel, int frameBytes) {
      if (!queues.admits(channel.bytesBeforeWritable(), frameBytes)) {
        throw unavailable(identity.self, "has too many answers waiting to be read");
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      if (!(cause instanceof IOException)) {
        InetSocketAddress peer = (InetSocketAddress) context.channel().remoteAddress();
        Complaints.warn("Dropped a link from " + peer.getHostString() + ": " + cause);
      }
      context.close();
    }
  }
}
