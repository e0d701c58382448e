package winnow.index;

import java.util.List;
import java.util.function.LongConsumer;
import winnow.host.Disk;

/** What two other designs of a shard share with the key index. They exist to be measured. */
public abstract class Trial implements AutoCloseable {
  final IndexFiles files;
  final KeyHash hash = new KeyHash(1);
  final Budget budget;
  final Runs runs;
  final long[] fingerprints = new long[KeyIndex.CHUNK_ROWS];
  private long keys;
  private boolean untidy = true;

  Trial(Disk disk, long memoryBytes) {
    files = new IndexFiles(disk, "trial");
    budget = new Budget(memoryBytes);
    runs = new Runs(files, 1, budget);
  }

  /** Takes, untimed, what the rest of a cluster would provide: raw rows, or the verdicts. */
  public abstract void prepare(Piece piece, boolean[] loses);

  public final void judge(Piece piece, LongConsumer losers) {
    if (untidy) {
      tidy();
    }
    for (int from = 0; from < piece.rows(); from += fingerprints.length) {
      int count = Math.min(fingerprints.length, piece.rows() - from);
      for (int i = 0; i < count; i++) {
        long keyHash = hash.of(piece.table(), piece.keys(), from + i);
        fingerprints[i] = Entry.fingerprintOfHash(keyHash, Entry.FINGERPRINT_BITS);
      }
      judgeChunk(piece, from, count, losers);
    }
  }

  public void sync() {
    runs.list().forEach(Run::sync);
  }

  @Override
  public void close() {
    runs.close();
  }

  abstract void judgeChunk(Piece piece, int first, int count, LongConsumer losers);

  abstract boolean probes();

  final void enter(long fingerprint, int page) {
    untidy |= runs.add(Entry.of(fingerprint, page), budget);
    keys++;
  }

  private void tidy() {
    untidy = false;
    Filter.Size wanted = budget.filterSize(runs.filterSize(), keys);
    if (probes() && !wanted.equals(runs.filterSize())) {
      runs.install(new Filter(wanted), 0);
    }
    int first = budget.firstToMerge(runs.list(), keys);
    if (first >= 0) {
      List<Run> inputs = runs.list().subList(first, runs.list().size());
      runs.replace(first, inputs.size(), runs.merge(runs.takeId(), inputs));
      inputs.forEach(Run::close);
      inputs.forEach(run -> files.disk().delete(run.name()));
    }
  }
}
