package winnow.index;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import winnow.row.BytesColumn;
import winnow.row.SqlState;
import winnow.row.WinnowException;

/**
 * The exact index of the winners in one range of hashes, on disk and within a memory budget.
 *
 * <p>One thread at a time judges, one does the upkeep ({@link #tidy} and {@link #checkpoint}), and
 * any may read. The lock is fair and held for a few hundred keys at most, so none waits long. After
 * any failure, above all DATA_CORRUPTED, every call fails until the index is opened again.
 */
public final class KeyIndex implements AutoCloseable {
  static final int CHUNK_ROWS = 256;
  private static final int MAX_STRETCH_RECORDS = 1 << 20;

  private final IndexFiles files;
  private final KeyHash hash;
  private final int fingerprintBits;
  private final long salt;
  private final KeyLog log;
  private final Runs runs;
  private final ReentrantLock lock = new ReentrantLock(true);
  private final KeyLog.Cursor judgeCursor;
  private final KeyLog.Cursor lookupCursor;
  private final Pages nominated = new Pages();
  private final long[] fingerprints = new long[CHUNK_ROWS];
  private final boolean[] maybeKnown = new boolean[CHUNK_ROWS];
  private final Map<Long, Long> keysByTable = new ConcurrentSkipListMap<>();

  private volatile Budget budget;
  private volatile long judged;
  private volatile long checkpointed;
  private volatile boolean untidy = true;
  private volatile @Nullable WinnowException failure;
  private int indexedPage = KeyLog.FIRST_PAGE;

  /** Whether the judge's cursor is on the winner of the key that it judged last. */
  private boolean following;

  private KeyIndex(
      IndexFiles files, KeyHash hash, int bits, long salt, KeyLog log, long memoryBytes) {
    this.files = files;
    this.hash = hash;
    this.fingerprintBits = bits;
    this.salt = salt;
    this.log = log;
    this.budget = new Budget(memoryBytes);
    this.runs = new Runs(files, salt, budget);
    this.judgeCursor = log.new Cursor();
    this.lookupCursor = log.new Cursor();
  }

  /**
   * Opens an index at its last checkpoint, or an empty one if it has none.
   *
   * @param fingerprintBits from 8 to 64; entries have room for 36, and more are not used
   * @param salt a random number, which a new index seals its blocks with
   * @throws WinnowException DATA_CORRUPTED if the files are damaged, or were made for another hash
   */
  public static KeyIndex open(
      IndexFiles files, KeyHash hash, int fingerprintBits, long memoryBytes, long salt) {
    int bits = Math.min(fingerprintBits, Entry.FINGERPRINT_BITS);
    if (!files.disk().exists(files.manifest())) {
      files.delete();
      KeyLog log = KeyLog.create(files.disk(), files.log(), salt);
      KeyIndex index = new KeyIndex(files, hash, bits, salt, log, memoryBytes);
      index.resizeFilter();
      return index;
    }
    Manifest manifest = Manifest.read(files.disk(), files.manifest());
    if (manifest.hashSeed() != hash.seed() || manifest.fingerprintBits() != bits) {
      throw Damage.in(files.manifest(), "it was made for another hash");
    }
    KeyLog log = KeyLog.open(files.disk(), files.log(), manifest.salt(), manifest.endPage());
    KeyIndex index = new KeyIndex(files, hash, bits, manifest.salt(), log, memoryBytes);
    try {
      index.recover(manifest);
    } catch (RuntimeException failure) {
      index.close();
      throw failure;
    }
    return index;
  }

  /** Every row numbered below this has been judged. */
  public long judged() {
    return judged;
  }

  public long keys() {
    return keysByTable.values().stream().mapToLong(Long::longValue).sum();
  }

  /** How many keys it holds, by table id. It never waits for the lock. */
  public Map<Long, Long> keysByTable() {
    return Collections.unmodifiableMap(keysByTable);
  }

  public long memoryBytes() {
    return lockedGet(runs::memoryBytes);
  }

  /** Changes the budget, which the next {@link #tidy} keeps to. */
  public void limitMemory(long bytes) {
    if (bytes != budget.bytes()) {
      budget = new Budget(bytes);
      untidy = true;
    }
  }

  /** What stopped this index, if anything has. */
  public @Nullable WinnowException failure() {
    return failure;
  }

  /**
   * Judges rows. The caller has passed every earlier row of the range, and may pass any again.
   *
   * @param losers takes the number of each row whose key is held at a lower number
   */
  public void judge(Piece piece, LongConsumer losers) {
    for (int from = 0; from < piece.rows(); from += CHUNK_ROWS) {
      int first = from;
      int count = Math.min(CHUNK_ROWS, piece.rows() - from);
      for (int i = 0; i < count; i++) {
        fingerprints[i] = fingerprint(hash.of(piece.table(), piece.keys(), from + i));
      }
      locked(() -> judgeChunk(piece, first, count, losers));
    }
  }

