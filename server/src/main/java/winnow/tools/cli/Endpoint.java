package winnow.tools.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLDecoder;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;

/** The cluster that a command talks to, named by a URL as psql takes it. */
public final class Endpoint {
  private static final String DEFAULT_URL = "postgresql://winnow@127.0.0.1:5433/winnow";
  private static final Pattern URL =
      Pattern.compile(
          "postgres(?:ql)?://(?:([^:@/]*)(?::([^@/]*))?@)?([^/?]+)(?:/([^?]*))?(\\?.*)?");

  private static final Pattern LOOPBACK =
      Pattern.compile("(?:localhost|127(?:\\.[0-9]+){3}|\\[::1]):[0-9]+");

  @Option(
      names = "--url",
      paramLabel = "U",
      description =
          "The cluster; several hosts may be listed. PGPASSWORD gives the password. Default: "
              + DEFAULT_URL)
  private String url;

  public Endpoint() {
    this(DEFAULT_URL);
  }

  public Endpoint(String url) {
    this.url = url;
  }

  /** Connects to one of the listed hosts, chosen at random among those that answer. */
  public Connection connect() throws SQLException {
    return connect(parts().group(3));
  }

  List<String> hosts() {
    return withPorts(parts().group(3));
  }

  private static List<String> withPorts(String hosts) {
    return Arrays.stream(hosts.split(","))
        .map(host -> host.matches(".*:[0-9]+") ? host : host + ":5433")
        .toList();
  }

  private Matcher parts() {
    Matcher parts = URL.matcher(url);
    if (!parts.matches()) {
      throw new WinnowException(
          SqlState.INVALID_PARAMETER, "--url should look like " + DEFAULT_URL);
    }
    return parts;
  }

  /** Connects as the URL says, but to one of these hosts. */
  public Connection connect(String hostsAndPorts) throws SQLException {
    Matcher parts = parts();
    Properties properties = new Properties();
    properties.setProperty("user", decode(parts.group(1), "winnow"));
    String password = decode(parts.group(2), System.getenv().getOrDefault("PGPASSWORD", ""));
    if (!password.isEmpty()) {
      properties.setProperty("password", password);
    }
    properties.setProperty("loadBalanceHosts", "true");
    properties.setProperty("connectTimeout", "5");
    properties.setProperty("tcpKeepAlive", "true");
    // A frozen node's machine still accepts connections, so the login needs a limit too.
    properties.setProperty("socketTimeout", "10");
    properties.setProperty("socketFactory", AbortableSockets.class.getName());
    String hosts = String.join(",", withPorts(hostsAndPorts));
    properties.putAll(safeguards(hosts));
    String database = parts.group(4) == null ? "winnow" : parts.group(4);
    String options = parts.group(5) == null ? "" : parts.group(5);
    Connection open =
        DriverManager.getConnection(
            "jdbc:postgresql://" + hosts + "/" + database + options, properties);
    if (!options.matches(".*[?&]socketTimeout=.*")) {
      open.setNetworkTimeout(Runnable::run, 0);
    }
    return open;
  }

  /**
   * The password is never told, only proved. Off loopback, a server must also prove that it knows
   * the password and that the TLS connection ends with it. By default the driver checks nothing,
   * and tells the password to any server that asks.
   */
  static Map<String, String> safeguards(String hosts) {
    return Arrays.stream(hosts.split(",")).allMatch(LOOPBACK.asMatchPredicate())
        ? Map.of("requireAuth", "none,scram-sha-256")
        : Map.of("requireAuth", "scram-sha-256", "sslmode", "require", "channelBinding", "require");
  }

  private static String decode(@Nullable String part, String fallback) {
    return part == null ? fallback : URLDecoder.decode(part.replace("+", "%2B"), UTF_8);
  }
}
