package winnow.tools.files;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Table;
import winnow.tools.client.Problems;

/**
 * A file of a load, which can be read more than once.
 *
 * @param name as the user knows it
 * @param content the same, or a copy of what came through a pipe
 * @param bareFolder one above the file that names no column, but could be a value
 * @param found how the content was when the load began
 */
public record Input(
    Path name,
    Path content,
    List<Partition> partitions,
    @Nullable String bareFolder,
    BasicFileAttributes found) {
  static Input of(Path file, List<Partition> partitions, @Nullable String bareFolder)
      throws IOException {
    Path content = file;
    if (!Files.isRegularFile(file)) {
      try (InputStream pipe = Files.newInputStream(file)) {
        content = TextFile.copyOf(pipe);
      }
    }
    return new Input(file, content, partitions, bareFolder, attributes(content));
  }

  private static BasicFileAttributes attributes(Path file) throws IOException {
    return Files.readAttributes(file, BasicFileAttributes.class);
  }

  /** {@code table} is null if it does not exist yet. */
  public Records open(FileOptions reading, @Nullable Table table) throws IOException {
    List<Partition> used =
        partitions.stream()
            .filter(folder -> table == null || folder.certain() || folder.column(table) >= 0)
            .toList();
    Records records = TextFile.records(content, !content.equals(name), reading, table);
    try {
      return used.isEmpty() ? records : new PartitionedRecords(records, used, reading, table);
    } catch (IOException | RuntimeException failure) {
      records.close();
      throw failure;
    }
  }

  public boolean isPartitionedBy(Table table, int column) {
    return partitions.stream().anyMatch(folder -> folder.column(table) == column);
  }

  /** What is written after the check must not be sent. */
  public void requireUnchanged() {
    try {
      BasicFileAttributes now = attributes(content);
      if (now.size() != found.size()
          || !now.lastModifiedTime().equals(found.lastModifiedTime())
          || !Objects.equals(now.fileKey(), found.fileKey())) {
        throw Problems.of("it changed during the load", "Load it once it is whole.");
      }
    } catch (IOException gone) {
      throw Problems.of("it was moved or removed during the load");
    }
  }
}
