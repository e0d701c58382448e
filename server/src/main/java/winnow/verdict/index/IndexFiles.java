package winnow.verdict.index;

import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.Predicate;
import winnow.base.host.Disk;
import winnow.base.host.DiskFile;
import winnow.base.host.DiskRoom;

/** The files of one index, which all indexes of a node keep in one folder. */
public record IndexFiles(Disk disk, DiskRoom room, String stem) {
  private static final String FOLDER = "keys";

  /** For an index that is no part of a node. */
  public IndexFiles(Disk disk, String stem) {
    this(disk, DiskRoom.unlimited(), stem);
  }

  /** The stems of all indexes that have any file on this disk. */
  public static List<String> stems(Disk disk) {
    return disk.list(FOLDER).stream().map(file -> file.split("\\.")[0]).distinct().toList();
  }

  /** Deletes the index. Its manifest goes first, so a crash leaves nothing that looks whole. */
  public void delete() {
    disk.delete(manifest());
    deleteIf(_ -> true);
  }

  String manifest() {
    return FOLDER + "/" + stem + ".manifest";
  }

  String log() {
    return FOLDER + "/" + stem + ".log";
  }

  String supersessions() {
    return FOLDER + "/" + stem + ".superseded";
  }

  String run(int id) {
    return FOLDER + "/" + stem + "." + id + ".run";
  }

  long sizeBytes() {
    long bytes = 0;
    for (String name : disk.list(FOLDER)) {
      if (name.startsWith(stem + ".")) {
        try (DiskFile file = disk.open(FOLDER + "/" + name)) {
          bytes += file.size();
        } catch (UncheckedIOException _) {
          // A merge has replaced it meanwhile.
        }
      }
    }
    return bytes;
  }

  void syncFolder() {
    disk.syncFolder(FOLDER);
  }

  void deleteIf(Predicate<String> unwanted) {
    for (String file : disk.list(FOLDER)) {
      if (file.startsWith(stem + ".") && unwanted.test(FOLDER + "/" + file)) {
        disk.delete(FOLDER + "/" + file);
      }
    }
  }
}
