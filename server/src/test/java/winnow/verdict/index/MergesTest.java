package winnow.verdict.index;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.LongBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.base.host.Disk;
import winnow.base.host.DiskClaim;
import winnow.base.host.DiskFile;
import winnow.base.host.DiskRoom;
import winnow.base.host.LocalDisk;
import winnow.base.row.BytesColumn;

class MergesTest {
  private static final long TABLE = 7;
  private static final long MEMORY = 400 << 10;
  private static final int PIECE_ROWS = 2000;
  private static final int PIECES = 150;

  @TempDir Path folder;

  @Test
  void noStepWritesMuchHoweverLargeTheMerge() {
    Map<String, Long> sizes = new HashMap<>();
    long largestStep = 0;
    try (KeyIndex index = open(1)) {
      for (int piece = 0; piece < PIECES; piece++) {
        grow(index);
        growthOfRuns(sizes);
        index.tidy();
        largestStep = Math.max(largestStep, growthOfRuns(sizes));
      }
    }
    long largestRun = sizes.values().stream().max(Long::compare).orElseThrow();
    assertThat(largestRun).isGreaterThan(1 << 20);
    assertThat(largestStep).isLessThan(largestRun / 3);
  }

  @Test
  void youngRunsAreMergedEarlyOnlyWhereMemoryIsShort() {
    SplittableRandom random = new SplittableRandom(1);
    List<Run> young = IntStream.range(0, 20).mapToObj(id -> randomRun(random, id)).toList();
    Budget roomy = new Budget(64 << 20);

    assertThat(roomy.firstToMerge(young.subList(0, 12), 1 << 20, true)).isNegative();
    assertThat(roomy.firstToMerge(young, 1 << 20, true)).isZero();
    assertThat(roomy.firstToMerge(young.subList(0, 4), 64 << 20, true)).isZero();
    assertThat(new Budget(4 << 20).firstToMerge(young.subList(0, 4), 1 << 20, true)).isZero();
    young.forEach(Run::close);
  }

  @Test
  void aCopyWithLittleMemoryCatchesUpInFewRuns() {
    int rows = 50_000;
    long memory = 64 << 10;
    Disk disk = new LocalDisk(folder);
    IndexFiles files = new IndexFiles(disk, "a");
    try (KeyIndex index = KeyIndex.open(files, new KeyHash(42), 64, memory, 1)) {
      for (int first = 0; first < 3 * rows; first += rows) {
        int[] offsets = IntStream.range(0, rows).toArray();
        KeyPiece piece = new KeyPiece(TABLE, first, first, offsets, keys(first, first + rows));
        index.adopt(new Stretch(List.of(piece), first + rows));
        assertThat(index.memoryBytes()).isLessThanOrEqualTo(memory);
      }
      assertThat(disk.list("keys").stream().filter(name -> name.endsWith(".run")).count())
          .isLessThan(10);
      assertHasEveryKey(index);
      index.tidy();
      index.checkpoint();
    }
    try (KeyIndex index = KeyIndex.open(files, new KeyHash(42), 64, memory, 1)) {
      assertHasEveryKey(index);
      assertThat(disk.list("keys").size()).isLessThan(10);
    }
  }

  @Test
  void aMergeBuffersLittleBesideItsShardsMemory() {
    Budget budget = new Budget(1 << 20);
    Runs runs = new Runs(new IndexFiles(new LocalDisk(folder), "a"), 1, budget);
    SplittableRandom random = new SplittableRandom(1);
    List<Run> inputs = new ArrayList<>();
    for (int i = 0; i < 6; i++) {
      inputs.add(randomRun(random, runs.takeId()));
    }
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    // The first also loads classes.
    runs.merge(runs.takeId(), inputs, false, budget.mergeBlocks()).close();
    long before = threads.getCurrentThreadAllocatedBytes();
    try (RunDraft merge = runs.merge(runs.takeId(), inputs, false, budget.mergeBlocks())) {
      assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(budget.bytes() / 3);
      try (Run merged = merge.finish()) {
        merged.verify(0, RunEntry.FINGERPRINTS);
        assertThat(merged.count()).isEqualTo(inputs.stream().mapToLong(Run::count).sum());
      }
    }
    inputs.forEach(Run::close);
  }

