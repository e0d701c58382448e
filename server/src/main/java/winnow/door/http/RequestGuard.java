package winnow.door.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import java.util.Base64;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.door.session.Sessions;
import winnow.door.session.role.FailedLogins;
import winnow.door.session.role.Login;
import winnow.door.session.role.Roles;
import winnow.door.session.role.Verifier;

/** Decides, for one connection, who is asking, and that no other site's page makes them ask. */
final class RequestGuard {

  private static final Pattern LOOPBACK =
      Pattern.compile("(localhost|127(\\.\\d{1,3}){3}|\\[::1])(:\\d+)?");
  private static final Pattern BASIC = Pattern.compile("(?i)basic [a-z0-9+/]+={0,2}");

  private final Sessions node;
  private final boolean secure;
  private @Nullable Proof last;

  /** Checking a password takes milliseconds by design, so a connection does it once. */
  private record Proof(String credentials, Verifier verifier, boolean unconfirmed) {}

  RequestGuard(Sessions node, boolean secure) {
    this.node = node;
    this.secure = secure;
  }

  /**
   * A browser sends a page's requests to any address, with any password it remembers. It also lets
   * a page read the answers if the page's own name is made to resolve to this node.
   */
  void checkOrigin(Exchange exchange) {
    String host = exchange.header(HttpHeaderNames.HOST).toLowerCase(Locale.ROOT);
    if (!secure && !LOOPBACK.matcher(host).matches()) {
      throw refusal("without passwords, the Host header must name a loopback address");
    }
    String origin = exchange.header(HttpHeaderNames.ORIGIN);
    boolean ownOrigin =
        origin.isEmpty() || origin.equalsIgnoreCase((secure ? "https://" : "http://") + host);
    boolean ownSite = Set.of("", "none", "same-origin").contains(exchange.header("sec-fetch-site"));
    if (!ownOrigin || (!ownSite && !exchange.request().method().equals(HttpMethod.GET))) {
      throw refusal("requests from other sites are refused");
    }
  }

  Login login(Exchange exchange) {
    String given = decode(exchange.header(HttpHeaderNames.AUTHORIZATION));
    int colon = given.indexOf(':');
    String user = colon <= 0 ? Roles.FIRST_ADMIN : given.substring(0, colon);
    boolean known =
        last != null && last.credentials().equals(given) && node.isCurrent(user, last.verifier());
    if (secure && !known) {
      Login login = node.challenge(user);
      Verifier verifier = Objects.requireNonNull(login.proof());
      if (colon < 0 || !verifier.accepts(given.substring(colon + 1))) {
        // A browser asks without a password first.
        if (!given.isEmpty()) {
          FailedLogins.log("HTTP", colon < 0 ? "" : user, exchange.client());
        }
        var wrong =
            new WinnowException(SqlState.BAD_PASSWORD, "a role's name and password are needed");
        throw colon < 0 ? wrong : login.refusal(wrong);
      }
      last = new Proof(given, verifier, login.unconfirmed());
    }
    return secure
        ? new Login(user, Objects.requireNonNull(last).verifier(), last.unconfirmed())
        : new Login(user, null);
  }

  private static String decode(String header) {
    try {
      return BASIC.matcher(header).matches()
          ? new String(Base64.getDecoder().decode(header.substring("basic ".length())), UTF_8)
          : "";
    } catch (IllegalArgumentException malformed) {
      return "";
    }
  }

  private static WinnowException refusal(String message) {
    return new WinnowException(SqlState.INSUFFICIENT_PRIVILEGE, message);
  }
}
