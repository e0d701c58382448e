package winnow.tools.backup;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.Writer;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import winnow.lab.cluster.Endpoints;
import winnow.lab.cluster.ProcessCluster;
import winnow.tools.cli.Main;

/** Runs commands in the test's own process. */
public final class Commands {
  public static final PrintWriter NOWHERE = new PrintWriter(Writer.nullWriter());

  private Commands() {}

  /** What the command printed, and then its exit status. */
  public static String run(ProcessCluster cluster, Object... command) {
    return run(cluster.endpoints(), command);
  }

  public static String run(Endpoints endpoints, Object... command) {
    List<String> words = new ArrayList<>(Stream.of(command).map(Object::toString).toList());
    if (words.stream().noneMatch(word -> word.startsWith("--url="))) {
      words.add("--url=" + endpoints.url());
    }
    StringWriter said = new StringWriter();
    PrintWriter out = new PrintWriter(said, true);
    int status = Main.commandLine().setOut(out).setErr(out).execute(words.toArray(String[]::new));
    return said + "exit " + status;
  }

  /** Works through the first node. */
  static BackupCrew crew(ProcessCluster cluster, Meddling meddling)
      throws SQLException, IOException {
    return new BackupCrew(
        () -> meddling.with(cluster.connect(0)), _ -> meddling.with(cluster.connect(0)), 1);
  }
}
