package winnow.lab.cluster;

import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.Properties;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Where a cluster takes SQL.
 *
 * @param hosts HOST:PORT of each node
 * @param options the URL's query string, handed to the driver; may be empty
 */
public record Endpoints(
    List<String> hosts, String user, String password, String database, String options) {
  public static final int DRIVERS_PORT = 5432;
  private static final Pattern URL =
      Pattern.compile("postgres(?:ql)?://(?:([^:@/]+)(?::([^@]*))?@)?([^/?]+)/?([^?]*)\\??(.*)");
  private static final int CONNECT_TIMEOUT_SECONDS = 5;
  private static final int DEFAULT_ANSWER_TIMEOUT_SECONDS = 120;

  /** Reads {@code postgresql://user:password@host:port,host:port/database}. */
  public static Endpoints parse(String url) {
    Matcher parts = URL.matcher(url);
    if (!parts.matches()) {
      throw new IllegalArgumentException("not a postgresql:// URL: " + url);
    }
    String password =
        parts.group(2) == null
            ? System.getenv().getOrDefault("PGPASSWORD", "")
            : URLDecoder.decode(parts.group(2).replace("+", "%2B"), StandardCharsets.UTF_8);
    return new Endpoints(
        List.of(parts.group(3).split(",")),
        parts.group(1) == null ? "winnow" : parts.group(1),
        password,
        parts.group(4).isEmpty() ? "winnow" : parts.group(4),
        parts.group(5));
  }

  public static Endpoints onLoopback(int firstPort, int nodes) {
    List<String> hosts =
        IntStream.range(0, nodes).mapToObj(i -> "127.0.0.1:" + (firstPort + i)).toList();
    return new Endpoints(hosts, "winnow", "", "winnow", "");
  }

  Endpoints withOption(String option) {
    return new Endpoints(
        hosts, user, password, database, options.isEmpty() ? option : options + "&" + option);
  }

  public int size() {
    return hosts.size();
  }

  public String url() {
    return "postgresql://" + user + "@" + String.join(",", hosts) + "/" + database;
  }

  public String jdbcUrl(int node) {
    String host = hosts.get(Math.floorMod(node, size()));
    return "jdbc:postgresql://" + host + "/" + database + (options.isEmpty() ? "" : "?" + options);
  }

  public Connection connect(int node) throws SQLException {
    return connect(node, DEFAULT_ANSWER_TIMEOUT_SECONDS);
  }

  /** Connects to one node, counted round the list. */
  public Connection connect(int node, int answerTimeoutSeconds) throws SQLException {
    Properties properties = new Properties();
    String patience = String.valueOf(Math.min(CONNECT_TIMEOUT_SECONDS, answerTimeoutSeconds));
    properties.setProperty("user", user);
    properties.setProperty("password", password);
    properties.setProperty("requireAuth", "none,scram-sha-256");
    properties.setProperty("connectTimeout", patience);
    properties.setProperty("socketTimeout", String.valueOf(answerTimeoutSeconds));
    return DriverManager.getConnection(jdbcUrl(node), properties);
  }
}
