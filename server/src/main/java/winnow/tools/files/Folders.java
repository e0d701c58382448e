package winnow.tools.files;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import winnow.base.row.WinnowException;
import winnow.tools.client.Problems;

/** Finds the files with rows among the files and folders that a user names. */
public final class Folders {
  /** What Hadoop, Spark and their kin write beside the rows. A shell's {@code *} names some. */
  private static final Pattern MARKER =
      Pattern.compile(
          "_SUCCESS|_(common_)?metadata|_(started|committed)_(vacuum)?\\d+|\\..*\\.crc|.*_\\$folder\\$");

  /** A task without rows leaves an empty file of such a name. */
  private static final Pattern PART = Pattern.compile("part-([mr]-)?\\d{5}.*|\\d{6}_\\d+");

  /** How pyarrow names the files of a partition. It counts from 0 after any other stem too. */
  private static final Pattern ARROW_PART =
      Pattern.compile("(part|\\p{XDigit}{32})-\\d{1,4}\\..*|(.*\\D)?0\\.parquet");

  /** The logs of Delta Lake, Hudi and Spark's streams, which say which files count. */
  private static final List<String> LOGS = List.of("_delta_log", ".hoodie", "_spark_metadata");

  private Folders() {}

  /** In the order given, and within a folder in the order of the names. */
  public static List<Input> inputs(List<Path> paths, FileOptions reading) throws IOException {
    List<Input> inputs = new ArrayList<>();
    ListMultimap<String, Path> namesakes = Multimaps.index(paths, Folders::name);
    for (Path named : paths) {
      List<Path> files = new ArrayList<>();
      Path parent = named.toAbsolutePath().normalize().getParent();
      if (parent != null) {
        refuseLog(parent);
      }
      collect(named, files);
      if (!files.isEmpty() && name(named).equals("_temporary")) {
        throw unfinished(named);
      }
      for (Path file : files) {
        inputs.add(
            reading.noPartitions
                ? Input.of(file, List.of(), null)
                : Input.of(
                    file,
                    Partition.above(file, named),
                    bareFolder(file, named, namesakes.get(name(named)))));
      }
    }
    if (inputs.isEmpty()) {
      throw Problems.of(
          paths.getFirst() + " is empty, or only a marker",
          "The export that made it may have failed.");
    }
    return inputs;
  }

  /**
   * A folder above a file whose whole name could be a value: one inside the folder that was named,
   * one that tells the file from another of its name, or the one that holds a numbered part.
   */
  private static @Nullable String bareFolder(Path file, Path named, List<Path> namesakes) {
    Path whole = file.toAbsolutePath().normalize();
    Path top = named.toAbsolutePath().normalize();
    for (Path other : List.of(namesakes.getFirst(), namesakes.getLast())) {
      while (!other.toAbsolutePath().normalize().startsWith(top) && top.getParent() != null) {
        top = top.getParent();
      }
    }
    String found = firstBareFolder(top.relativize(whole));
    int depth = whole.getNameCount();
    return found == null && depth > 1 && ARROW_PART.matcher(name(file)).matches()
        ? firstBareFolder(whole.subpath(depth - 2, depth))
        : found;
  }

  private static @Nullable String firstBareFolder(Path below) {
    return IntStream.range(0, below.getNameCount() - 1)
        .mapToObj(depth -> below.getName(depth).toString())
        .filter(folder -> !Partition.isName(folder))
        .findFirst()
        .orElse(null);
  }

  private static void collect(Path path, List<Path> files) throws IOException {
    if (!Files.isReadable(path)) {
      throw Problems.of(path + " is not a file that can be read");
    }
    if (!Files.isDirectory(path)) {
      if (!isMarker(path)) {
        files.add(path);
      }
      return;
    }
    refuseLog(path.toAbsolutePath().normalize());
    for (Path entry : entries(path)) {
      if (name(entry).startsWith(".")) {
        continue;
      }
      int before = files.size();
      collect(entry, files);
      if (files.size() > before && name(entry).startsWith("_") && !Partition.isName(name(entry))) {
        throw unfinished(entry);
      }
    }
  }

  private static WinnowException unfinished(Path path) {
    return Problems.of(
        path + " could hold rows, or what an unfinished job has left",
        "Remove or rename it, or name the files to load.");
  }

  private static boolean isMarker(Path file) throws IOException {
    return MARKER.matcher(name(file)).matches()
        || (PART.matcher(name(file)).matches()
            && Files.isRegularFile(file)
            && Files.size(file) == 0);
  }

  /** Also that of the table which a partition belongs to. Iceberg's is in a folder metadata. */
  private static void refuseLog(Path folder) throws IOException {
    Path metadata = folder.resolve("metadata");
    if (LOGS.stream().map(folder::resolve).anyMatch(Files::isDirectory)
        || (Files.isDirectory(metadata)
            && Files.isReadable(metadata)
            && entries(metadata).stream().anyMatch(f -> name(f).endsWith(".metadata.json")))) {
      throw Problems.of(
          folder + " is a table with a log, so its files may hold deleted or uncommitted rows",
          "Write its current rows to a plain folder of Parquet files, and load that.");
    }
    Path parent = folder.getParent();
    if (parent != null && (Partition.isName(name(folder)) || name(folder).equals("data"))) {
      refuseLog(parent);
    }
  }

  private static List<Path> entries(Path folder) throws IOException {
    try (Stream<Path> entries = Files.list(folder)) {
      return entries.sorted().toList();
    }
  }

  private static String name(Path path) {
    return String.valueOf(path.getFileName());
  }
}
