package winnow;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import org.junit.jupiter.api.Test;

class KnownBugTest {
  @Test
  void onlyTheBugsOwnFailurePasses() {
    assertThatCode(() -> KnownBug.shows("row lost", () -> fail("a row lost")))
        .doesNotThrowAnyException();
    assertThatThrownBy(() -> KnownBug.shows("row lost", () -> fail("port taken")))
        .hasMessageContaining("not with \"row lost\"");
    assertThatThrownBy(() -> KnownBug.shows("row lost", () -> {}))
        .hasMessageContaining("no longer shows");
  }
}
