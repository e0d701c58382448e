package winnow.base.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.Comparator;
import java.util.List;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SecretsTest {
  @TempDir Path parent;
  private Path folder;
  private Secrets secrets;

  @BeforeEach
  void nameTheFolder() {
    folder = parent.resolve("secrets");
    secrets = new Secrets(folder);
  }

  @Test
  void newSecretsAndTheirNamesAreSynced() throws Throwable {
    assertThat(syncedBy(secrets::create))
        .contains(parent, folder.resolve("ca.key"), folder.resolve("ca.crt"))
        .contains(folder.resolve("password"), folder.resolve("founding-token"))
        .endsWith(folder);
  }

  @Test
  void aDroppedTokenCannotComeBackAfterAPowerLoss() throws Throwable {
    secrets.create();

    assertThat(syncedBy(secrets::dropFoundingToken)).containsExactly(folder);
  }

  @ParameterizedTest
  @ValueSource(strings = {"ca.key", "ca.crt", "password"})
  void aFileThatWasLeftEmptyIsNamed(String name) throws Exception {
    secrets.create();
    Files.writeString(folder.resolve(name), "");

    assertThatThrownBy(
            () -> {
              secrets.issue(List.of("localhost"));
              secrets.spendFoundingToken();
            })
        .hasMessageContaining(folder.resolve(name) + " is empty or damaged");
  }

  @Test
  void theKeyOfAnotherAuthorityIsRefused() throws Exception {
    secrets.create();
    new Secrets(parent.resolve("other")).create();
    Files.write(folder.resolve("ca.key"), Files.readAllBytes(parent.resolve("other/ca.key")));

    assertThatThrownBy(() -> secrets.issue(List.of("localhost")))
        .hasMessageContaining("ca.key is not the key of any certificate in");
  }

  @Test
  void aNodeSignsAsThatOfSeveralAuthoritiesWhoseKeyItHas() throws Exception {
    secrets.create();
    X509Certificate own = secrets.certificates(List.of("localhost")).authority();
    new Secrets(parent.resolve("other")).create();
    Path bundle = folder.resolve("ca.crt");
    Files.writeString(
        bundle, Files.readString(parent.resolve("other/ca.crt")) + Files.readString(bundle));

    assertThat(secrets.certificates(List.of("localhost")).authority()).isEqualTo(own);
  }

  /** A power loss can leave zeros, and SCRAM makes the same of those as of no password. */
  @ParameterizedTest
  @ValueSource(strings = {"\n", "\0\0\0\0", "ab\0\0"})
  void noClusterIsFoundedWithADamagedPassword(String left) throws Exception {
    secrets.create();
    Files.writeString(folder.resolve("password"), left);

    assertThatThrownBy(secrets::spendFoundingToken).hasMessageContaining("is empty or damaged");
    assertThat(secrets.hasFoundingToken()).isTrue();
  }

  private List<Path> syncedBy(Executable action) throws Throwable {
    Path events = parent.resolve("events.jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      action.execute();
      recording.dump(events);
    }
    return RecordingFile.readAllEvents(events).stream()
        .sorted(Comparator.comparing(RecordedEvent::getStartTime))
        .map(event -> Path.of(event.getString("path")))
        .filter(path -> path.startsWith(parent))
        .toList();
  }
}
