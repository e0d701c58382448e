package winnow.tools.files;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import winnow.base.row.Table;
import winnow.base.wire.Envelope;

/**
 * What a backup's folder holds: every raw row below a watermark.
 *
 * <p>The file {@code manifest} is this record in an {@link Envelope}. Each part is a file {@code
 * TABLE_ID-FIRST_SEQ.zst}: a table's raw rows of one range of sequence numbers, in that order, in
 * COPY's text form with times in UTC, compressed by Zstandard. Parts are only ever added.
 *
 * @param cluster the id of the cluster whose sequence numbers these are
 */
public record BackupManifest(long cluster, long watermark, List<BackupManifest.Saved> tables) {
  private static final String FILE = "manifest";
  private static final Envelope<BackupManifest> FORMAT =
      new Envelope<>("backup", 1, BackupManifest.class);

  /** A table. One that was dropped stays, since the drop may be why the backup is needed. */
  public record Saved(Table table, boolean dropped, List<Part> parts) {}

  /** One file, with the first {@code columns} columns of its table. */
  public record Part(String file, int columns, long rows, long winners, String sha256) {}

  static boolean existsIn(Path folder) {
    return Files.exists(folder.resolve(FILE));
  }

  static BackupManifest read(Path folder) throws IOException {
    if (!existsIn(folder)) {
      throw Problems.of(folder + " holds no backup");
    }
    return FORMAT.open(Files.readAllBytes(folder.resolve(FILE)));
  }

  void write(Path folder) throws IOException {
    try (DraftFile draft = new DraftFile(folder.resolve(FILE))) {
      Files.write(draft.path(), FORMAT.seal(this));
      draft.publish();
    }
  }

  static String checksum(Path file) throws IOException {
    return MoreFiles.asByteSource(file).hash(Hashing.sha256()).toString();
  }

  /** Reads every part of these tables, and fails unless each is as it was written. */
  static void check(Path folder, List<Saved> tables) throws IOException {
    for (Saved saved : tables) {
      for (Part part : saved.parts()) {
        Path file = folder.resolve(part.file());
        if (!Files.exists(file) || !checksum(file).equals(part.sha256())) {
          throw Problems.of(
              file + ", a part of table " + saved.table().name() + ", is missing or damaged");
        }
      }
    }
  }
}
