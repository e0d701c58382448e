package winnow.door.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.HttpRequestDecoder;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Scanner;
import java.util.concurrent.locks.LockSupport;
import java.util.zip.GZIPOutputStream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.Logs;
import winnow.base.host.Network;
import winnow.base.net.Credentials;
import winnow.base.net.Secrets;
import winnow.cluster.ledger.Member;
import winnow.cluster.ledger.MemberCommand;
import winnow.door.session.LoneNode;
import winnow.door.session.role.Roles;
import winnow.door.session.socket.Door;

class HttpTest {
  private static final String ROWS = "/tables/t/rows";
  private static final String TYPE = "Content-Type";
  private static final String JSON_LINES = "application/x-ndjson";

  @TempDir Path folder;
  private LoneNode node;
  private Door door;
  private HttpClient client = HttpClient.newHttpClient();
  private String scheme = "http";

  @BeforeEach
  void start() throws Exception {
    node = new LoneNode(folder, Map.of(), null);
    door = HttpServer.start(node.host(), node.sessions, LoneNode.anyLoopbackPort(), null);
    assertThat(post("/query", "CREATE TABLE t (k int PRIMARY KEY, n numeric(20,2), s text)"))
        .isEqualTo("200 {\"tag\":\"CREATE TABLE\",\"notices\":[]}");
  }

  @AfterEach
  void stop() {
    client.close();
    door.close();
    node.close();
  }

