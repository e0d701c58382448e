package winnow.index;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * Everything that leads from a fingerprint to blocks of the key log: the filter, the memtable and
 * the runs. Guarded by its index's lock, except where it says otherwise.
 */
final class Runs implements AutoCloseable {
  /** The runs that a checkpoint names, which have every key of the blocks before a page. */
  record Prefix(List<Run> runs, int indexedPage) {}

  /** A run that came from the memtable, and where the key log's indexed part ended before it. */
  private record Young(Run run, int fromPage) {}

  /** So many are usually made before a merge replaces them. */
  private static final int MAX_YOUNG_RUNS = 4;

  /** A run with fewer is within one page of the disk, so leaving it out saves nothing. */
  private static final int MIN_YOUNG_ENTRIES = 400;

  private final IndexFiles files;
  private final long salt;
  private List<Run> runs = List.of();
  private final Filter filter = new Filter();
  private int nextId;
  private int lastPage;
  private int indexedPage = KeyLog.FIRST_PAGE;

  /** The newest runs, oldest first, while they are neither merged nor named by a checkpoint. */
  private final Deque<Young> young = new ArrayDeque<>();

  private Memtable memtable;

  Runs(IndexFiles files, long salt, Budget budget) {
    this.files = files;
    this.salt = salt;
    this.memtable = new Memtable(budget.memtableBytes() / 16);
  }

  void open(List<Run.Shape> shapes, int endPage) {
    indexedPage = endPage;
    for (Run.Shape shape : shapes) {
      replace(runs.size(), 0, Run.open(files.disk(), files.run(shape.id()), shape));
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
        runs.subList(0, runs.size() - young.size()),
        young.isEmpty() ? indexedPage : young.getFirst().fromPage);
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

  /** Adds an entry, which the filter must have. Returns whether there is room for another. */
  boolean add(long entry) {
    memtable.add(entry);
    lastPage = Entry.page(entry);
    return !memtable.isFull();
  }

  /** Writes the run that stands for the memtable. Needs no lock, so long as nothing is added. */
  Run writeMemtable(int id) {
    return write(id, memtable.sorted(), memtable.count(), true);
  }

  void replaceMemtable(Run run, Budget budget) {
    replace(runs.size(), 0, run);
    young.add(new Young(run, indexedPage));
    if (run.count() < MIN_YOUNG_ENTRIES) {
      young.clear();
    } else if (young.size() > MAX_YOUNG_RUNS) {
      young.remove();
    }
    indexedPage = lastPage;
    int bytes = Math.min(budget.memtableBytes(), memtable.bytes() * 4);
    if (bytes == memtable.bytes()) {
      memtable.clear();
    } else {
      memtable = new Memtable(bytes);
    }
  }

  int takeId() {
    return nextId++;
  }

  /** Writes the run that stands for these. Needs no lock. */
  Run merge(int id, List<Run> inputs) {
    Entries merged =
        Entries.merge(inputs.stream().map(run -> run.entries(0, Entry.FINGERPRINTS)).toList());
    return write(id, merged, inputs.stream().mapToLong(Run::count).sum(), false);
  }

  void replace(int first, int count, Run replacement) {
    List<Run> changed = new ArrayList<>(runs);
    List<Run> replaced = changed.subList(first, first + count);
    young.removeIf(candidate -> replaced.contains(candidate.run));
    replaced.clear();
    changed.add(first, replacement);
    runs = List.copyOf(changed);
  }

  /**
   * Completes a part of the filter that has the first {@code included} runs, and starts to use it.
   */
  void install(int part, Filter.Part built, int included) {
    long from = Filter.start(part);
    long to = Filter.start(part + 1);
    for (Run run : runs.subList(included, runs.size())) {
      built.addAll(run.entries(from, to));
    }
    memtable.addTo(built, from, to);
    filter.replace(part, built);
  }

  @Override
  public void close() {
    runs.forEach(Run::close);
  }

  private Run write(int id, Entries entries, long count, boolean shortLived) {
    return Run.write(files.disk(), files.run(id), id, salt + id + 1, entries, count, shortLived);
  }
}