  /** Notes that the range has no more rows below this number. */
  public void advance(long seq) {
    locked(() -> judged = Math.max(judged, seq));
  }

  /** The winner of one key, whatever its number, or null if none is judged yet. */
  public @Nullable Winner find(long table, BytesColumn wanted, int row) {
    long fingerprint = fingerprint(hash.of(table, wanted, row));
    Winner[] found = new Winner[1];
    KeyLog.Cursor at = lookupCursor;
    locked(
        () -> {
          if (runs.mayContain(fingerprint) && search(at, fingerprint, table, wanted, row)) {
            found[0] = new Winner(at.seq(), at.extent, at.offset);
          }
        });
    return found[0];
  }

  /**
   * The winners of a range from {@code fromSeq} on, for another index to catch up with.
   *
   * @param untilSeq where to stop, unless judging or {@code maxBytes} stops it sooner
   * @param tables which tables to include
   */
  public Stretch winners(
      HashRange range, long fromSeq, long untilSeq, long maxBytes, LongPredicate tables) {
    long endSeq = Math.min(untilSeq, judged);
    StretchBuilder stretch = new StretchBuilder();
    KeyLog.Cursor at = log.new Cursor();
    locked(() -> at.seek(fromSeq));
    for (int scanned = 0;
        lockedGet(() -> copyChunk(at, range, fromSeq, endSeq, tables, stretch)); ) {
      scanned += CHUNK_ROWS;
      if (at.seq() >= fromSeq
          && (stretch.sizeBytes() >= maxBytes || scanned >= MAX_STRETCH_RECORDS)) {
        return stretch.build(at.seq() + 1);
      }
    }
    return stretch.build(endSeq);
  }

  /** Whether {@link #tidy} may have something to do. */
  public boolean isUntidy() {
    return untidy;
  }

  /** Whether a crash now would lose some judging. */
  public boolean isAheadOfCheckpoint() {
    return judged > checkpointed;
  }

  /** Sizes the filter and merges runs, as far as that is due. Judging goes on meanwhile. */
  public void tidy() {
    untidy = false;
    guarded(
        () -> {
          resizeFilter();
          mergeRuns();
        });
  }

  /** Makes everything judged so far survive a crash. */
  public void checkpoint() {
    List<Run> named = new ArrayList<>();
    Manifest manifest =
        lockedGet(
            () -> {
              log.flush();
              named.addAll(runs.list());
              return new Manifest(
                  hash.seed(),
                  fingerprintBits,
                  salt,
                  judged,
                  log.openPage(),
                  indexedPage,
                  named.stream().map(Run::shape).toList(),
                  new TreeMap<>(keysByTable));
            });
    guarded(
        () -> {
          log.sync();
          named.forEach(Run::sync);
          files.syncFolder();
          manifest.write(files.disk(), files.manifest());
          checkpointed = manifest.judged();
        });
  }

  /** Closes the files, without a checkpoint. No upkeep may be running. */
  @Override
  public void close() {
    lock.lock();
    try {
      failure = new WinnowException(SqlState.UNAVAILABLE, "the key index is closed");
      runs.close();
      log.close();
    } finally {
      lock.unlock();
    }
  }

  private void recover(Manifest manifest) {
    runs.open(manifest.runs());
    List<String> kept = new ArrayList<>(List.of(files.manifest(), files.log()));
    runs.list().forEach(run -> kept.add(run.name()));
    files.deleteIf(file -> !kept.contains(file));
    judged = manifest.judged();
    checkpointed = manifest.judged();
    indexedPage = manifest.indexedPage();
    keysByTable.putAll(manifest.keysByTable());
    KeyLog.Cursor at = judgeCursor;
    for (at.load(indexedPage); at.next(); ) {
      enter(fingerprint(hash.of(at.table, at.key, 0, at.keyLength)), at.page());
    }
  }

  private void judgeChunk(Piece piece, int first, int count, LongConsumer losers) {
    runs.screen(fingerprints, count, maybeKnown);
    long judgedBefore = judged;
    long added = 0;
    for (int i = 0; i < count; i++) {
      int row = first + i;
      following = maybeKnown[i] && findWinner(fingerprints[i], piece.table(), piece.keys(), row);
      if (following) {
        if (judgeCursor.seq() < piece.seq(row)) {
          losers.accept(piece.seq(row));
        }
      } else if (piece.seq(row) >= judgedBefore) {
        // An earlier row is absent only if its table is dropped, and would break the log's order.
        enter(fingerprints[i], log.append(piece, row));
        added++;
      }
    }
    keysByTable.merge(piece.table(), added, Long::sum);
    judged = Math.max(judgedBefore, piece.seq(first + count - 1) + 1);
  }

