package winnow.tools.cli;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import winnow.base.net.Secrets;

/** {@code winnow secrets}. */
@Command(
    name = "secrets",
    description = "Makes a cluster's certificate authority, first password and founding token.",
    footer = {
      "%nExamples:",
      "  winnow secrets secrets",
      "  winnow secrets secrets --node-names 'db*.example.com'"
    })
final class SecretsCommand implements Callable<Integer> {
  @Parameters(paramLabel = "DIR", description = "The folder to make.")
  Path folder = Path.of("");

  @Option(
      names = "--renew-token",
      description =
          "Lets existing secrets found a cluster again. The old one must be gone for good.")
  boolean renew;

  @Option(
      names = "--node-names",
      split = ",",
      paramLabel = "NAME",
      description = "Makes no authority. You give each node a certificate with one of these names.")
  List<String> nodeNames = new ArrayList<>();

  @Override
  public Integer call() throws Exception {
    if (renew) {
      new Secrets(folder).renewFoundingToken();
      System.out.println("One node may now be started with --found and this folder.");
      return 0;
    }
    if (!nodeNames.isEmpty()) {
      new Secrets(folder).createFor(nodeNames);
      System.out.printf(
          """
          Copy %s to every node. Add its certificate as node.crt, its key as node.key and your authorities as ca.crt.
          The password of the user winnow is in %s.
          """,
          folder, folder.resolve("password"));
      return 0;
    }
    new Secrets(folder).create();
    System.out.printf(
        """
        Copy %s to every node, and start each with --secrets.
        The password of the user winnow is in %s. Clients need only %s.
        """,
        folder, folder.resolve("password"), folder.resolve("ca.crt"));
    return 0;
  }
}
