package winnow.door.pgwire;

import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.base.value.ByteSink;
import winnow.door.session.Session;
import winnow.door.session.Sessions;
import winnow.door.session.role.FailedLogins;
import winnow.door.session.role.Login;
import winnow.door.session.role.Roles;
import winnow.door.session.socket.Pipe;

/** The opening of a connection: TLS, the client's name and settings, and its password. */
final class Startup {
  /**
   * As PostgreSQL's. libpq may leave the end of a longer one in OpenSSL, and wait for the socket.
   */
  private static final int TLS_RECORD_BYTES = 8192;

  private static final int PROTOCOL_3 = 3;
  private static final int CANCEL_REQUEST = 80877102;
  private static final int TLS_REQUEST = 80877103;
  private static final int GSS_REQUEST = 80877104;
  private static final Pattern OPTION =
      Pattern.compile("\\s*+(?:-c\\s*+|--)([\\w.-]++)=((?:[^\\s\\\\]++|\\\\.)*+)\\s*+");

  private final Sessions node;
  private final Pipe pipe;
  private final Inbox in;
  private final Outbox out;
  private final @Nullable SslContext tls;
  private @Nullable SslHandler encryption;

  Startup(Sessions node, Pipe pipe, Inbox in, Outbox out, @Nullable SslContext tls) {
    this.node = node;
    this.pipe = pipe;
    this.in = in;
    this.out = out;
    this.tls = tls;
  }

  /** The client's session, or null if it came only to cancel another's statement. */
  @Nullable Session open() {
    Body packet = in.startup();
    int code = packet.int32();
    for (int asked = 0; asked < 2 && (code == TLS_REQUEST || code == GSS_REQUEST); asked++) {
      negotiate(code == TLS_REQUEST && encryption == null ? tls : null);
      packet = in.startup();
      code = packet.int32();
    }
    if (code == CANCEL_REQUEST) {
      node.backends().cancel(packet.int32(), packet.int32());
      return null;
    }
    if (code >>> Short.SIZE != PROTOCOL_3) {
      throw new WinnowException(
          SqlState.NOT_SUPPORTED, "unsupported frontend protocol: the server speaks 3.0");
    }
    Map<String, String> settings = readSettings(packet, (short) code != 0);
    String user = take(settings, "user", Roles.FIRST_ADMIN);
    String database = take(settings, "database", "winnow");
    addOptions(take(settings, "options", ""), settings);
    Login login = tls == null ? new Login(user, null) : authenticate(user);
    // Clients that are given no database ask for the one named after the user.
    if (!Set.of("winnow", "postgres").contains(database) && !database.equals(user)) {
      throw new WinnowException(
          new SqlState("3D000"),
          "database \"" + database + "\" does not exist",
          "The database is called winnow.");
    }
    pipe.admit(login.isAdminIn(node.ledger().state().catalog()));
    out.authentication(0, "");
    return node.open(login, settings, out::notice);
  }

  private void negotiate(@Nullable SslContext granted) {
    Channel channel = pipe.channel();
    if (granted == null) {
      pipe.send(pipe.copy(new byte[] {'N'}, 0, 1));
      return;
    }
    SslHandler handler = granted.newHandler(channel.alloc());
    handler.setWrapDataSize(TLS_RECORD_BYTES);
    encryption = handler;
    // One task, so that no byte arrives between the check and the start of TLS.
    boolean started =
        channel
            .eventLoop()
            .submit(
                () -> {
                  if (in.hasInput()) {
                    return false;
                  }
                  channel.writeAndFlush(pipe.copy(new byte[] {'S'}, 0, 1));
                  channel.pipeline().addFirst(handler);
                  return true;
                })
            .syncUninterruptibly()
            .resultNow();
    if (!started) {
      throw Body.violation("received unencrypted data after SSL request");
    }
  }

  private Map<String, String> readSettings(Body packet, boolean newerVersion) {
    Map<String, String> settings = new HashMap<>();
    List<String> extensions = new ArrayList<>();
    for (String name = packet.string(); !name.isEmpty(); name = packet.string()) {
      String value = packet.string();
      if (name.startsWith("_pq_.")) {
        extensions.add(name);
      } else {
        settings.put(name, value);
      }
    }
    if (newerVersion || !extensions.isEmpty()) {
      ByteSink refusal = out.begin('v');
      refusal.putInt(PROTOCOL_3 << Short.SIZE);
      refusal.putInt(extensions.size());
      extensions.forEach(out::string);
      out.end();
    }
    return settings;
  }

  private static String take(Map<String, String> settings, String name, String fallback) {
    String value = settings.remove(name);
    return value == null || value.isEmpty() ? fallback : value;
  }

  /** Reads settings given as {@code -c name=value}, in which a backslash protects a space. */
  private static void addOptions(String options, Map<String, String> settings) {
    Matcher option = OPTION.matcher(options);
    for (int at = 0; at < options.length() && !options.isBlank(); at = option.end()) {
      if (!option.region(at, options.length()).lookingAt()) {
        throw new WinnowException(
            SqlState.SYNTAX_ERROR, "invalid connection option: " + options.substring(at));
      }
      settings.put(option.group(1).replace('-', '_'), option.group(2).replaceAll("\\\\(.)", "$1"));
    }
  }

  private Login authenticate(String user) {
    if (encryption == null) {
      throw new WinnowException(
          new SqlState("28000"),
          "this node takes only encrypted connections",
          "Connect with sslmode=require or verify-full.");
    }
    X509Certificate certificate =
        (X509Certificate) encryption.engine().getSession().getLocalCertificates()[0];
    Login login = node.challenge(user);
    if (!new Scram(in, out).proves(Objects.requireNonNull(login.proof()), certificate)) {
      FailedLogins.log("SQL", user, pipe.channel().remoteAddress());
      throw login.refusal(Roles.wrongPassword(user));
    }
    return login;
  }
}
