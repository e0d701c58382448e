package winnow.door.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.ssl.SslContext;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Host;
import winnow.base.host.Network;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Restoration;
import winnow.door.session.Session;
import winnow.door.session.Sessions;
import winnow.door.session.backend.Backend;
import winnow.door.session.role.Access;
import winnow.door.session.role.Login;
import winnow.door.session.role.ShownLabels;
import winnow.door.session.setting.Notice;
import winnow.door.session.socket.Door;
import winnow.door.session.socket.Pipe;
import winnow.door.session.transaction.KnownOutage;
import winnow.rows.store.WriteCapacity;

/** The front door for HTTP: rows, queries, health, metrics and the console. */
public final class HttpServer implements Door.Protocol {
  private static final long IDLE_MILLIS = 120_000;
  private static final long READY_MILLIS = 2_000;
  private static final long READY_LAG_MILLIS = 5_000;
  private static final String TEXT = "text/plain; charset=utf-8";
  private static final Pattern ROWS = Pattern.compile("POST /tables/(.+)/rows");

  private final Host host;
  private final Sessions node;
  private final @Nullable SslContext tls;

  private HttpServer(Host host, Sessions node, @Nullable SslContext tls) {
    this.host = host;
    this.node = node;
    this.tls = tls;
  }

  /**
   * Starts listening.
   *
   * @param tls with it, every client needs TLS and a password; without, only loopback is allowed
   */
  public static Door start(
      Host host, Sessions node, InetSocketAddress address, @Nullable SslContext tls) {
    return new Door(
        host,
        "http",
        1,
        address,
        tls != null,
        node.backends().pausedReaders(),
        new HttpServer(host, node, tls));
  }

  @Override
  public void prepare(Channel channel) {
    if (tls != null) {
      channel.pipeline().addLast(tls.newHandler(channel.alloc()));
    }
    channel
        .pipeline()
        .addLast(new HttpServerCodec(new HttpDecoderConfig().setMaxChunkSize(128 << 10)));
  }

  @Override
  public void converse(Pipe pipe) {
    RequestGuard guard = new RequestGuard(node, tls != null);
    KnownOutage outage = new KnownOutage(node);
    for (boolean open = true; open; ) {
      pipe.setResting(true);
      HttpRequest request = (HttpRequest) pipe.take(IDLE_MILLIS);
      pipe.setResting(false);
      try (Exchange exchange = new Exchange(pipe, request)) {
        try {
          route(pipe, guard, outage, exchange);
        } catch (WinnowException error) {
          if (error.state().equals(Pipe.CLOSED)) {
            return;
          }
          if (exchange.streaming()) {
            exchange.breakOff(error);
            return;
          }
          fail(exchange, status(error.state().code()), error);
        }
        if (!exchange.wasFollowed()) {
          outage.forget();
        }
        open = exchange.drain();
      } finally {
        ReferenceCountUtil.release(request);
      }
    }
  }

  private void route(Pipe pipe, RequestGuard guard, KnownOutage outage, Exchange exchange) {
    Url url = Url.of(exchange.request());
    guard.checkOrigin(exchange);
    switch (url.route()) {
      case "GET /health" -> text(exchange, TEXT, "up\n");
      case "GET /ready" -> ready(pipe, exchange, true);
      case "GET /ready/reads" -> ready(pipe, exchange, false);
      default -> {
        Login login = guard.login(exchange);
        pipe.admit(login.isAdminIn(node.ledger().state().catalog()));
        exchange.keepAlive();
        routeLoggedIn(pipe, outage, login, url, exchange);
      }
    }
  }

  private void routeLoggedIn(
      Pipe pipe, KnownOutage outage, Login login, Url url, Exchange exchange) {
    Matcher rows = ROWS.matcher(url.route());
    switch (url.route()) {
      case "GET /" -> resource(exchange, "console.html", "text/html");
      case "GET /console.js",
          "GET /console-page.js",
          "GET /console-query.js",
          "GET /console-resends.js" ->
          resource(exchange, url.route().substring("GET /".length()), "text/javascript");
      case "GET /console.css" -> resource(exchange, "console.css", "text/css");
      case "GET /metrics" ->
          text(
              exchange,
              "text/plain; version=0.0.4",
              labelsFor(login).scrape(((PrometheusMeterRegistry) host.meters()).scrape()));
      case "POST /query" ->
          inSession(
              pipe,
              outage,
              exchange,
              login,
              url.route(),
              url.settings(true),
              (session, notices) -> new Asking(session, exchange, node.memory(), notices).run());
      case String _ when rows.matches() ->
          inSession(
              pipe,
              outage,
              exchange,
              login,
              url.route(),
              url.settings(false),
              (session, notices) ->
                  new Upload(session, exchange, node.memory())
                      .run(rows.group(1), url.copyOptions(), url.mappingOptions()));
      default ->
          fail(
              exchange,
              HttpResponseStatus.NOT_FOUND,
              new WinnowException(
                  SqlState.UNDEFINED_OBJECT,
                  "there is no " + url.route(),
                  "Try POST /query, POST /tables/NAME/rows, or GET /, /metrics, /health or /ready."));
    }
  }

