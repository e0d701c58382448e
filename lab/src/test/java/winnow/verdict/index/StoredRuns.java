package winnow.verdict.index;

import java.nio.file.Path;
import winnow.base.host.LocalDisk;

/** Lets tests of whole clusters see what a key index has on its disk. */
public final class StoredRuns {
  private StoredRuns() {}

  /** Whether the checkpoint in this file names a run that has a sieve. */
  public static boolean haveSieve(Path manifest) {
    LocalDisk disk = new LocalDisk(manifest.getParent());
    return Manifest.read(disk, manifest.getFileName().toString()).runs().stream()
        .anyMatch(run -> run.sieveBlocks() > 0);
  }
}
