package winnow.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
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
  @ValueSource(
      strings = {
        "backup ops@vault.invalid:backups/trades",
        "backup vault:backups",
        "backup vault:~/backups",
        "backup nas01:2027/01",
        "backup 192.0.2.15:30",
        "backup ops@nas-12:30",
        "backup [2001:db8::1]:backups",
        "backup ann:hunter2@vault/backups",
        "backup \\\\vault\\backups",
        "backup //vault.invalid/backups",
        "restore ops@vault:backups",
        "export trades vault:trades.csv",
        "node --listen 127.0.0.1:1 --dir vault:node"
      })
  void soIsAPathOnAnotherMachine(String command) {
    assertThat(run(command)).isEqualTo(2);

    assertThat(errors.toString()).contains("another machine").doesNotContain("hunter2");
  }

  @Test
  void aNameThatExistsIsLocalButTakesNoBackup(@TempDir Path dir) {
    assertThat(run("cluster down --dir /" + dir)).isOne();
    assertThat(errors.toString()).doesNotContain("mounted path");

    assertThat(run("backup /" + dir)).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "./s3:/bucket",
        "./ops@vault:backups",
        "/absent/s3:/bucket",
        "absent/a:b",
        "absent-12:30",
        "9:30.csv",
        "absent-2027-01-10T16:45:00+01:00/x",
        "2027-01-10_16:45:00.123Z",
        "/"
      })
  void aLocalPathMayHoldAColon(String path) {
    assertThat(run("cluster down --dir " + path)).isOne();

    assertThat(errors.toString()).doesNotContain("mounted path");
  }

  private int run(String command) {
    return Main.commandLine().setErr(new PrintWriter(errors, true)).execute(command.split(" "));
  }
}