  private void inSession(
      Pipe pipe,
      KnownOutage outage,
      Exchange exchange,
      Login login,
      String route,
      Map<String, String> settings,
      BiConsumer<Session, List<Notice>> work) {
    List<Notice> notices = new ArrayList<>();
    try (Session session = node.open(login, settings, notices::add);
        Backend backend = node.backends().add(session, pipe)) {
      // The client's next request must not find this one counted against its role's limit.
      exchange.beforeEnd(backend::close);
      backend.begin(route.getBytes(UTF_8));
      KnownOutage ofSession = session.transaction().outage();
      ofSession.takeOver(outage);
      try {
        backend.serve(() -> session.run(() -> work.accept(session, notices)));
      } finally {
        outage.takeOver(ofSession);
      }
    }
  }

  /** Empty unless a majority answers soon. */
  private Optional<LedgerState> confirmedState() {
    return node.ledger()
        .read()
        .thenApply(Optional::of)
        .completeOnTimeout(Optional.empty(), READY_MILLIS, TimeUnit.MILLISECONDS)
        .exceptionally(refused -> Optional.empty())
        .join();
  }

  /** Metrics are most wanted when there is no majority. They then name nothing. */
  private ShownLabels labelsFor(Login login) {
    Optional<LedgerState> state =
        node.ledger().leader() == Network.NOBODY ? Optional.empty() : confirmedState();
    return state
        .map(now -> ShownLabels.of(login, now, node.host().wallMillis()))
        .orElse(new ShownLabels(Access.NOTHING));
  }

  private void ready(Pipe pipe, Exchange exchange, boolean forWrites) {
    pipe.requireOpenDoor();
    boolean hasMajority = confirmedState().isPresent();
    if (!hasMajority || node.lag().millis() > READY_LAG_MILLIS) {
      throw new WinnowException(
          SqlState.UNAVAILABLE,
          hasMajority ? "the watermark is behind" : "this node cannot reach a majority");
    }
    Restoration.requireNone(node.ledger().state().catalog());
    Optional<String> refusal =
        forWrites
            ? WriteCapacity.refusal(
                node.ledger().state(), id -> !node.host().network().suspects(id))
            : Optional.empty();
    if (refusal.isPresent()) {
      throw new WinnowException(SqlState.UNAVAILABLE, refusal.get());
    }
    text(exchange, TEXT, "ready\n");
  }

  private static void resource(Exchange exchange, String name, String type) {
    try (InputStream in = Objects.requireNonNull(HttpServer.class.getResourceAsStream(name))) {
      exchange.out().put(in.readAllBytes());
    } catch (IOException unreadable) {
      throw new UncheckedIOException(unreadable);
    }
    exchange.finish(HttpResponseStatus.OK, type + "; charset=utf-8");
  }

  private static void text(Exchange exchange, String type, String text) {
    exchange.out().putText(text);
    exchange.finish(HttpResponseStatus.OK, type);
  }

  private static void fail(Exchange exchange, HttpResponseStatus status, WinnowException error) {
    exchange.out().truncate(0);
    Json.error(error, exchange.out());
    exchange.finish(status, Json.TYPE);
  }

  /** 503 is for whatever is worth sending again. */
  private static HttpResponseStatus status(String code) {
    return switch (code) {
      case "28P01", "28000" -> HttpResponseStatus.UNAUTHORIZED;
      case "42501" -> HttpResponseStatus.FORBIDDEN;
      case "42P01" -> HttpResponseStatus.NOT_FOUND;
      case "54000" -> HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE;
      case "57014" -> HttpResponseStatus.GATEWAY_TIMEOUT;
      default ->
          switch (code.substring(0, 2)) {
            case "40", "53", "57" -> HttpResponseStatus.SERVICE_UNAVAILABLE;
            case "58", "XX" -> HttpResponseStatus.INTERNAL_SERVER_ERROR;
            default -> HttpResponseStatus.BAD_REQUEST;
          };
    };
  }
}
