package winnow.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LocalPathsTest {
  private final StringWriter errors = new StringWriter();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "backup s3://bucket/trades",
        "backup s3:/bucket/trades",
        "backup ops@vault:/backups",
        "restore gs://bucket/trades",
        "export trades file:///tmp/trades.csv",
        "export trades s3://bucket/lake/",
        "load trades https://ann:hunter2@files.invalid/a.csv",
        "load trades a.csv s3://bucket/b.csv",
        "verify --resume=s3://bucket/progress",
        "node --listen 127.0.0.1:1 --dir s3://bucket/node",
        "cluster up --nodes 1 --dir s3://bucket/cluster",
        "cluster down --dir s3://bucket/cluster"
      })
  void aUrlIsRefusedWhereAPathIsTaken(String command) {
    assertThat(run(command)).isEqualTo(2);

    assertThat(errors.toString()).contains("is a URL", "mounted path").doesNotContain("hunter2");
    assertThat(Path.of("s3:")).doesNotExist();
  }

  @ParameterizedTest
  @ValueSource(strings = {"./s3:/bucket", "/absent/s3:/bucket", "absent-12:30", "absent:1/x", "/"})
  void aLocalPathMayHoldAColon(String path) {
    assertThat(run("cluster down --dir " + path)).isOne();

    assertThat(errors.toString()).doesNotContain("is a URL");
  }

  private int run(String command) {
    return Main.commandLine().setErr(new PrintWriter(errors, true)).execute(command.split(" "));
  }
}