  /** A real ledger takes 4 s to refuse each read. */
  @Test
  void pipelinedRequestsWaitOnlyOnceForAMajority() throws Exception {
    node.cutOff = true;
    node.leader = Network.NOBODY;
    node.reads.set(0);
    node.beforeRead = () -> LockSupport.parkNanos(300_000_000);
    String head = "POST %s HTTP/1.1\r\nHost: localhost\r\nContent-Type: %s\r\n";
    String query = head.formatted("/query", "text/plain") + "Content-Length: 7\r\n\r\nTABLE t";
    String upload = head.formatted(ROWS, JSON_LINES) + "Content-Length: 7\r\n\r\n{\"k\":5}";

    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), door.port());
        Scanner answers = new Scanner(socket.getInputStream(), UTF_8)) {
      int batches = 0;
      for (List<String> batch :
          List.of(List.of(query, upload, query, upload), List.of(upload), List.of(query))) {
        socket.getOutputStream().write(String.join("", batch).getBytes(UTF_8));
        for (String _ : batch) {
          assertThat(answers.findWithinHorizon("HTTP/1.1 \\d{3}", 0)).endsWith("503");
        }
        assertThat(node.reads).hasValue(++batches);
      }
    }
    assertThat(node.rows()).isEmpty();
  }

  @Test
  void refusesKeysThatDifferentIdsCouldHaveBecome() throws Exception {
    post("/query", "CREATE TABLE ids (id text PRIMARY KEY, n int)");
    String ids = "/tables/ids/rows";
    String id = "1.2345678901234568e+18";
    assertThat(post(ids, "{\"id\":" + id + "}", TYPE, JSON_LINES)).contains("floating-point");
    assertThat(post(ids, "{\"id\":\"" + id + "\"}", TYPE, JSON_LINES)).startsWith("200");
    for (String end : List.of("", "\n")) {
      assertThat(post(ids, "n,id\n1,a\n2," + id + end, TYPE, "text/csv"))
          .contains("floating-point", "line 3");
      assertThat(post(ids, "n,id\n1,a\n2,\"" + id + '"' + end, TYPE, "text/csv")).startsWith("200");
    }
    assertThat(post(ROWS, "k\n007\n", TYPE, "text/csv")).contains("leading zeros");
    assertThat(post(ROWS + "?keys_are_numbers=true", "k\n007\n", TYPE, "text/csv"))
        .startsWith("200");
  }

  @Test
  void refusesAPointBetweenSemicolonsThatCouldSeparateThousands() throws Exception {
    String url = ROWS + "?delimiter=%3B";
    String doubtful = "k;n\n1;250.000\n" + "2;7\n3;\n".repeat(20_000);
    assertThat(post(url, doubtful, TYPE, "text/csv")).contains("thousands separator", "line 2");
    assertThat(post(url + "&decimal_mark=,", "k;n\n", TYPE, "text/csv")).startsWith("400");
    assertThat(node.rows()).isEmpty();

    assertThat(post(url + "&decimal_mark=.", doubtful, TYPE, "text/csv")).startsWith("200");
    assertThat(post(url, doubtful + "4;1.5", TYPE, "text/csv")).startsWith("200");
    assertThat(post(ROWS, "k,n\n1,250.000\n", TYPE, "text/csv")).contains("thousands separator");
  }

  @Test
  void refusesTheHeaderOfAJoinedFile() throws Exception {
    post("/query", "CREATE TABLE deals (id text PRIMARY KEY, buyer text, seller text)");
    String first = "id,buyer,seller\nT1,ann,bob\n";
    for (String second : List.of("id,buyer,seller", "id,seller,buyer", "seller,buyer,id\r")) {
      assertThat(post("/tables/deals/rows", first + second + "\nT2,bob,ann\n", TYPE, "text/csv"))
          .contains("header of another file", "line 3");
    }
    assertThat(node.rows()).isEmpty();
    assertThat(post("/tables/deals/rows?header=false", "id,buyer,seller\n", TYPE, "text/csv"))
        .startsWith("200");
  }

  @Test
  void noOptionHidesAHeaderThatDisagrees() throws Exception {
    post("/query", "CREATE TABLE deals (id text PRIMARY KEY, buyer text)");
    String url = "/tables/deals/rows?";
    for (String option :
        List.of("header=true", "header=match", "quoting=backslash", "quoting=postgres")) {
      assertThat(post(url + option, "id,buyer\nT1,ann\nbuyer,id\nann,T2\n", TYPE, "text/csv"))
          .contains("header of another file", "line 3");
    }
    assertThat(post(url + "header=true", "Buyer,ref\nann,T1\n", TYPE, "text/csv"))
        .startsWith("400")
        .contains("by position", "line 1");
    assertThat(node.rows()).isEmpty();
    assertThat(post(url + "header=true", "Ref,Buyer\nT1,ann\n", TYPE, "text/csv"))
        .startsWith("200");
  }

  @Test
  void aBodyThatLostItsLineEndsIsNotTakenForAHeader() throws Exception {
    post("/query", "CREATE TABLE deals (id text PRIMARY KEY, buyer text)");
    String url = "/tables/deals/rows?header=true";
    for (String body : List.of("id,buyerT1,annT2,bob", "Ref,PartyT1,ann", "T1,ann", "idT1T2")) {
      assertThat(post(url, body, TYPE, "text/csv")).startsWith("400").contains("--data-binary");
    }
    for (String empty : List.of("", "id,Buyer", "Ref,Party\n", "Ref,Party\r\n", "Ref,Party\r")) {
      assertThat(post(url, empty, TYPE, "text/csv")).startsWith("200");
    }
    assertThat(node.rows()).isEmpty();
  }

  @Test
  void aPlusIsNotTrimmedFromAValueOfWhere() throws Exception {
    post("/query", "CREATE TABLE u (grade text PRIMARY KEY)");
    String url = "/tables/u/rows?where=";
    String rows = "{\"grade\":\"A\"} {\"grade\":\"A+\"} {\"grade\":\"B C\"}";
    for (String where : List.of("grade=A+", "grade=A+,grade=B", "grade=+A", "grade=A++&round=on")) {
      assertThat(post(url + where, rows, TYPE, JSON_LINES)).startsWith("400").contains("%2B");
    }
    assertThat(node.rows()).isEmpty();
    for (String where :
        List.of("grade=A%2B", "grade+%3D+A%2B%2C+grade+%3D+%22x+%2C%22", "grade=B+C")) {
      assertThat(post(url + where, rows, TYPE, JSON_LINES)).contains("\"rows\":1,");
    }
    assertThat(node.rows()).containsExactly("A+", "A+", "B C");
  }

  @Test
  void aUrlIsUtf8WithOrWithoutEscapes() throws Exception {
    post("/query", "CREATE TABLE u (city text PRIMARY KEY)");
    String url = "/tables/u/rows?where=city=";
    String row = "{\"city\":\"Zürich\"}";
    assertThat(post(url + "Z%FCrich", row, TYPE, JSON_LINES)).startsWith("400").contains("UTF-8");
    for (String city : List.of("Z%C3%BCrich", "Zürich")) {
      EmbeddedChannel decoder = new EmbeddedChannel(new HttpRequestDecoder());
      decoder.writeInbound(
          Unpooled.copiedBuffer("POST " + url + city + " HTTP/1.1\r\n\r\n", UTF_8));
      assertThat(Url.of(decoder.readInbound()).mappingOptions())
          .containsEntry("where", "city=Zürich");
    }
  }

  @Test
  void refusesAJoinedHeaderHoweverItIsWritten() throws Exception {
    post("/query", "CREATE TABLE deals (id text PRIMARY KEY, buyer text, seller text, note text)");
    String first = "id,buyer,seller\nT1,ann,bob\n";
    for (String second :
        List.of(
            "\"id\",\"seller\",\"buyer\"",
            "\"id\",\"buyer\",\"seller\"",
            "\"id\",seller,buyer",
            "ID,Seller,Buyer",
            "id, seller, buyer",
            "id,seller,note")) {
      assertThat(post("/tables/deals/rows", first + second + "\nT2,bob,ann\n", TYPE, "text/csv"))
          .as(second)
          .contains("header of another file", "line 3");
    }
    assertThat(node.rows()).isEmpty();
    assertThat(post("/tables/deals/rows", first + "T2,seller,buyer\nid,id,id\n", TYPE, "text/csv"))
        .startsWith("200");
  }

  @Test
  void storesJsonAndCsvByColumnName() throws Exception {
    String lines =
        "{\"n\":123456789012345678.91,\"k\":1}\n{\"K\":\"2\",\"s\":\"é\\\"\",\"n\":null}";
    assertThat(post(ROWS, lines, TYPE, JSON_LINES)).isEqualTo("200 {\"rows\":2}");
    assertThat(post(ROWS, "[{\"k\":3}]", TYPE, "application/json")).startsWith("200");
    assertThat(post(ROWS + "?delimiter=%3B", "s;k\nx;4\n", TYPE, "text/csv")).startsWith("200");
    String insert =
        "{\"sql\":\"INSERT INTO t VALUES ($1, $2)\",\"parameters\":[5, 99999999999999999.99]}";
    assertThat(post("/query", insert, TYPE, "application/json")).contains("INSERT 0 1");
    assertThat(post("/query", "TABLE t"))
        .contains(
            "[[1,\"123456789012345678.91\",null],[2,null,\"é\\\"\"],[3,null,null],[4,null,\"x\"],"
                + "[5,\"99999999999999999.99\",null]]");
  }

  @Test
  void anOffsetThatSqlCountsWestwardIsRefusedInTheUrl() throws Exception {
    post("/query", "CREATE TABLE u (k timestamptz PRIMARY KEY)");
    String rows = "k\n2026-01-01 15:00\n";
    for (String zone : List.of("TimeZone=-05:00", "timezone=%2B05:30", "TimeZone=UTC-5")) {
      assertThat(post("/tables/u/rows?" + zone, rows, TYPE, "text/csv"))
          .startsWith("400")
          .contains("TimeZone takes a name");
      assertThat(post("/query?" + zone, "TABLE u")).startsWith("400");
    }
    assertThat(node.writes).isEmpty();
    for (String zone : List.of("TimeZone=-5", "TimeZone=America/New_York")) {
      assertThat(post("/tables/u/rows?" + zone, rows, TYPE, "text/csv")).startsWith("200");
    }
    assertThat(post("/query", "TABLE u")).contains("2026-01-01 20:00:00+00");
  }

  @Test
  void theByteOrderMarksOfJoinedFilesAreNoPartOfAKey() throws Exception {
    post("/query", "CREATE TABLE u (k text PRIMARY KEY)");
    String joined = "\uFEFFa\n\uFEFFb\nc\n\uFEFF\"d\"\n\"\uFEFFe\"\n\uFEFF";
    assertThat(post("/tables/u/rows?header=false", joined, TYPE, "text/csv")).startsWith("200");
    assertThat(post("/tables/u/rows", "\uFEFFk\nf\n\uFEFFk\ng\n", TYPE, "text/csv"))
        .startsWith("400")
        .contains("line 3", "byte order mark");
    assertThat(node.rows()).containsExactly("a", "b", "c", "d", "\uFEFFe");
  }

  @Test
  void aCsvAnswerQuotesAValueThatBeginsWithAByteOrderMark() throws Exception {
    post("/query", "CREATE TABLE u (k text PRIMARY KEY, v text)");
    post("/tables/u/rows", "k,v\n\"\uFEFFa\",b\n", TYPE, "text/csv");
    assertThat(post("/query", "TABLE u", "Accept", "text/csv")).endsWith("k,v\n\"\uFEFFa\",b");
  }

  @Test
  void aParameterMustBeWellFormedUtf8() throws Exception {
    // The two bytes are an overlong form of A.
    String insert =
        "{\"sql\":\"INSERT INTO t VALUES (1, 1, $1)\",\"parameters\":[\"\u00c1\u0081\"]}";
    assertThat(post("/query", insert.getBytes(ISO_8859_1), TYPE, "application/json"))
        .startsWith("400")
        .contains("22021");
    assertThat(node.writes).isEmpty();
  }

  @Test
  void streamsLargeBodiesBothWays() throws Exception {
    StringBuilder csv = new StringBuilder("k,n,s\n");
    for (int k = 0; k < 100_000; k++) {
      csv.append(k).append(",1.50,text\n");
    }
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    try (OutputStream out = new GZIPOutputStream(packed)) {
      out.write(csv.toString().getBytes(UTF_8));
    }
    byte[] cut = Arrays.copyOf(packed.toByteArray(), packed.size() - 100);
    assertThat(post(ROWS, cut, TYPE, "text/csv", "Content-Encoding", "gzip")).startsWith("400");
    assertThat(post(ROWS, packed.toByteArray(), TYPE, "text/csv", "Content-Encoding", "gzip"))
        .isEqualTo("200 {\"rows\":100000}");
    assertThat(post("/query", "TABLE t", "Accept", "text/csv"))
        .isEqualTo("200 " + csv.toString().strip());
  }

  @Test
  void rowsTakeAMapAndAreRoundedOnlyIfAsked() throws Exception {
    post("/query", "CREATE TABLE m (k bigint PRIMARY KEY, amount numeric(18,2))");
    String url = "/tables/m/rows?map=k=a.id&map=amount=a.sum&where=op=c";
    String json = "{\"op\":\"c\",\"a\":{\"id\":1,\"sum\":1.005}} {\"op\":\"d\"}";
    assertThat(post(url, json, TYPE, JSON_LINES)).startsWith("400").contains("would lose");
    assertThat(post(url + "&round=true", json, TYPE, JSON_LINES))
        .isEqualTo("200 {\"rows\":1,\"left_out\":1}");
    assertThat(post(url.replace("a.sum", "a.sun"), json, TYPE, JSON_LINES))
        .startsWith("400")
        .contains("no field a.sun");
    assertThat(post(url.replace("a.sum", "a.fee?"), json, TYPE, JSON_LINES)).startsWith("200");
    assertThat(post(url.replace("=op=", "=po="), json, TYPE, JSON_LINES))
        .startsWith("400")
        .contains("no field po");
    String csv = "k,amount\n2,1.005\n";
    assertThat(post("/tables/m/rows", csv, TYPE, "text/csv"))
        .startsWith("400")
        .contains("line 2, column amount");
    assertThat(post("/tables/m/rows?round=true", csv, TYPE, "text/csv")).startsWith("200");
    assertThat(post("/tables/m/rows?map=k=$key", "{}", TYPE, JSON_LINES))
        .contains("only a Kafka message");
  }

  @Test
  void aBadOrCutOffBodyStoresNothing() throws Exception {
    assertThat(post(ROWS, "{\"k\":1}\n{\"k\":\"x\"}", TYPE, JSON_LINES))
        .startsWith("400")
        .contains("22P02", "line 2, column k");
    for (String bad :
        List.of(
            "{\"k\":1,\"z\":2}",
            "{\"k\":1,\"k\":2}",
            "{\"k\":[1]}",
            "{\"k\":1",
            "[{\"k\":1}",
            "{}",
            "7",
            "{\"k\":1,\"s\":\"\\ud800\"}")) {
      assertThat(post(ROWS, bad, TYPE, JSON_LINES)).as(bad).startsWith("400");
    }
    assertThat(post("/tables/none/rows", "k\n1\n", TYPE, "text/csv")).startsWith("404");
    assertThat(post("/query", "BEGIN")).startsWith("400");
    String head = "POST " + ROWS + " HTTP/1.1\r\nHost: localhost\r\nContent-Type: text/csv\r\n";
    assertThat(raw(head + "Content-Length: 99\r\n\r\nk\n1\n")).doesNotContain("200 OK");
    assertThat(raw(head + "Transfer-Encoding: chunked\r\n\r\n4\r\nk\n1\n\r\n"))
        .doesNotContain("200 OK");
    assertThat(node.writes).isEmpty();
    node.writesAllowed = 0;
    assertThat(post(ROWS, "k\n1\n", TYPE, "text/csv")).startsWith("503");
  }

  @Test
  void otherSitesPagesCannotUseAPasswordlessNode() throws Exception {
    assertThat(post("/query", "DROP TABLE t", "Origin", "http://site.invalid")).startsWith("403");
    assertThat(post("/query", "DROP TABLE t", "Origin", "null")).startsWith("403");
    assertThat(post("/query", "DROP TABLE t", "Sec-Fetch-Site", "same-site")).startsWith("403");
    assertThat(raw("GET /metrics HTTP/1.1\r\nHost: localhost.site.invalid\r\n\r\n"))
        .contains("403");
    assertThat(node.state().catalog().tables()).containsKey("t");
  }

  @Test
  void withTlsEverythingButTheProbesNeedsARole() throws Exception {
    post("/query", "CREATE ROLE r PASSWORD 'pass:word' IN ROLE reader");
    Roles.ensureAdmin(node, "never set, as there is a role");
    useTls();
    String basic = "Basic " + Base64.getEncoder().encodeToString("r:pass:word".getBytes(UTF_8));
    assertThat(get("/health")).isEqualTo("200 up");
    assertThat(get("/ready/reads")).isEqualTo("200 ready");
    node.propose(new MemberCommand.Found(1, 1, 0, 1, new Member.Place("a", "a", "a", ""))).join();
    assertThat(get("/ready")).isEqualTo("200 ready");
    assertThat(get("/metrics")).startsWith("401");
    assertThat(get("/metrics", "Authorization", basic)).contains("winnow_client_statements_total");
    assertThat(post("/query", "TABLE t", "Authorization", basic)).startsWith("200");
    assertThat(post("/query", "TABLE t")).startsWith("401");
    assertThat(post("/query", "TABLE t", "Authorization", "Basic cjp4")).startsWith("401");
    assertThat(post(ROWS, "k\n1\n", TYPE, "text/csv", "Authorization", basic)).startsWith("403");
    assertThat(node.state().catalog().roles().all())
        .map(role -> role.name() + role.rights())
        .containsExactly("r[READER]");
  }

  @Test
  void aWrongPasswordIsLoggedButNotARequestWithoutOne() throws Exception {
    useTls();
    assertThat(Logs.during(() -> get("/metrics"))).noneMatch(line -> line.contains("A login"));
    assertThat(Logs.during(() -> get("/metrics", "Authorization", "Basic cjp4")))
        .anyMatch(line -> line.matches(".* over HTTP from /127.0.0.1:\\d+ failed for user \"r\""));
  }

  private void useTls() throws Exception {
    Secrets secrets = new Secrets(folder.resolve("secrets"));
    secrets.create();
    Credentials credentials = secrets.issue(List.of("127.0.0.1"));
    KeyStore trusted = KeyStore.getInstance("PKCS12");
    trusted.load(null, null);
    trusted.setCertificateEntry("authority", credentials.inUse().authority());
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(trusted);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(null, trust.getTrustManagers(), null);
    client.close();
    door.close();
    client = HttpClient.newBuilder().sslContext(context).build();
    door =
        HttpServer.start(
            node.host(),
            node.sessions,
            LoneNode.anyLoopbackPort(),
            credentials.forAcceptingClients());
    scheme = "https";
  }

  private String get(String path, String... headers) throws Exception {
    return send(HttpRequest.newBuilder(), path, headers);
  }

  private String post(String path, String body, String... headers) throws Exception {
    return post(path, body.getBytes(UTF_8), headers);
  }

  private String post(String path, byte[] body, String... headers) throws Exception {
    return send(
        HttpRequest.newBuilder().POST(HttpRequest.BodyPublishers.ofByteArray(body)), path, headers);
  }

  private String send(HttpRequest.Builder request, String path, String... headers)
      throws Exception {
    request.uri(URI.create(scheme + "://127.0.0.1:" + door.port() + path));
    if (headers.length > 0) {
      request.headers(headers);
    }
    HttpResponse<String> response =
        client.send(request.build(), HttpResponse.BodyHandlers.ofString());
    return response.statusCode() + " " + response.body().strip();
  }

  /** Sends a request, hanging up after a POST, and returns all that comes back. */
  private String raw(String request) throws IOException {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), door.port())) {
      socket.getOutputStream().write(request.getBytes(UTF_8));
      if (request.startsWith("POST")) {
        socket.shutdownOutput();
      }
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }
}
