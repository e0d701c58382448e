package winnow.tools.backup;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.tools.client.Problems;

/** A folder that {@code winnow backup} has finished a run into. */
record FolderSource(
    Path folder, @Nullable BackupManifest manifest, BackupTable.@Nullable Version1 old)
    implements BackupSource {
  static FolderSource of(Path folder) throws IOException {
    BackupManifest manifest = BackupManifest.read(folder);
    BackupTable.Version1 old = BackupTable.readOld(folder);
    if (old == null && (manifest == null || manifest.cut() == null)) {
      throw manifest == null
          ? Problems.of(folder + " holds no backup")
          : Problems.of("the backup in " + folder + " is unfinished", "Run winnow backup again.");
    }
    return new FolderSource(folder, manifest, old);
  }

  @Override
  public @Nullable BackupManifest earlier(BackupManifest last, String cutName) throws IOException {
    return last.asOf(folder, cutName);
  }

  @Override
  public InputStream open(String file) throws IOException {
    return Files.newInputStream(folder.resolve(file));
  }

  @Override
  public byte[] read(BackupManifest.Times times) throws IOException {
    return Files.readAllBytes(folder.resolve(times.file()));
  }

  @Override
  public void check(List<BackupTable> tables) {
    tables.parallelStream().forEach(saved -> saved.check(folder));
  }

  @Override
  public void checkTimes(BackupManifest checked) {
    checked.checkTimes(folder);
  }

  @Override
  public List<String> checkOthers() throws IOException {
    BackupManifest.checkEarlierCuts(folder);
    return List.of();
  }
}
