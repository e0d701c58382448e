package winnow.verdict.index;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.base.host.LocalDisk;
import winnow.base.row.BytesColumn;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.base.wire.ClusterLevel;

/** Two folders go on from one checkpoint, and then one gets some of the other's files. */
class MixedFilesTest {
  private static final long TABLE = 7;
  private static final int KEYS = 20_000;

  @TempDir Path root;
  private final SplittableRandom salts = new SplittableRandom(1);

  @ParameterizedTest
  @ValueSource(strings = {"*.log", "*.{manifest,run}"})
  void filesThatWentOnFromTheSameCheckpointElsewhereAreRefused(String glob) throws IOException {
    add("ours", "a");
    copy("ours", "theirs", "*");
    add("ours", "b");
    add("theirs", "c");

    copy("theirs", "ours", glob);

    assertThatThrownBy(
            () -> {
              try (KeyIndex index = open("ours", "range")) {
                index.find(TABLE, keys("b"), 0, KEYS);
                index.find(TABLE, keys("c"), 0, KEYS);
              }
            })
        .isInstanceOfSatisfying(
            WinnowException.class,
            refusal -> assertThat(refusal.state()).isEqualTo(SqlState.DATA_CORRUPTED));
  }

  @Test
  void theKeysOfEveryOpeningAreFound() {
    for (String prefix : new String[] {"a", "b", "c"}) {
      add("ours", prefix);
      try (KeyIndex idle = open("ours", "range")) {
        idle.checkpoint();
      }
    }
    assertFindsAll();
  }

  @Test
  void theFilesOfAnotherRangeAreRefused() {
    add("ours", "a");
    LocalDisk disk = new LocalDisk(root.resolve("ours"));
    for (String name : disk.list("keys")) {
      disk.rename("keys/" + name, "keys/" + name.replace("range", "other"));
    }
    assertThatThrownBy(() -> open("ours", "other").close()).hasMessageContaining("another shard");
  }

  /** At the lowest level the codec refuses whatever the earlier release could not read. */
  @Test
  void anIndexOpensBeforeAndAfterTheUpgradeIsFinalized() {
    ClusterLevel.begin(ClusterLevel.LOWEST, _ -> {});
    try {
      add("ours", "a");
      add("ours", "b");
    } finally {
      ClusterLevel.reached(ClusterLevel.highest());
    }
    add("ours", "c");
    assertFindsAll();
  }

  private void assertFindsAll() {
    try (KeyIndex all = open("ours", "range")) {
      for (String prefix : new String[] {"a", "b", "c"}) {
        assertThat(all.find(TABLE, keys(prefix), 0, KEYS)).doesNotContainNull();
      }
    }
  }

  private void add(String folder, String prefix) {
    try (KeyIndex index = open(folder, "range")) {
      int[] offsets = IntStream.range(0, KEYS).toArray();
      index.judge(new KeyPiece(TABLE, 100, index.judged(), offsets, keys(prefix)), _ -> {});
      index.tidy();
      index.checkpoint();
    }
  }

  private KeyIndex open(String folder, String stem) {
    IndexFiles files = new IndexFiles(new LocalDisk(root.resolve(folder)), stem);
    return KeyIndex.open(files, new KeyHash(42), 64, 32 << 10, salts.nextLong());
  }

  private static BytesColumn keys(String prefix) {
    return BytesColumn.of(
        IntStream.range(0, KEYS).mapToObj(i -> prefix + "-" + i).toArray(String[]::new));
  }

  private void copy(String from, String to, String glob) throws IOException {
    Path target = Files.createDirectories(root.resolve(to).resolve("keys"));
    try (var files = Files.newDirectoryStream(root.resolve(from).resolve("keys"), glob)) {
      for (Path file : files) {
        Files.copy(file, target.resolve(file.getFileName()), REPLACE_EXISTING);
      }
    }
  }
}
