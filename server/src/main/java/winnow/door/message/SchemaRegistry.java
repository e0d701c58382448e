package winnow.door.message;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.net.UrlEscapers;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;

/**
 * A registry that speaks Confluent's protocol. Only its word that a schema does not exist is a
 * message's fault. Any other failure is {@link SqlState#UNAVAILABLE}, for the caller to wait out.
 */
public final class SchemaRegistry {
  /** Of a schema with all that it refers to. */
  public static final int MAX_SCHEMA_CHARACTERS = 500_000;

  private static final int MAX_REFERENCES = 100;
  private static final int MAX_ANSWER_BYTES = 4 << 20;
  private static final int PATIENCE_SECONDS = 10;

  /** No such subject, version or schema. */
  private static final Set<Integer> NOT_FOUND = Set.of(40401, 40402, 40403);

  private static final Set<String> RULES_OF_FIELDS = Set.of("ENCRYPT", "CEL_FIELD");

  /**
   * A schema.
   *
   * @param type AVRO, PROTOBUF or JSON
   * @param texts by name, each after those that it refers to. The schema's own is the last.
   * @param transforms the rules that a consumer must run to get a message's real values
   */
  record Registered(String type, Map<String, String> texts, List<String> transforms) {
    int characters() {
      return texts.values().stream().mapToInt(String::length).sum();
    }
  }

  private final String url;
  private final String username;
  private final String password;
  private final @Nullable SSLContext tls;

  /** The other arguments are empty if there is no login, or the JDK's authorities are trusted. */
  public SchemaRegistry(String url, String username, String password, String authority) {
    this.url = url.replaceFirst("/+$", "");
    this.username = username;
    this.password = password;
    URI address = parse(url);
    boolean secure = address.getScheme().equals("https");
    Mapping.require(
        secure
            || username.isEmpty()
            || address.getHost().matches("localhost|127\\.0\\.0\\.1|\\[::1]"),
        "a registry's password needs https");
    Mapping.require(secure || authority.isEmpty(), "registry_ca_certificate needs https");
    tls = authority.isEmpty() ? null : trusting(authority);
  }

  private static URI parse(String url) {
    String form =
        "registry is one URL such as https://HOST:PORT. A login goes in registry_username and registry_password";
    try {
      URI address = new URI(url);
      Mapping.require(url.matches("https?://[^@?#,]+") && address.getHost() != null, form);
      return address;
    } catch (URISyntaxException malformed) {
      throw Mapping.invalid(form);
    }
  }

