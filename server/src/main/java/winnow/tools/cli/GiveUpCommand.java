package winnow.tools.cli;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import winnow.base.net.Addresses;
import winnow.base.net.Credentials;
import winnow.base.net.NettyNetwork;
import winnow.base.net.Secrets;
import winnow.base.row.WinnowException;
import winnow.cluster.raft.restart.Absentees;
import winnow.node.NodeConfig;

/** {@code winnow give-up}. A waiting node serves no SQL, so this speaks to it as a node would. */
@Command(
    name = "give-up",
    description = {
      "Tells voters to stop waiting for absent nodes.",
      "Entries that only the absent have are lost. With no NODE, shows whom they wait for."
    },
    footer = {
      "%nExamples:",
      "  winnow give-up --at db1:5433 --secrets secrets",
      "  winnow give-up --at db1:5433 --secrets secrets 4 5"
    })
final class GiveUpCommand implements Callable<Integer> {
  private static final long PATIENCE_MILLIS = 10_000;

  @Spec CommandSpec spec = CommandSpec.create();

  @Option(
      names = "--at",
      required = true,
      paramLabel = "HOST:PORT",
      description = "The SQL address of any node that waits.")
  String at = "";

  @Option(names = "--secrets", paramLabel = "DIR", description = "The nodes' secrets, if any.")
  @Nullable Path secrets;

  @Parameters(paramLabel = "NODE", description = "As the waiting node names it.")
  List<String> names = new ArrayList<>();

  @Override
  public Integer call() throws IOException, GeneralSecurityException {
    Credentials credentials =
        secrets == null ? null : new Secrets(secrets).issue(List.of("localhost"));
    Absentees left;
    try (NettyNetwork network = network(credentials)) {
      left = ask(network, at, names);
    } catch (WinnowException failure) {
      throw failure.hint() != null
          ? failure
          : new WinnowException(
              failure.state(),
              "the node at " + at + " does not answer: " + failure.getMessage(),
              "Check that it runs, and pass --secrets if it has them.");
    }
    String done = names.isEmpty() ? "" : "Gave up " + String.join(", ", names) + ". ";
    spec.commandLine().getOut().println(done + left.describe());
    return 0;
  }

  static NettyNetwork network(@Nullable Credentials credentials) {
    return new NettyNetwork("127.0.0.1:0", credentials, new SimpleMeterRegistry());
  }

  static Absentees ask(NettyNetwork network, String at, List<String> givenUp) {
    String link =
        Addresses.of(Addresses.host(at), Addresses.port(at) + NodeConfig.LINK_PORT_OFFSET);
    return WinnowException.await(
        network.call(link, new Absentees.GiveUp(givenUp), PATIENCE_MILLIS));
  }
}
