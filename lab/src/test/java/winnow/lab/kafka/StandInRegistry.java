package winnow.lab.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import winnow.base.net.Credentials;

/** The requests of Confluent's protocol that Winnow makes, behind TLS and a password. */
final class StandInRegistry implements AutoCloseable {
  static final String PASSWORD = "mellon-1954";

  private static final int FIRST_POSTED_ID = 1000;

  final String url;
  volatile boolean away;

  private final HttpsServer server;
  private final CopyOnWriteArrayList<String> posted = new CopyOnWriteArrayList<>();
  private final Map<String, Map<String, Object>> answers = new ConcurrentHashMap<>();

  StandInRegistry(Credentials credentials) throws Exception {
    KeyStore store = KeyStore.getInstance("PKCS12");
    store.load(null, null);
    store.setKeyEntry(
        "own",
        credentials.inUse().key(),
        PASSWORD.toCharArray(),
        new Certificate[] {credentials.inUse().certificate()});
    KeyManagerFactory keys = KeyManagerFactory.getInstance("PKIX");
    keys.init(store, PASSWORD.toCharArray());
    SSLContext tls = SSLContext.getInstance("TLS");
    tls.init(keys.getKeyManagers(), null, null);
    server = HttpsServer.create(new InetSocketAddress("127.0.0.1", 0), 0, "/", this::answer);
    server.setHttpsConfigurator(new HttpsConfigurator(tls));
    server.start();
    url = "https://127.0.0.1:" + server.getAddress().getPort();
  }

  /** Each schema is version 1 of a subject that is named for its id. */
  void register(int id, String type, String schema, int... references) {
    Map<String, Object> answer = new HashMap<>(Map.of("schema", schema));
    if (!type.equals("AVRO")) {
      answer.put("schemaType", type);
    }
    if (references.length > 0) {
      answer.put(
          "references",
          IntStream.of(references)
              .mapToObj(
                  other ->
                      Map.<String, Object>of(
                          "name", other + ".proto", "subject", "feed/" + other, "version", 1))
              .toList());
    }
    answers.put("/schemas/ids/" + id, answer);
    answers.put("/subjects/feed%2F" + id + "/versions/1", answer);
  }

  String posted(int id) {
    return posted.get(id - FIRST_POSTED_ID);
  }

  void addRule(int id, String phase, String kind, String mode, String type) {
    Map<String, String> rule = Map.of("name", "r" + id, "kind", kind, "mode", mode, "type", type);
    set(id, "ruleSet", Map.of(phase, List.of(rule)));
  }

  void set(int id, String part, Object value) {
    answers.get("/schemas/ids/" + id).put(part, value);
  }

  private void answer(HttpExchange exchange) throws IOException {
    String login =
        "Basic " + Base64.getEncoder().encodeToString(("winnow:" + PASSWORD).getBytes(UTF_8));
    Map<String, Object> found = answers.get(exchange.getRequestURI().getRawPath());
    if (away) {
      send(
          exchange, 500, Map.of("error_code", 50001, "message", "Error in the backend data store"));
    } else if (!login.equals(exchange.getRequestHeaders().getFirst("Authorization"))) {
      send(exchange, 401, Map.of("error_code", 401, "message", "Unauthorized"));
    } else if (exchange.getRequestMethod().equals("POST")) {
      String schema =
          new ObjectMapper().readTree(exchange.getRequestBody()).path("schema").asText();
      posted.addIfAbsent(schema);
      register(FIRST_POSTED_ID + posted.indexOf(schema), "AVRO", schema);
      send(exchange, 200, Map.of("id", FIRST_POSTED_ID + posted.indexOf(schema)));
    } else if (found == null) {
      send(exchange, 404, Map.of("error_code", 40403, "message", "Schema not found"));
    } else {
      send(exchange, 200, found);
    }
  }

  private static void send(HttpExchange exchange, int status, Map<String, Object> answer)
      throws IOException {
    try (exchange) {
      byte[] body = new ObjectMapper().writeValueAsBytes(answer);
      exchange.getResponseHeaders().set("Content-Type", "application/vnd.schemaregistry.v1+json");
      exchange.sendResponseHeaders(status, body.length);
      exchange.getResponseBody().write(body);
    }
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
