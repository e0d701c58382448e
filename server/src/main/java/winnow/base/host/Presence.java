package winnow.base.host;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;

/** Tells a missing file from one that cannot be looked up, as {@link Files#exists} does not. */
public final class Presence {
  private Presence() {}

  /** False only if the file system says that there is no such file. */
  public static boolean exists(Path path) throws IOException {
    try {
      Files.readAttributes(path, BasicFileAttributes.class);
      return true;
    } catch (NoSuchFileException _) {
      return false;
    }
  }
}
