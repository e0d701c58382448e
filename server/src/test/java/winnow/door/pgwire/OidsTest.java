package winnow.door.pgwire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import winnow.door.session.Argument;

class OidsTest {
  @Test
  void aBinaryOidHasNoSign() {
    Argument text = Oids.readable(26, new Argument(new byte[] {-1, -1, -1, -1}, 0, 4, true));

    assertThat(new String(text.bytes(), UTF_8)).isEqualTo("4294967295");
  }
}