  private static SSLContext trusting(String pem) {
    try {
      KeyStore authorities = KeyStore.getInstance(KeyStore.getDefaultType());
      authorities.load(null, null);
      for (Certificate each :
          CertificateFactory.getInstance("X.509")
              .generateCertificates(new ByteArrayInputStream(pem.getBytes(UTF_8)))) {
        authorities.setCertificateEntry("authority " + authorities.size(), each);
      }
      TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
      trust.init(authorities);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, trust.getTrustManagers(), null);
      return context;
    } catch (GeneralSecurityException | IOException malformed) {
      throw Mapping.invalid("registry_ca_certificate is no certificate: " + malformed.getMessage());
    }
  }

  /** Unless {@code withTexts}, it may lack them, and asks for others only if a rule needs them. */
  Registered schema(int id, boolean withTexts) {
    JsonNode answer = get("/schemas/ids/" + id, "schema " + id);
    List<JsonNode> rules = transforms(answer.path("ruleSet"));
    Registered schema =
        new Registered(
            answer.path("schemaType").asText("AVRO"), new LinkedHashMap<>(), new ArrayList<>());
    Set<String> unusedTags = new HashSet<>();
    rules.forEach(rule -> unusedTags.addAll(fieldTags(rule)));
    if (withTexts || !unusedTags.isEmpty()) {
      collect("schema " + id, answer, new HashSet<>(), unusedTags, schema);
    }
    for (JsonNode rule : rules) {
      List<String> tags = fieldTags(rule);
      if (tags.isEmpty() || !unusedTags.containsAll(tags)) {
        schema.transforms.add(rule.path("name").asText() + " (" + rule.path("type").asText() + ")");
      }
    }
    return schema;
  }

  /**
   * Leaves out only the rules that are known to leave a reader nothing to do. Migrations are among
   * them, since a message is read by its writer's schema.
   */
  private static List<JsonNode> transforms(JsonNode ruleSet) {
    List<JsonNode> rules = new ArrayList<>();
    for (Map.Entry<String, JsonNode> phase : ruleSet.properties()) {
      for (JsonNode rule : phase.getValue()) {
        boolean harmless =
            ruleSet.path("enableAt").asText().equals("NONE")
                || phase.getKey().equals("migrationRules")
                || rule.path("disabled").asBoolean()
                || rule.path("kind").asText().equals("CONDITION")
                || (rule.path("mode").asText().equals("WRITE")
                    && rule.path("type").asText().startsWith("CEL"));
        if (!harmless) {
          rules.add(rule);
        }
      }
    }
    return rules;
  }

  /**
   * The tags of the only fields that a rule changes. None if it may change any, or if a schema
   * could spell one of them with escapes.
   */
  private static List<String> fieldTags(JsonNode rule) {
    List<String> tags = rule.path("tags").valueStream().map(JsonNode::asText).toList();
    return RULES_OF_FIELDS.contains(rule.path("type").asText())
            && tags.stream().allMatch(tag -> tag.matches("[\\w.:-]+"))
        ? tags
        : List.of();
  }

  /** Takes from {@code unusedTags} those that a schema or its metadata has anywhere. */
  private void collect(
      String name, JsonNode answer, Set<String> asked, Set<String> unusedTags, Registered into) {
    for (JsonNode reference : answer.path("references")) {
      String subject = reference.path("subject").asText();
      int version = reference.path("version").asInt();
      String path =
          "/subjects/%s/versions/%s?deleted=true"
              .formatted(UrlEscapers.urlPathSegmentEscaper().escape(subject), version);
      if (asked.add(path)) {
        Mapping.require(
            asked.size() <= MAX_REFERENCES,
            "the schema refers to over " + MAX_REFERENCES + " others");
        collect(
            reference.path("name").asText(),
            get(path, "version " + version + " of " + subject),
            asked,
            unusedTags,
            into);
      }
    }
    for (Map.Entry<String, JsonNode> part : answer.properties()) {
      if (!part.getKey().equals("ruleSet")) {
        unusedTags.removeIf(tag -> part.getValue().toString().contains(tag));
      }
    }
    into.texts.put(name, answer.path("schema").asText());
    Mapping.require(
        into.characters() <= MAX_SCHEMA_CHARACTERS,
        "the schema has over " + MAX_SCHEMA_CHARACTERS + " characters");
  }

  /** The id of an Avro schema, which becomes a version of the subject unless it is one. */
  public int register(String subject, String schema) {
    String what = "an id for the schema of " + subject;
    String body = new ObjectMapper().createObjectNode().put("schema", schema).toString();
    HttpResponse<byte[]> response =
        send(
            request(
                    "/subjects/"
                        + UrlEscapers.urlPathSegmentEscaper().escape(subject)
                        + "/versions")
                .header("Content-Type", "application/vnd.schemaregistry.v1+json")
                .POST(HttpRequest.BodyPublishers.ofString(body)),
            what);
    JsonNode answer = json(response, what);
    if (response.statusCode() != 200 || !answer.path("id").isInt()) {
      throw unavailable(
          what, "status " + response.statusCode() + " " + answer.path("message").asText());
    }
    return answer.path("id").asInt();
  }

  private JsonNode json(HttpResponse<byte[]> response, String what) {
    try {
      return new ObjectMapper().readTree(response.body());
    } catch (IOException notJson) {
      throw unavailable(what, "status " + response.statusCode() + ", without JSON");
    }
  }

  private JsonNode get(String path, String what) {
    HttpResponse<byte[]> response = send(request(path), what);
    JsonNode answer = json(response, what);
    if (response.statusCode() == 200 && answer.path("schema").isTextual()) {
      return answer;
    }
    throw response.statusCode() == 404 && NOT_FOUND.contains(answer.path("error_code").asInt())
        ? new WinnowException(SqlState.UNDEFINED_OBJECT, "the registry has no " + what)
        : unavailable(what, "status " + response.statusCode());
  }

  private HttpRequest.Builder request(String path) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(url + path))
            .header("Accept", "application/vnd.schemaregistry.v1+json, application/json");
    if (!username.isEmpty()) {
      request.header(
          "Authorization",
          "Basic "
              + Base64.getEncoder().encodeToString((username + ":" + password).getBytes(UTF_8)));
    }
    return request;
  }

  private HttpResponse<byte[]> send(HttpRequest.Builder request, String what) {
    HttpClient.Builder settings = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
    HttpClient client = (tls == null ? settings : settings.sslContext(tls)).build();
    try {
      return client
          .sendAsync(
              request.build(),
              HttpResponse.BodyHandlers.limiting(
                  HttpResponse.BodyHandlers.ofByteArray(), MAX_ANSWER_BYTES))
          .orTimeout(PATIENCE_SECONDS, TimeUnit.SECONDS)
          .join();
    } catch (CompletionException failure) {
      throw unavailable(what, String.valueOf(failure.getCause()));
    } finally {
      client.shutdownNow();
    }
  }

  private WinnowException unavailable(String what, String why) {
    return new WinnowException(
        SqlState.UNAVAILABLE, "the registry at " + url + " does not give " + what + ": " + why);
  }
}
