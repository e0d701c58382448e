package winnow.tools.backup;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Where a restore finds a backup. Its files go by the names that they have in a folder. */
interface BackupSource {
  /** Null if only a release before 0.4.0 has written here. */
  @Nullable BackupManifest manifest();

  BackupTable.@Nullable Version1 old();

  /** The run before the last that has the cut of this name, if it can be found. */
  @Nullable BackupManifest earlier(BackupManifest last, String cutName) throws IOException;

  /** A part, which the caller closes. Safe from any thread. */
  InputStream open(String file) throws IOException;

  byte[] read(BackupManifest.Times times) throws IOException;

  /** Reads all their rows, and fails unless those are as they were written. */
  void check(List<BackupTable> tables);

  void checkTimes(BackupManifest manifest);

  /** Checks what no whole restore needs and the manifest leaves out. Returns lines to show. */
  List<String> checkOthers() throws IOException;
}
