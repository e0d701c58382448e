package winnow.index;

import java.util.ArrayList;
import java.util.List;

/**
 * Everything that leads from a fingerprint to blocks of the key log: the filter, the memtable and
 * the runs. Guarded by its index's lock, except where it says otherwise.
 */
final class Runs implements AutoCloseable {
  private final IndexFiles files;
  private final long salt;
  private List<Run> runs = List.of();
  private final Filter filter = new Filter();
  private int nextId;
  private Memtable memtable;

  Runs(IndexFiles files, long salt, Budget budget) {
    this.files = files;
    this.salt = salt;
    this.memtable = new Memtable(budget.memtableBytes() / 16);
  }

  void open(List<Run.Shape> shapes) {
    for (Run.Shape shape : shapes) {
      replace(runs.size(), 0, Run.open(files.disk(), files.run(shape.id()), shape));
      nextId = Math.max(nextId, shape.id() + 1);
    }
  }

  /** Oldest first. The list never changes. */
  List<Run> list() {
    return runs;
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

  /**
   * Adds an entry, which the filter must have. Returns true if that wrote all entries so far to a
   * run.
   */
  boolean add(long entry, Budget budget) {
    memtable.add(entry);
    if (!memtable.isFull()) {
      return false;
    }
    replace(runs.size(), 0, write(takeId(), memtable.sorted(), memtable.count()));
    int bytes = Math.min(budget.memtableBytes(), memtable.bytes() * 4);
    if (bytes == memtable.bytes()) {
      memtable.clear();
    } else {
      memtable = new Memtable(bytes);
    }
    return true;
  }

  int takeId() {
    return nextId++;
  }

  /** Writes the run that stands for these. Needs no lock. */
  Run merge(int id, List<Run> inputs) {
    Entries merged =
        Entries.merge(inputs.stream().map(run -> run.entries(0, Entry.FINGERPRINTS)).toList());
    return write(id, merged, inputs.stream().mapToLong(Run::count).sum());
  }

  void replace(int first, int count, Run replacement) {
    List<Run> changed = new ArrayList<>(runs);
    changed.subList(first, first + count).clear();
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

  private Run write(int id, Entries entries, long count) {
    return Run.write(files.disk(), files.run(id), id, salt + id + 1, entries, count);
  }
}
