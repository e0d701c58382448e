package winnow.base.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.base.host.Request;
import winnow.lab.cluster.ProcessCluster;

/** Each test begins with a sound folder: a root, an issuer below it, and a node's certificate. */
class GivenCertificatesTest {
  record Knock() implements Request<Boolean> {}

  private static final String RENEW =
      "renew() { leaf node issuer db1.example.com \"$@\"; cat issuer.crt >>node.crt; }\n";

  @TempDir Path folder;
  private Secrets secrets;

  @BeforeEach
  void makeCertificates() throws Exception {
    secrets = new Secrets(folder);
    secrets.createFor(List.of("db*.example.com"));
    run("authority root; cp root.crt ca.crt; authority issuer -CA root.crt -CAkey root.key; renew");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "openssl genrsa -out node.key 2048; renew",
        "openssl genrsa -traditional -out node.key 3072; renew -sha512",
        "openssl ecparam -genkey -name secp384r1 -out node.key; renew",
        "renew -addext extendedKeyUsage=serverAuth,clientAuth -addext keyUsage=digitalSignature",
        "openssl req -new -key node.key -subj /CN=db5.example.com | openssl x509 -req -CA root.crt -CAkey root.key >node.crt",
        "cat root.crt issuer.crt node.crt >x; mv x node.crt",
        "cat node.key node.crt >both; rm node.*; ln -s both node.key; ln -s both node.crt",
        "leaf node issuer DB2.example.com; cat issuer.crt >>ca.crt",
        "sign node -subj /O=Firm/CN=db3.example.com -CA root.crt -CAkey root.key",
        "sign node -subj /CN=db4.example.com; cp node.crt ca.crt",
        "openssl pkcs12 -export -in node.crt -inkey node.key -passout pass:a -out x; openssl pkcs12 -in x -passin pass:a -nodes | tee node.crt >node.key",
        "openssl x509 -in root.crt -text >ca.crt; openssl pkey -in node.key -text >x; mv x node.key",
        "openssl x509 -in root.crt -addtrust serverAuth >ca.crt",
        "openssl x509 -in root.crt -outform DER >ca.crt",
        "openssl crl2pkcs7 -nocrl -certfile node.crt >x; mv x node.crt",
        "sed -i '1s/^/\\xef\\xbb\\xbf/; s/$/\\r/' node.* ca.crt node-names",
        "for f in node.* ca.crt node-names; do iconv -t UTF-16 $f >x; mv x $f; done",
        "sed -i 's/^/    /' node.key; tr -d '\\n' <node.crt >x; mv x node.crt",
        "authority other; (echo Other; echo -------; cat other.crt root.crt; echo ---) >ca.crt"
      })
  void filesAsIssuersWriteThemMakeANode(String commands) throws Exception {
    run(commands);

    assertThat(hears(credentials(), credentials())).isTrue();
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '"',
      textBlock =
          """
          cp root.key node.key => node.key is not the key of any certificate in
          rm node.crt => node.crt
          cp node.crt node.key => node.key should have one private key, but has [CERTIFICATE
          openssl req -new -key node.key -subj /CN=a >node.crt => but has [CERTIFICATE REQUEST]
          openssl pkey -in root.key -aes256 -passout pass:abcd >node.key => node.key is encrypted
          openssl ec -in root.key -aes256 -passout pass:abcd >node.key => node.key is encrypted
          openssl genrsa -out node.key 1024; renew => must be an RSA key of 2048 bits or more
          openssl genpkey -algorithm ed25519 -out node.key; renew => must be an RSA key
          openssl ecparam -genkey -name secp256k1 -out node.key; renew => an EC key on P-256
          renew; chmod 644 node.key => other users have access to
          leaf node issuer db1.example.com => ends at the issuer 'CN=issuer', which is not in ca.crt
          rm root.key; authority root; cp root.crt ca.crt => 'CN=root', which is not in ca.crt
          renew -addext extendedKeyUsage=serverAuth => needs both serverAuth and clientAuth
          leaf node root web.example.com => lists none of the certificate's names [web.example.com,
          openssl req -new -key node.key -subj /CN=a | openssl x509 -req -CA root.crt -CAkey root.key -days -1 >node.crt => is valid only from
          openssl genrsa -out issuer.key 2048; authority issuer -CA root.crt -CAkey root.key; renew -sigopt rsa_padding_mode:pss => is signed with RSASSA-PSS
          head -c 2000000 /dev/zero >ca.crt => ca.crt is larger than 1 MB
          """)
  void anUnsoundSetIsRefusedAndTheOldOneStays(String commands, String reason) throws Exception {
    CertificateWatch watch = new CertificateWatch(secrets, List.of());
    CertificateSet old = watch.credentials().inUse();

    run(commands);
    lookTwice(watch);

    assertThat(watch.refusal()).contains(reason);
    assertThat(watch.credentials().inUse()).isSameAs(old);
    assertThatThrownBy(this::credentials).hasMessageContaining(reason);
  }

  @ParameterizedTest
  @ValueSource(strings = {"node.crt", "node.key", "ca.crt"})
  void aFileThatIsCutAnywhereIsRefused(String name) throws Exception {
    byte[] whole = Files.readAllBytes(folder.resolve(name));
    for (int length = 0; length < whole.length - 1; length++) {
      Files.write(folder.resolve(name), Arrays.copyOf(whole, length));

      assertThatThrownBy(this::credentials).hasMessageContaining(name);
    }
  }

  @Test
  void aBundleIsNotTakenWhileItIsBeingWritten() throws Exception {
    CertificateWatch watch = new CertificateWatch(secrets, List.of());
    for (String name : List.of("a", "b")) {
      run("authority %s; cat %<s.crt >>ca.crt".formatted(name));
      watch.look();
      assertThat(watch.credentials().inUse().authorities()).hasSize(1);
    }
    watch.look();

    assertThat(watch.credentials().inUse().authorities()).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "leaf node root laptop.example.com",
        "leaf node root db1.other.example.com",
        "leaf node root '*.example.com'",
        "leaf node root laptop.example.com -subj /CN=db1.example.com",
        "authority issuer -CA root.crt -CAkey root.key -subj '/CN=Winnow cluster authority'; leaf node issuer a; cat issuer.crt >>node.crt"
      })
  void otherCertificatesOfTheAuthorityMakeNoNode(String commands) throws Exception {
    Credentials node = credentials();
    run(commands + "; echo 127.0.0.1 >node-names");

    assertThat(hears(node, credentials())).isFalse();
    assertThat(hears(credentials(), node)).isFalse();
  }

  @Test
  void norCanTheirHoldersSignOne() throws Exception {
    Credentials node = credentials();
    run(
        "leaf laptop root laptop.example.com; leaf node laptop db1.example.com; cat laptop.crt >>node.crt");
    Path file = folder.resolve("node.crt");
    var chain = new PemFile(file, Files.readAllBytes(file)).certificates();
    CertificateSet set = node.inUse();

    assertThat(
            hears(
                node,
                new Credentials(
                    new CertificateSet(set.authorities(), set.key(), chain, set.nodeNames()))))
        .isFalse();
  }

  @Test
  void trustFollowsTheBundle() throws Exception {
    CertificateWatch watch = new CertificateWatch(secrets, List.of());
    run("authority next; cat next.crt >>ca.crt");
    Credentials ofOld = credentials();
    run("rm node.key; leaf node next db1.example.com");
    Credentials ofNext = credentials();
    assertThat(hears(watch.credentials(), ofNext)).isFalse();

    run("cp next.crt ca.crt");
    lookTwice(watch);

    assertThat(hears(watch.credentials(), ofNext)).isTrue();
    assertThat(hears(watch.credentials(), ofOld)).isFalse();
  }

  @Test
  void theMetricsShowTheExpiryOfWhatIsInUse() throws Exception {
    CertificateWatch watch = new CertificateWatch(secrets, List.of());
    SimpleMeterRegistry meters = new SimpleMeterRegistry();
    watch.measure(meters);
    assertThat(daysLeft(meters, "node")).isEqualTo(90);

    run("authority issuer -CA root.crt -CAkey root.key -days 7; renew");
    lookTwice(watch);

    assertThat(daysLeft(meters, "node")).isEqualTo(7);
    assertThat(daysLeft(meters, "authority")).isEqualTo(900);
  }

  private static long daysLeft(SimpleMeterRegistry meters, String of) {
    double end =
        meters.get("winnow.certificate.expiry.timestamp.seconds").tag("of", of).gauge().value();
    return Math.round((end - Instant.now().getEpochSecond()) / 86_400);
  }

  private static void lookTwice(CertificateWatch watch) {
    watch.look();
    watch.look();
  }

  private void run(String commands) throws Exception {
    new Openssl(folder).run(RENEW + commands);
  }

  private Credentials credentials() throws Exception {
    return secrets.issue(List.of());
  }

  private static boolean hears(Credentials callee, Credentials caller) {
    String address = "127.0.0.1:" + ProcessCluster.freePort(1);
    try (NettyNetwork there = new NettyNetwork(address, callee, new SimpleMeterRegistry());
        NettyNetwork here = new NettyNetwork("127.0.0.1:0", caller, new SimpleMeterRegistry())) {
      there.serve(Knock.class, Runnable::run, (_, _) -> CompletableFuture.completedFuture(true));
      return here.call(address, new Knock(), 10_000).exceptionally(_ -> false).join();
    }
  }
}