  /**
   * Puts the judge's cursor on a key's winner. After a duplicate it first tries the same record and
   * the next, so a hot key costs no read, and a replay reads the log in order and the runs hardly.
   */
  private boolean findWinner(long fingerprint, long table, BytesColumn wanted, int row) {
    KeyLog.Cursor at = judgeCursor;
    int from = wanted.offsets()[row];
    int to = wanted.offsets()[row + 1];
    if (following
        && (at.isOn(table, wanted.data(), from, to)
            || (at.next() && at.isOn(table, wanted.data(), from, to)))) {
      return true;
    }
    return search(at, fingerprint, table, wanted, row);
  }

  private boolean search(
      KeyLog.Cursor at, long fingerprint, long table, BytesColumn wanted, int row) {
    runs.nominateRecent(fingerprint, nominated);
    if (confirm(at, table, wanted, row)) {
      return true;
    }
    runs.nominateOld(fingerprint, nominated);
    return confirm(at, table, wanted, row);
  }

  /** A fingerprint only nominates blocks: the table and the full key bytes decide. */
  private boolean confirm(KeyLog.Cursor at, long table, BytesColumn wanted, int row) {
    for (int i = 0; i < nominated.count(); i++) {
      at.load(nominated.get(i));
      if (at.find(table, wanted.data(), wanted.offsets()[row], wanted.offsets()[row + 1])) {
        return true;
      }
    }
    return false;
  }

  private void enter(long fingerprint, int page) {
    if (runs.add(Entry.of(fingerprint, page), budget)) {
      indexedPage = page;
      untidy = true;
    }
  }

  /** Returns false once no record below {@code endSeq} is left. */
  private boolean copyChunk(
      KeyLog.Cursor at,
      HashRange range,
      long fromSeq,
      long endSeq,
      LongPredicate tables,
      StretchBuilder into) {
    long table = -1;
    boolean included = false;
    for (int i = 0; i < CHUNK_ROWS; i++) {
      if (!at.next() || at.seq() >= endSeq) {
        return false;
      }
      if (at.table != table) {
        table = at.table;
        included = tables.test(table);
      }
      if (at.seq() >= fromSeq
          && included
          && range.contains(hash.place(at.table, at.key, at.keyLength))) {
        into.add(at);
      }
    }
    return true;
  }

  private void resizeFilter() {
    Filter.Size present = lockedGet(runs::filterSize);
    Filter.Size wanted = budget.filterSize(present, keys());
    if (wanted.equals(present)) {
      return;
    }
    Filter filter = new Filter(wanted);
    int included = 0;
    // The second pass takes the runs written during the first, so little is left for the lock.
    for (int pass = 0; pass < 2; pass++) {
      for (List<Run> seen = lockedGet(runs::list); included < seen.size(); included++) {
        filter.addAll(seen.get(included).entries());
      }
    }
    int complete = included;
    locked(() -> runs.install(filter, complete));
  }

  private void mergeRuns() {
    List<Run> seen = lockedGet(runs::list);
    int first = budget.firstToMerge(seen, keys());
    if (first < 0) {
      return;
    }
    List<Run> inputs = seen.subList(first, seen.size());
    Run merged = runs.merge(lockedGet(runs::takeId), inputs);
    lock.lock();
    try {
      runs.replace(first, inputs.size(), merged);
    } finally {
      lock.unlock();
    }
    boolean named = inputs.stream().anyMatch(Run::isSynced);
    inputs.forEach(Run::close);
    if (named) {
      checkpoint();
    }
    inputs.forEach(run -> files.disk().delete(run.name()));
  }

  private long fingerprint(long keyHash) {
    return Entry.fingerprintOfHash(keyHash, fingerprintBits);
  }

  private void locked(Runnable work) {
    lockedGet(
        () -> {
          work.run();
          return this;
        });
  }

  private void guarded(Runnable work) {
    guardedGet(
        () -> {
          work.run();
          return this;
        });
  }

  private <T> T lockedGet(Supplier<T> work) {
    lock.lock();
    try {
      return guardedGet(work);
    } finally {
      lock.unlock();
    }
  }

  private <T> T guardedGet(Supplier<T> work) {
    WinnowException stopped = failure;
    if (stopped != null) {
      throw stopped;
    }
    try {
      return work.get();
    } catch (RuntimeException | InternalError thrown) {
      // InternalError is how the JVM reports a mapped page that cannot be read.
      stopped = WinnowException.of(thrown);
      failure = stopped;
      throw stopped;
    }
  }
}
