package winnow.tools.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import winnow.base.bucket.BucketAddress;
import winnow.base.bucket.BucketKeys;
import winnow.base.bucket.ObjectStore;
import winnow.base.bucket.S3Bucket;
import winnow.tools.backup.BackupCrew;
import winnow.tools.backup.PatientStore;
import winnow.tools.backup.Restore;
import winnow.tools.client.Problems;
import winnow.tools.client.Progress;

/** {@code winnow restore}. */
@Command(
    name = "restore",
    description = "Fills a new cluster from a backup, with the same _seq, watermarks and roles.",
    footer = {
      "%nExamples:",
      "  winnow restore /backups/winnow",
      "  winnow restore /backups/winnow --check",
      "  winnow restore /backups/winnow --table trades@12 --as old_trades",
      "  winnow restore s3://bucket/prefix",
      "%nA bucket is reached by AWS_ENDPOINT_URL, AWS_REGION, AWS_ACCESS_KEY_ID and",
      "AWS_SECRET_ACCESS_KEY, and by AWS_SESSION_TOKEN if that is set."
    })
final class RestoreCommand implements Callable<Integer> {
  @Spec CommandSpec spec = CommandSpec.create();
  @Mixin CrewOptions cluster = new CrewOptions();

  @Option(
      names = "--table",
      split = ",",
      paramLabel = "NAME[@ID]",
      description = "Only these, also if dropped since, into any cluster. Rows are numbered anew.")
  List<String> tables = List.of();

  @Option(names = "--as", paramLabel = "NAME", description = "Another name for the one table.")
  @Nullable String newName;

  @Option(names = "--check", description = "Only checks and lists the backup; needs no cluster.")
  boolean check;

  @Option(
      names = "--checkpoint",
      paramLabel = "N",
      description = "This one of a bucket's checkpoints, in place of the newest.")
  @Nullable Long checkpoint;

  @Parameters(paramLabel = "FOLDER|s3://BUCKET/PREFIX")
  String source = "";

  @Override
  public Integer call() throws SQLException, IOException {
    PrintWriter out = spec.commandLine().getOut();
    if (checkpoint != null && (checkpoint < 1 || !source.startsWith(BucketAddress.SCHEME))) {
      throw Problems.of("--checkpoint takes the number of a bucket's checkpoint, from 1");
    }
    if (!source.startsWith(BucketAddress.SCHEME)) {
      return LocalPaths.refuses(spec.commandLine(), source)
          ? CommandLine.ExitCode.USAGE
          : run(new Restore(Path.of(source), tables, out));
    }
    Map<String, String> environment = System.getenv();
    BucketAddress address =
        BucketAddress.of(
            source,
            BucketKeys.variable(environment, "AWS_ENDPOINT_URL"),
            BucketKeys.variable(environment, "AWS_REGION"));
    try (ObjectStore store = new PatientStore(new S3Bucket(address, BucketKeys.in(environment)))) {
      long number = checkpoint == null ? 0 : checkpoint;
      return run(Restore.fromBucket(store, address.url(), number, tables, out));
    }
  }

  private int run(Restore restore) throws SQLException, IOException {
    if (check) {
      restore.check();
    } else {
      // The backup may bring settings for this very role, which must not stop the restore.
      try (BackupCrew crew =
          cluster.connect("statement_timeout = 0", "default_transaction_read_only = off")) {
        restore.into(crew, newName, new Progress(spec.commandLine().getErr()));
      }
    }
    return 0;
  }
}