  private Run randomRun(SplittableRandom random, int id) {
    long[] sorted =
        random
            .longs(50_000, 0, RunEntry.FINGERPRINTS)
            .map(fingerprint -> RunEntry.of(fingerprint, KeyLog.FIRST_PAGE))
            .sorted()
            .toArray();
    Supplier<Entries> entries =
        () -> {
          LongBuffer left = LongBuffer.wrap(sorted);
          return into -> {
            int count = Math.min(Entries.CHUNK, left.remaining());
            left.get(into, 0, count);
            return count;
          };
        };
    var pages = new SlotFormat.Pages(KeyLog.FIRST_PAGE, KeyLog.FIRST_PAGE);
    var content =
        new RunDraft.Content(
            entries,
            sorted.length,
            () -> LongStream.of(sorted).map(Memtable::summand).sum(),
            pages);
    try (RunDraft draft =
        new RunDraft(
            new LocalDisk(folder),
            DiskClaim.UNLIMITED,
            "in" + id,
            id,
            id,
            content,
            false,
            Blocks.BUFFERED)) {
      return draft.finish();
    }
  }

  @Test
  void copiesOfOneShardMergeAtDifferentRows() {
    List<List<Integer>> busyPieces = new ArrayList<>();
    for (long salt : new long[] {1000, 2000, 3000}) {
      busyPieces.add(new ArrayList<>());
      try (KeyIndex index = open(salt)) {
        for (int piece = 0; piece < PIECES / 3; piece++) {
          grow(index);
          index.tidy();
          if (index.isMerging()) {
            busyPieces.getLast().add(piece);
          }
        }
      }
    }
    assertThat(busyPieces).doesNotHaveDuplicates();
  }

  @Test
  void aMergeEndsWithoutNewKeys() {
    try (KeyIndex index = open(1)) {
      growUntilMerging(index);
      for (int step = 0; step < 1000 && index.isMerging(); step++) {
        index.tidy();
      }
      assertThat(index.isMerging()).isFalse();
      assertHasEveryKey(index);
    }
  }

  @Test
  void aMergeThatIsDueAtAStartIsPaced() {
    try (KeyIndex index = open(1)) {
      for (int piece = 0; piece < PIECES; piece++) {
        grow(index);
      }
      index.checkpoint();
    }
    try (KeyIndex index = open(1)) {
      index.tidy();
      assertThat(index.isMerging()).isTrue();
    }
  }

  @Test
  void everyKeyIsFoundDuringAMergeAndAfterARestartInTheMiddleOfIt() {
    for (int start = 0; start < 8; start++) {
      try (KeyIndex index = open(1)) {
        index.tidy();
        assertHasEveryKey(index);
        growUntilMerging(index);
        assertHasEveryKey(index);
        index.checkpoint();
      }
    }
  }

  @Test
  void mergesGoOnWhileACheckpointWaitsForTheDiskAndLeaveItsRunsToIt() throws Exception {
    Disk real = new LocalDisk(folder);
    CountDownLatch waits = new CountDownLatch(1);
    CountDownLatch mayGoOn = new CountDownLatch(1);
    InvocationHandler slowSync =
        (_, method, arguments) -> {
          if (method.getName().equals("syncFolder")) {
            waits.countDown();
            mayGoOn.await();
          }
          return method.invoke(real, arguments);
        };
    Disk slow =
        (Disk)
            Proxy.newProxyInstance(
                Disk.class.getClassLoader(), new Class<?>[] {Disk.class}, slowSync);
    IndexFiles files = new IndexFiles(slow, "a");
    long checkpointed;
    try (KeyIndex index = KeyIndex.open(files, new KeyHash(42), 64, MEMORY, 1)) {
      growUntilMerging(index);
      checkpointed = index.judged();
      var checkpoint = CompletableFuture.runAsync(index::checkpoint, Thread::startVirtualThread);
      waits.await();
      for (int piece = 0; piece < PIECES; piece++) {
        grow(index);
        index.tidy();
      }
      assertThat(index.keepsReplacedRuns()).isTrue();
      assertThat(real.list("keys")).hasSizeLessThan(30);
      mayGoOn.countDown();
      checkpoint.get();
      assertThat(index.keepsReplacedRuns()).isTrue();
    }
    try (KeyIndex index = KeyIndex.open(files, new KeyHash(42), 64, MEMORY, 1)) {
      assertThat(index.judged()).isEqualTo(checkpointed);
      assertHasEveryKey(index);
      while (!index.keepsReplacedRuns()) {
        grow(index);
        index.tidy();
      }
      int withReplaced = real.list("keys").size();
      index.checkpoint();
      assertThat(index.keepsReplacedRuns()).isFalse();
      assertThat(real.list("keys")).hasSizeLessThan(withReplaced);
    }
  }

