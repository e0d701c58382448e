package winnow.index;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Everything that leads from a fingerprint to blocks of the key log: the filter, the memtable and
 * the runs. Guarded by its index's lock, except where it says otherwise.
 */
final class Runs implements AutoCloseable {
  private final IndexFiles files;
  private final long salt;
  private List<Run> runs = List.of();
  private final long[] passers = new long[KeyIndex.CHUNK_ROWS];
  private int nextId;
  private Memtable memtable;

  /** Null from a restart until it is built again. Every key is then looked for in the runs. */
  private @Nullable Filter filter;

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping reads that warm the cache.
  private long touched;

  Runs(IndexFiles files, long salt, Budget budget) {
    this.files = files;
    this.salt = salt;
    this.memtable = new Memtable(budget.memtableBytes() / 16 + 1024);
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

  Filter.Size filterSize() {
    return filter == null ? Filter.Size.NONE : filter.size();
  }

  long memoryBytes() {
    return filterSize().bytes() + memtable.bytes();
  }

  /**
   * Adds fingerprints to the filter, and notes which may have been there. The caller must then
   * {@link #add} each one that it does not find.
   */
  void screen(long[] fingerprints, int count, boolean[] maybeKnown) {
    Filter screen = filter;
    for (int i = 0; i < count; i++) {
      touched += memtable.touch(fingerprints[i]);
      touched += screen == null ? 0 : screen.touch(fingerprints[i]);
    }
    int passed = 0;
    for (int i = 0; i < count; i++) {
      maybeKnown[i] = screen == null || screen.add(fingerprints[i]);
      passers[passed] = fingerprints[i];
      passed += maybeKnown[i] ? 1 : 0;
    }
    // When nearly all pass it is a replay, which mostly needs no run, so none is read ahead.
    for (int run = 0; run < runs.size() && passed < count * 7 / 8; run++) {
      touched += runs.get(run).touch(passers, passed);
    }
  }

  boolean mayContain(long fingerprint) {
    return filter == null || filter.mayContain(fingerprint);
  }

  /** Sets {@code into} to the blocks that the memtable nominates. */
  void nominateRecent(long fingerprint, Pages into) {
    into.clear();
    memtable.nominate(fingerprint, into);
  }

  /** Sets {@code into} to the blocks that the runs nominate. */
  void nominateOld(long fingerprint, Pages into) {
    into.clear();
    for (int i = 0; i < runs.size(); i++) {
      touched += runs.get(i).touch(fingerprint);
    }
    for (int i = 0; i < runs.size(); i++) {
      runs.get(i).nominate(fingerprint, into);
    }
  }

  /** Adds an entry. Returns true if that wrote all entries so far to a run. */
  boolean add(long entry, Budget budget) {
    memtable.add(entry);
    if (!memtable.isFull()) {
      return false;
    }
    replace(runs.size(), 0, write(takeId(), memtable.sort(), memtable.count()));
    int bytes = Math.min(budget.memtableBytes(), memtable.bytes() * 4) & -Long.BYTES;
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
    Entries merged = Entries.merge(inputs.stream().map(Run::entries).toList());
    return write(id, merged, inputs.stream().mapToLong(Run::count).sum());
  }

  void replace(int first, int count, Run replacement) {
    List<Run> changed = new ArrayList<>(runs);
    changed.subList(first, first + count).clear();
    changed.add(first, replacement);
    runs = List.copyOf(changed);
  }

  /** Completes a filter that has the first {@code included} runs, and starts to use it. */
  void install(Filter built, int included) {
    for (Run run : runs.subList(included, runs.size())) {
      built.addAll(run.entries());
    }
    memtable.addTo(built);
    filter = built;
  }

  @Override
  public void close() {
    runs.forEach(Run::close);
  }

  private Run write(int id, Entries entries, long count) {
    return Run.write(files.disk(), files.run(id), id, salt + id + 1, entries, count);
  }
}
