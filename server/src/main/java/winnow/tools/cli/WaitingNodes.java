package winnow.tools.cli;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.security.GeneralSecurityException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import winnow.base.net.Addresses;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.node.NodeConfig;

/** Asks nodes whose SQL port is closed for the reason, which they tell anybody at /health. */
final class WaitingNodes {
  private static final String UNABLE_TO_CONNECT = "08001";
  private static final int PATIENCE_MILLIS = 2000;
  private static final int MAX_BYTES = 8192;
  private static final Pattern WAITING = Pattern.compile("up\n(\\p{Print}+)\n");

  private WaitingNodes() {}

  /** As {@link Endpoint#connect()}, but the failure has the reasons of the nodes that run. */
  static Connection connectOrExplain(Endpoint endpoint) throws SQLException {
    try {
      return endpoint.connect();
    } catch (SQLException failure) {
      List<String> reasons =
          UNABLE_TO_CONNECT.equals(failure.getSQLState())
              ? endpoint.hosts().parallelStream().flatMap(WaitingNodes::explain).toList()
              : List.of();
      if (reasons.isEmpty()) {
        throw failure;
      }
      throw new WinnowException(
          SqlState.UNAVAILABLE,
          String.join("\n", reasons),
          "A node's log says what to do.",
          failure);
    }
  }

  private static Stream<String> explain(String sql) {
    String http =
        Addresses.of(Addresses.host(sql), Addresses.port(sql) + NodeConfig.HTTP_PORT_OFFSET);
    return Stream.of("https", "http")
        .map(scheme -> WAITING.matcher(get(scheme + "://" + http + "/health")))
        .filter(Matcher::matches)
        .limit(1)
        .map(answer -> sql + " runs, but does not serve yet. " + answer.group(1));
  }

  /** Empty if nobody answers. It sends nothing secret, and has no authority to check a node by. */
  private static String get(String url) {
    try {
      var connection = (HttpURLConnection) URI.create(url).toURL().openConnection();
      if (connection instanceof HttpsURLConnection secure) {
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(null, InsecureTrustManagerFactory.INSTANCE.getTrustManagers(), null);
        secure.setSSLSocketFactory(context.getSocketFactory());
      }
      connection.setInstanceFollowRedirects(false);
      connection.setConnectTimeout(PATIENCE_MILLIS);
      connection.setReadTimeout(PATIENCE_MILLIS);
      try (InputStream body = connection.getInputStream()) {
        return new String(body.readNBytes(MAX_BYTES), US_ASCII);
      }
    } catch (IOException | GeneralSecurityException | IllegalArgumentException _) {
      return "";
    }
  }
}