  /** Release 0.2.0 wrote these files from the same keys, 1,400 of them. */
  @Test
  void runsOfTheFirstFormatAreSearchedAndMergedWithNewOnes() throws Exception {
    Path stored = Path.of(getClass().getResource("version1").toURI());
    Disk source = new LocalDisk(stored);
    Disk disk = new LocalDisk(folder);
    for (String name : source.list("keys")) {
      disk.replace("keys/" + name, source.readAll("keys/" + name));
    }
    List<String> oldRuns = disk.list("keys").stream().filter(n -> n.endsWith(".run")).toList();
    IndexFiles files = new IndexFiles(disk, "a");
    try (KeyIndex index = KeyIndex.open(files, new KeyHash(42), 64, MEMORY, 1)) {
      assertThat(index.keys()).isEqualTo(1400);
      assertThat(disk.list("keys")).containsAll(oldRuns);
      index.tidy();
      index.scrub();
      assertHasEveryKey(index);
      for (int piece = 0; piece < PIECES / 3; piece++) {
        grow(index);
        index.tidy();
      }
      index.checkpoint();
      assertThat(disk.list("keys")).doesNotContainAnyElementsOf(oldRuns);
      assertHasEveryKey(index);
    }
  }

  @Test
  void aMergeIsGivenUpWhenItsRoomGoesAndMadeOnceThatIsBack() {
    long[] freeBytes = {1L << 40};
    DiskRoom room = new DiskRoom(() -> freeBytes[0], 1 << 20);
    IndexFiles files = new IndexFiles(new LocalDisk(folder), room, "a");
    try (KeyIndex index = KeyIndex.open(files, new KeyHash(42), 64, MEMORY, 1)) {
      growUntilMerging(index);
      int withDraft = files.disk().list("keys").size();

      freeBytes[0] = 0;
      room.measure();
      index.tidy();
      assertThat(files.disk().list("keys")).hasSizeLessThan(withDraft);
      for (int piece = 0; piece < PIECES / 3; piece++) {
        grow(index);
        index.tidy();
        assertThat(index.isMerging()).isFalse();
      }
      assertHasEveryKey(index);

      freeBytes[0] = 1L << 40;
      room.measure();
      growUntilMerging(index);
      assertHasEveryKey(index);
    }
    assertThat(room.tryClaim(freeBytes[0] - room.keptBytes(DiskRoom.Use.REWRITE))).isTrue();
  }

  private KeyIndex open(long salt) {
    IndexFiles files = new IndexFiles(new LocalDisk(folder), "salt" + salt);
    return KeyIndex.open(files, new KeyHash(42), 64, MEMORY, salt);
  }

  private static void growUntilMerging(KeyIndex index) {
    do {
      assertThat(index.keys()).as("keys without a paced merge").isLessThan(1_000_000);
      grow(index);
      index.tidy();
    } while (!index.isMerging());
  }

  private static void grow(KeyIndex index) {
    int first = (int) index.judged();
    int[] offsets = IntStream.range(0, PIECE_ROWS).toArray();
    KeyPiece piece = new KeyPiece(TABLE, first, first, offsets, keys(first, first + PIECE_ROWS));
    index.judge(piece, seq -> assertThat(seq).as("a new key lost").isNegative());
  }

  private static void assertHasEveryKey(KeyIndex index) {
    int count = (int) index.judged();
    List<Winner> found = index.find(TABLE, keys(0, count), 0, count);
    assertThat(found.stream().map(winner -> winner == null ? -1 : (int) winner.seq()).toList())
        .isEqualTo(IntStream.range(0, count).boxed().toList());
  }

  private static BytesColumn keys(int from, int to) {
    return BytesColumn.of(IntStream.range(from, to).mapToObj(i -> "k" + i).toArray(String[]::new));
  }

  /** Notes the runs' sizes, and returns how many bytes they have gained. */
  private long growthOfRuns(Map<String, Long> sizes) {
    Disk disk = new LocalDisk(folder);
    long growth = 0;
    for (String name : disk.list("keys")) {
      if (name.endsWith(".run")) {
        try (DiskFile file = disk.open("keys/" + name)) {
          growth += file.size() - sizes.getOrDefault(name, 0L);
          sizes.put(name, file.size());
        }
      }
    }
    return growth;
  }
}
