package winnow.query.exec;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RareValuesTest {
  @TempDir Path dir;

  @Test
  void theSmallestFloatsHaveNoMoreDigitsThanTheyNeed() {
    assertThat(
            answer(
                "SELECT concat_ws(' ', '5e-324'::float8, '-1e-323'::float8, '1.5e-323'::float8, '1e-45'::real)"))
        .contains("5e-324 -1e-323 1.5e-323 1e-45");
  }

  @Test
  void aFramesOffsetFromAnOuterQueryIsUnsupportedAndOneFromItsOwnIsInvalid() {
    String query =
        "SELECT (SELECT count(*) OVER (ROWS %s PRECEDING) FROM (VALUES (1)) i (own)) FROM (VALUES (1)) o (far)";
    assertThat(answer(query.formatted("far"))).isEqualTo("error 0A000");
    assertThat(answer(query.formatted("own"))).isEqualTo("error 42P10");
  }

  private String answer(String sql) {
    return new Sandbox(dir, Map.of()).answer(sql, "UTC");
  }
}
