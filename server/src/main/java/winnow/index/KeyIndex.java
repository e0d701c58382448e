package winnow.index;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import winnow.row.BytesColumn;
import winnow.row.WinnowException;

/**
 * The exact index of the winners in one range of hashes, on disk and within a memory budget.
 *
 * <p>One thread at a time judges, one does the upkeep (tidying, scrubbing and checkpoints), and any
 * may read. The lock is fair and held for a few hundred keys at most, so none waits long. After any
 * failure, above all DATA_CORRUPTED, every call fails until the index is opened again.
 */
public final class KeyIndex implements AutoCloseable {
  private static final int CHUNK_ROWS = 512;
  private static final int SCATTERED_SEARCHES = 3;
  private static final int MAX_STRETCH_RECORDS = 1 << 20;

  private final IndexFiles files;
  private final KeyHash hash;
  private final int fingerprintBits;
  private final long salt;
  private final KeyLog log;
  private final Runs runs;
  private final Guard guard = new Guard();
  private final Upkeep upkeep;
  private final Search judging;
  private final Search lookingUp;
  private final ReadAhead readAhead;
  private final long[] fingerprints = new long[CHUNK_ROWS];
  private final boolean[] maybeKnown = new boolean[CHUNK_ROWS];
  private final Map<Long, Long> keysByTable = new ConcurrentSkipListMap<>();

  private volatile Budget budget;
  private volatile long judged;
  private volatile long checkpointed;
  private volatile long logBytes;
  private volatile boolean untidy = true;

  private int indexedPage = KeyLog.FIRST_PAGE;

  /** Whether {@code judging} is on the winner of the key that was judged last. */
  private boolean following;

  private int searchesInRow;
  private boolean readAheadToEnd;

  private KeyIndex(
      IndexFiles files, KeyHash hash, int bits, long salt, KeyLog log, long memoryBytes) {
    this.files = files;
    this.hash = hash;
    this.fingerprintBits = bits;
    this.salt = salt;
    this.log = log;
    this.budget = new Budget(memoryBytes);
    this.runs = new Runs(files, salt, budget);
    this.upkeep = new Upkeep(guard, runs, log);
    this.judging = new Search(runs, log);
    this.lookingUp = new Search(runs, log);
    this.readAhead = new ReadAhead(runs, log, CHUNK_ROWS);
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
      index.tidy();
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

  /** The size of the key log when keys were last judged. It never waits for the lock. */
  public long logBytes() {
    return logBytes;
  }

  public long memoryBytes() {
    return guard.get(runs::memoryBytes);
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
    return guard.failure();
  }

  /**
   * Judges rows. The caller has passed every earlier row of the range, and may pass any again.
   *
   * @param losers takes the number of each row whose key is held at a lower number
   * @return false if a row that was passed before has no winner at or below its number. Unless its
   *     table was dropped, the index is then not of this sequence, and must not be used.
   */
  public boolean judge(Piece piece, LongConsumer losers) {
    boolean consistent = true;
    for (int from = 0; from < piece.rows(); from += CHUNK_ROWS) {
      int first = from;
      int count = Math.min(CHUNK_ROWS, piece.rows() - from);
      for (int i = 0; i < count; i++) {
        fingerprints[i] = fingerprint(hash.of(piece.table(), piece.keys(), from + i));
      }
      consistent &= guard.get(() -> judgeChunk(piece, first, count, losers));
    }
    return consistent;
  }

  /** Notes that the range has no more rows below this number. */
  public void advance(long seq) {
    guard.locked(() -> judged = Math.max(judged, seq));
  }

  /** The winner of one key, whatever its number, or null if none is judged yet. */
  public @Nullable Winner find(long table, BytesColumn wanted, int row) {
    long fingerprint = fingerprint(hash.of(table, wanted, row));
    return guard
        .get(
            () ->
                runs.mayContain(fingerprint) && lookingUp.find(fingerprint, table, wanted, row)
                    ? Optional.of(lookingUp.winner())
                    : Optional.<Winner>empty())
        .orElse(null);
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
    guard.locked(() -> at.seek(fromSeq));
    for (int scanned = 0;
        guard.get(() -> copyChunk(at, range, fromSeq, endSeq, tables, stretch)); ) {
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
    guard.unlocked(
        () -> {
          upkeep.resizeFilter(budget, keys());
          List<Run> replaced = upkeep.mergeRuns(budget, keys());
          if (replaced.stream().anyMatch(Run::isSynced)) {
            checkpoint();
          }
          replaced.forEach(run -> files.disk().delete(run.name()));
        });
  }

  /**
   * Checks a little more of the files, so that damage is found before the other copies have any.
   */
  public void scrub() {
    guard.unlocked(() -> upkeep.scrub(keys()));
  }

  /** Makes everything judged so far survive a crash. */
  public void checkpoint() {
    List<Run> named = new ArrayList<>();
    Manifest manifest =
        guard.get(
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
    guard.unlocked(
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
    guard.always(
        () -> {
          guard.close();
          runs.close();
          log.close();
        });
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
    KeyLog.Cursor at = log.new Cursor();
    for (at.load(indexedPage); at.next(); ) {
      enter(fingerprint(hash.of(at.table, at.key, 0, at.keyLength)), at.page());
    }
  }

  private boolean judgeChunk(Piece piece, int first, int count, LongConsumer losers) {
    runs.screen(fingerprints, count, maybeKnown);
    readAhead.forPassers(fingerprints, maybeKnown, count);
    readAheadToEnd = false;
    long judgedBefore = judged;
    long added = 0;
    boolean consistent = true;
    for (int i = 0; i < count; i++) {
      int row = first + i;
      following = maybeKnown[i] && findWinner(piece, first, i, count);
      if (following) {
        consistent &= judging.winnerSeq() <= piece.seq(row);
        if (judging.winnerSeq() < piece.seq(row)) {
          losers.accept(piece.seq(row));
        }
      } else if (piece.seq(row) >= judgedBefore) {

        enter(fingerprints[i], log.append(piece, row));
        added++;
      } else {
        consistent = false;
      }
    }
    keysByTable.merge(piece.table(), added, Long::sum);
    logBytes = log.sizeBytes();
    judged = Math.max(judgedBefore, piece.seq(first + count - 1) + 1);
    return consistent;
  }

  /** Puts {@code judging} on the winner of the chunk's row {@code i}, if it has one. */
  private boolean findWinner(Piece piece, int first, int i, int count) {
    if (following && judging.follow(piece.table(), piece.keys(), first + i)) {
      searchesInRow = 0;
      return true;
    }
    searchesInRow = following ? searchesInRow + 1 : 0;
    if (searchesInRow >= SCATTERED_SEARCHES && !readAheadToEnd) {
      readAheadToEnd = true;
      readAhead.forDuplicates(fingerprints, maybeKnown, i, count);
    }
    return judging.find(fingerprints[i], piece.table(), piece.keys(), first + i);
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

  private long fingerprint(long keyHash) {
    return Entry.fingerprintOfHash(keyHash, fingerprintBits);
  }
}
