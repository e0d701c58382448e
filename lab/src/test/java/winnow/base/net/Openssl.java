package winnow.base.net;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;

/** Makes certificates in a folder as a user would, by shell commands. */
public record Openssl(Path folder) {
  /** {@code authority NAME [OPTION...]} and {@code leaf NAME ISSUER HOST [OPTION...]}. */
  private static final String FUNCTIONS =
      """
      set -e; umask 077
      key() { [ -f $1.key ] || openssl genpkey -algorithm EC -pkeyopt ec_paramgen_curve:P-256 -out $1.key; }
      sign() { key $1; openssl req -x509 -config /dev/null -key $1.key -out $1.crt "${@:2}"; }
      authority() {
        sign $1 -subj /CN=$1 -days 900 -addext basicConstraints=critical,CA:true "${@:2}"
      }
      leaf() {
        sign $1 -subj /CN=$3 -days 90 -CA $2.crt -CAkey $2.key \\
          -addext subjectAltName=DNS:$3,IP:127.0.0.1 "${@:4}"
      }
      """;

  public void run(String commands) throws IOException, InterruptedException {
    Process shell =
        new ProcessBuilder("bash", "-c", FUNCTIONS + commands)
            .directory(folder.toFile())
            .redirectErrorStream(true)
            .start();
    String said = new String(shell.getInputStream().readAllBytes(), UTF_8);
    assertThat(shell.waitFor()).as(said).isZero();
  }
}
