package winnow.tools.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DraftFileTest {
  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(strings = {"rw-------", "rw-r-----", "r--r--r--"})
  void aReplacedFileKeepsItsModeAndIsPrivateMeanwhile(String mode) throws IOException {
    Path file = Files.writeString(folder.resolve("old"), "old");
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString(mode));
    try (DraftFile draft = DraftFile.replacing(file)) {
      Files.writeString(draft.path(), "new");
      assertThat(mode(draft.path())).isEqualTo("rw-------");
      draft.publish();
    }
    assertThat(file).hasContent("new");
    assertThat(mode(file)).isEqualTo(mode);
  }

  @Test
  void aPartOfABackupIsPrivateInAnyFolder() throws IOException {
    try (DraftFile draft = new DraftFile(folder.resolve("part"))) {
      Files.writeString(draft.path(), "rows");
      draft.publish();
    }
    assertThat(mode(folder.resolve("part"))).isEqualTo("rw-------");
  }

  private static String mode(Path file) throws IOException {
    return PosixFilePermissions.toString(Files.getPosixFilePermissions(file));
  }
}
