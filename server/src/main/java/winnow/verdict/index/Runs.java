package winnow.verdict.index;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import winnow.base.host.DiskRoom;

/**
 * Everything that leads from a fingerprint to blocks of the key log: the filter, the memtable and
 * the runs. Guarded by its index's lock, except where it says otherwise.
 */
final class Runs implements AutoCloseable {
  /** The runs that a checkpoint names, which have every key of the blocks before a page. */
  record Prefix(List<Run> runs, int indexedPage) {}

  /** The runs, oldest first, in two lists. */
  record Ages(List<Run> old, List<Run> young) {}

  /** A run with fewer is within one page of the disk, so leaving it out saves nothing. */
  private static final int MIN_YOUNG_ENTRIES = 400;

  private final IndexFiles files;
  private final long salt;
  private List<Run> runs = List.of();
  private volatile List<Run> retired = List.of();
  private final Filter filter = new Filter();
  private int nextId;
  private int lastPage;
  private int indexedPage = KeyLog.FIRST_PAGE;

  /**
   * One number for each of the newest runs, which no checkpoint names: where the key log's indexed
   * part ended before it.
   */
  private final List<Integer> youngFromPages = new ArrayList<>();

  private Memtable memtable;

  Runs(IndexFiles files, long salt, Budget budget) {
    this.files = files;
    this.salt = salt;
    this.memtable = new Memtable(budget.firstMemtableBytes(salt));
  }

  void open(List<Run.Shape> shapes, int endPage) {
    indexedPage = endPage;
    for (Run.Shape shape : shapes) {
      splice(runs.size(), 0, Run.open(files.disk(), files.run(shape.id()), shape));
      nextId = Math.max(nextId, shape.id() + 1);
    }
  }

  /** Oldest first. The list never changes. */
  List<Run> list() {
    return runs;
  }

  /**
   * All but the young runs. Those are cheaper to make again from the key log after a crash than to
   * write to the disk.
   */
  Prefix worthKeeping() {
    return new Prefix(
        ages().old, youngFromPages.isEmpty() ? indexedPage : youngFromPages.getFirst());
  }

  Ages ages() {
    int old = runs.size() - youngFromPages.size();
    return new Ages(runs.subList(0, old), runs.subList(old, runs.size()));
  }

  long memoryBytes() {
    return filter.bytes() + memtable.bytes();
  }

  Filter filter() {
    return filter;
  }

  Memtable memtable() {
    return memtable;
  }

  /** Notes that the memtable has entries up to this page, which the filter must have too. */
  void entered(int page) {
    lastPage = page;
  }

  /** Writes the run that stands for the memtable. Needs no lock, so long as nothing is added. */
  Run writeMemtable(int id) {
    var pages = new SlotFormat.Pages(indexedPage, lastPage);
    try (RunDraft draft =
        draft(
            id,
            new RunDraft.Content(memtable::sorted, memtable.count(), memtable::sum, pages),
            true,
            Blocks.BUFFERED)) {
      return draft.finish();
    }
  }

  void replaceMemtable(Run run, int maxBytes) {
    splice(runs.size(), 0, run);
    youngFromPages.add(indexedPage);
    if (run.count() < MIN_YOUNG_ENTRIES) {
      youngFromPages.clear();
    }
    indexedPage = lastPage;
    renewMemtable(maxBytes);
  }

  /** The memtable must be empty, or written. */
  void renewMemtable(int maxBytes) {
    int bytes = Math.min(maxBytes, memtable.bytes() * 4);
    if (bytes == memtable.bytes()) {
      memtable.clear();
    } else {
      memtable = new Memtable(bytes);
    }
  }

  /** The memtable must be empty. It has this size until it is next renewed. */
  void enlargeMemtable(int bytes) {
    memtable = new Memtable(bytes);
  }

  /** About the most that a run with so many entries takes on disk. */
  static long likelyBytes(long entries) {
    return entries * Long.BYTES;
  }

  DiskRoom room() {
    return files.room();
  }

  /** Deletes a run that was never finished. Needs no lock. */
  void deleteDraft(int id) {
    files.disk().delete(files.run(id));
  }

  int takeId() {
    return nextId++;
  }

  /** Begins the run that stands for these. Needs no lock. */
  RunDraft merge(int id, List<Run> inputs, boolean young, int bufferedBlocks) {
    Supplier<Entries> merged =
        () ->
            Entries.merge(
                inputs.stream()
                    .map(run -> run.entries(0, RunEntry.FINGERPRINTS, bufferedBlocks))
                    .toList());
    long count = inputs.stream().mapToLong(Run::count).sum();
    var pages =
        new SlotFormat.Pages(
            inputs.getFirst().shape().pages().first(), inputs.getLast().shape().pages().last());
    LongSupplier sum = () -> inputs.stream().mapToLong(Run::sum).sum();
    return draft(id, new RunDraft.Content(merged, count, sum, pages), young, bufferedBlocks);
  }

  /** Puts a run in the place of some neighbours. Once it is not young, no earlier one is. */
  void replace(List<Run> inputs, Run merged, boolean young) {
    int first = runs.indexOf(inputs.getFirst());
    int firstYoung = first - (runs.size() - youngFromPages.size());
    int from = young && firstYoung >= 0 ? firstYoung + 1 : 0;
    youngFromPages.subList(from, Math.max(0, firstYoung + inputs.size())).clear();
    splice(first, inputs.size(), merged);
  }

  /** Replaced runs that the last checkpoint, or one under way, may name. Needs no lock. */
  List<Run> retired() {
    return retired;
  }

  void retire(List<Run> replaced) {
    retired = Stream.concat(retired.stream(), replaced.stream()).toList();
  }

  /** A checkpoint that began after these were retired is durable. */
  void forget(List<Run> needless) {
    retired = retired.stream().filter(run -> !needless.contains(run)).toList();
  }

  /** Closes and deletes runs that nothing lists or reads. Needs no lock. */
  void delete(List<Run> needless) {
    needless.forEach(Run::close);
    needless.forEach(run -> files.disk().delete(run.name()));
  }

  /**
   * Completes a part of the filter that has the first {@code included} runs, and starts to use it.
   */
  void install(int part, Filter.Part built, int included) {
    built.addAll(entriesOf(runs.subList(included, runs.size()), part));
    memtable.addTo(built, Filter.start(part), Filter.start(part + 1));
    filter.replace(part, built);
  }

  /** What some runs have for one part of the filter. Needs no lock. */
  static List<Entries> entriesOf(List<Run> some, int part) {
    return some.stream()
        .map(run -> run.entries(Filter.start(part), Filter.start(part + 1)))
        .toList();
  }

  @Override
  public void close() {
    filter.clear();
    runs.forEach(Run::close);
    retired.forEach(Run::close);
  }

  private void splice(int first, int count, Run replacement) {
    List<Run> changed = new ArrayList<>(runs);
    changed.subList(first, first + count).clear();
    changed.add(first, replacement);
    runs = List.copyOf(changed);
  }

  private RunDraft draft(int id, RunDraft.Content content, boolean young, int bufferedBlocks) {
    // Merges claim their room beforehand, and a memtable must be written whatever is left.
    return new RunDraft(
        files.disk(),
        files.room()::noteWritten,
        files.run(id),
        id,
        salt + id + 1,
        content,
        young,
        bufferedBlocks);
  }
}
