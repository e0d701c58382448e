package winnow.tools.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AuditTest {
  @TempDir Path folder;

  @Test
  void rightVerdictsPassThroughManySpills() throws IOException {
    List<String> lines = new ArrayList<>();
    for (int seq = 0; seq < 3_000; seq++) {
      lines.add("v\t" + seq % 1_000 + "\t" + seq + "\t" + (seq < 1_000 ? "f" : "t"));
    }
    Collections.shuffle(lines, new Random(1));
    Audit audit = audit(lines);
    assertThat(List.of(audit.rows(), audit.keys(), audit.wrongKeys()))
        .containsExactly(3_000L, 1_000L, 0L);
    assertThat(folder).isEmptyDirectory();
  }

  @Test
  void aDuplicateALostRowAndTheWrongWinnerAreEachFound() throws IOException {
    Audit audit =
        audit(List.of("a\t1\tf", "a\t2\tf", "b\t3\tt", "c\t9\tt", "c\t10\tf", "d\t11\tf"));
    assertThat(audit.wrongKeys()).isEqualTo(3);
    assertThat(audit.examples().getLast()).contains("key (c): row 9");
  }

  private Audit audit(List<String> lines) throws IOException {
    Audit audit = new Audit();
    try (LineSorter sorter = new LineSorter(folder, 200)) {
      for (String line : lines) {
        sorter.add((line + "\n").getBytes(UTF_8));
      }
      sorter.drain(audit::accept);
    }
    audit.finishKey();
    return audit;
  }
}
