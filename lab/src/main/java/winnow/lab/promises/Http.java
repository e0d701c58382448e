package winnow.lab.promises;

import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import winnow.lab.cluster.Sql;

/** Posts to a node's HTTP port, and reports failures as the SQL driver does. */
final class Http {
  private static final Pattern ERROR_CODE = Pattern.compile("\"code\":\"(\\w+)\"");

  private Http() {}

  /** Posts to the node that {@code connection} leads to, and returns the answer's body. */
  static String post(Connection connection, String path, Map<String, String> headers, byte[] body)
      throws SQLException {
    List<String> address = Sql.rows(connection, "SELECT http FROM sys.nodes WHERE self");
    if (address.isEmpty()) {
      throw new SQLException("this node is no longer a member", "08001");
    }
    try {
      URI uri = URI.create("http://" + address.getFirst() + path);
      HttpURLConnection request = (HttpURLConnection) uri.toURL().openConnection(Proxy.NO_PROXY);
      headers.forEach(request::setRequestProperty);
      request.setConnectTimeout(Clients.TIMEOUT_SECONDS * 1000);
      request.setReadTimeout(Clients.TIMEOUT_SECONDS * 1000);
      request.setDoOutput(true);
      // Streaming also stops the JDK from silently posting a second time.
      request.setFixedLengthStreamingMode(body.length);
      request.getOutputStream().write(body);
      boolean done = request.getResponseCode() == HttpURLConnection.HTTP_OK;
      try (InputStream answer = done ? request.getInputStream() : request.getErrorStream()) {
        byte[] bytes = answer.readAllBytes();
        // The JDK takes a body that ends before its stated length for a whole one.
        if (bytes.length < request.getContentLengthLong()) {
          throw new IOException("the answer was cut short");
        }
        String text = new String(bytes, StandardCharsets.UTF_8);
        if (!done) {
          Matcher code = ERROR_CODE.matcher(text);
          throw new SQLException(text, code.find() ? code.group(1) : "none");
        }
        return text;
      }
    } catch (IOException failure) {
      throw new SQLException("HTTP failed", "08006", failure);
    }
  }
}
