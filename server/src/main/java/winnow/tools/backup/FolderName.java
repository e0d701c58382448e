package winnow.tools.backup;

import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import winnow.cluster.ledger.catalog.Catalog;

/**
 * The name by which expire_after_backup tells a folder from its copies, and from any other that
 * takes its place. It is made of the path, a random id in the lock's file, which is no part of the
 * backup, and the time at which that file was made.
 */
record FolderName(Path folder, FileChannel lock) {
  static final String LOCK = "lock";

  /**
   * The name for a run that adds to {@code earlier}. A clone of the disk differs in nothing until
   * it has missed a run that let rows expire. It then gets a new id, since the next run hides that.
   */
  String forRun(BackupManifest earlier, Catalog now) throws IOException {
    if (lock.size() == 0 || hasMissedARun(earlier, now)) {
      lock.write(StandardCharsets.UTF_8.encode(UUID.randomUUID().toString()), 0);
      lock.force(true);
    }
    return present();
  }

  String present() throws IOException {
    byte[] id = Channels.newInputStream(lock.position(0)).readAllBytes();
    String marks =
        new String(id, StandardCharsets.UTF_8)
            + Files.getAttribute(folder.resolve(LOCK), "creationTime");
    return "%s (%s)"
        .formatted(
            folder.toRealPath(), UUID.nameUUIDFromBytes(marks.getBytes(StandardCharsets.UTF_8)));
  }

  private static boolean hasMissedARun(BackupManifest earlier, Catalog now) {
    return now.tables().values().stream()
        .anyMatch(table -> now.objects().lifetimeOf(table.id()).backedUp() > earlier.watermark());
  }
}
