package winnow.lab.cluster;

import com.google.common.io.Resources;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.tools.ToolProvider;
import winnow.base.wire.ClusterLevel;

/**
 * Makes a release of the next level out of today's sources, so that it is never out of date. It has
 * a new command, a new message, and a new field in both an old command and the ledger's state. Its
 * nodes try all of them from the start, without looking at the cluster's level, and log the
 * outcome.
 */
public final class LaterBuild {
  /** What a node logs when all its new things were refused for the cluster's level. */
  public static final String HELD_BACK = "New features: [held back, held back, held back]";

  /** What it logs when all took effect. */
  public static final String IN_USE = "New features: [in use, in use, in use]";

  private final Path sources;
  private final Path target;
  private final int level = ClusterLevel.highest() + 1;
  private final List<String> files = new ArrayList<>();

  private LaterBuild(Path sources, Path target) {
    this.sources = sources;
    this.target = target;
  }

  /**
   * Compiles what differs into a new folder, and returns the words that start its {@code winnow}.
   */
  public static List<String> make(Path target) throws IOException {
    // Maven runs the tests in a module's folder.
    Path sources = Path.of(System.getProperty("winnow.home", ".."), "server/src/main/java/winnow");
    if (!Files.isDirectory(sources)) {
      throw new IOException("a later build is made from the sources, and there is no " + sources);
    }
    LaterBuild build = new LaterBuild(sources, Files.createDirectories(target).toAbsolutePath());
    build.change();
    return build.compile();
  }

  private void change() throws IOException {
    edit("base/wire/ClusterLevel", "(int highest\\(\\) \\{\\s+return )[0-9]+", "$1 " + level);
    edit(
        "cluster/ledger/Releases",
        "(record Releases\\([^)]*)",
        "$1, long visits",
        "(NONE =\\s+new Releases\\([^;]*)\\);",
        "$1, 0);",
        "(return new Releases\\([^;]*)\\);",
        "$1, visits);");
    edit(
        "cluster/ledger/ReleaseCommand",
        "(?s)record Announce\\(.*?\\n  }\\n",
        Matcher.quoteReplacement(resource("later/commands.txt")));
    edit(
        "node/Announcer",
        "static void start\\(Host host, Ledger ledger\\) \\{",
        "$0 NewFeatures.start(host, ledger);");
    write("NewFeatures", resource("later/NewFeatures.java"));
    String schema = "winnow/schema/";
    Files.createDirectories(target.resolve(schema));
    for (String file : List.of("cluster.ledger.schema", "node.schema")) {
      String added = resource("later/" + file).replace("LEVEL", String.valueOf(level));
      Files.writeString(target.resolve(schema + file), resource("/" + schema + file) + added);
    }
  }

  /** Each pattern is followed by its replacement. */
  private void edit(String name, String... changes) throws IOException {
    String text = Files.readString(sources.resolve(name + ".java"));
    for (int i = 0; i < changes.length; i += 2) {
      Matcher place = Pattern.compile(changes[i]).matcher(text);
      if (!place.find()) {
        throw new IOException(name + " no longer has " + changes[i]);
      }
      text = place.replaceAll(changes[i + 1]);
    }
    write(Path.of(name).getFileName().toString(), text);
  }

  private void write(String name, String text) throws IOException {
    files.add(Files.writeString(target.resolve(name + ".java"), text).toString());
  }

  private List<String> compile() throws IOException {
    String classPath = System.getProperty("java.class.path");
    List<String> words =
        new ArrayList<>(
            List.of(
                "-proc:none",
                "-Xlint:all,-classfile,-path",
                "-Werror",
                "-cp",
                classPath,
                "-d",
                target.toString()));
    words.addAll(files);
    ByteArrayOutputStream errors = new ByteArrayOutputStream();
    if (ToolProvider.getSystemJavaCompiler().run(null, errors, errors, words.toArray(String[]::new))
        != 0) {
      throw new IOException(
          "the later build does not compile: " + errors.toString(StandardCharsets.UTF_8));
    }
    List<String> command = ProcessCluster.command();
    command.set(command.indexOf(classPath), target + File.pathSeparator + classPath);
    return command;
  }

  private static String resource(String name) throws IOException {
    return Resources.toString(
        Resources.getResource(LaterBuild.class, name), StandardCharsets.UTF_8);
  }
}
