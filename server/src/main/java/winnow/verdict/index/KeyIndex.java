package winnow.verdict.index;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import winnow.base.row.BytesColumn;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;

/**
 * The exact index of the winners in one range of hashes, on disk and within a memory budget.
 *
 * <p>One thread at a time judges, one does the upkeep (tidying and scrubbing), one makes
 * checkpoints, and any may read. The lock is fair, held for a few hundred keys at most and not
 * while files are read, so none waits long. After any failure, above all DATA_CORRUPTED, every call
 * fails until the index is opened again.
 */
public final class KeyIndex implements AutoCloseable {
  /** Look-ups of more keys than this wait for each other, but hold up no smaller one. */
  public static final int FEW_KEYS = 64;

  /** The time to leave between calls of {@link #tidy} while it {@link #isMerging}. */
  public static final long MERGE_STEP_MILLIS = 100;

  private static final int CHUNK_ROWS = 512;
  private static final int BATCH_ROWS = 1 << 16;

  /** An amendment takes several times the memory of another row while it is judged. */
  private static final int AMENDED_BATCH_ROWS = 1 << 14;

  private static final int LEAST_AMENDED_BATCH_ROWS = 1 << 10;
  private static final int BUDGET_PER_AMENDMENT = 2048;

  /**
   * A batch that would fill more becomes one run, through a memtable of its own. That is smaller
   * than the batch, and goes with it.
   */
  private static final int MOST_MEMTABLES_A_BATCH = 8;

  private final IndexFiles files;
  private final KeySource source;
  private final KeyHash hash;
  private final int fingerprintBits;
  private final long salt;
  private final KeyLog log;
  private final SupersessionLog supersessions;
  private final Runs runs;
  private final Guard guard;
  private final Rising rising = new Rising();
  private final Upkeep upkeep;
  private final KeyCursor readBack;
  private final Search judging;
  private final VersionSearch judgingVersions;
  private final ReadSearches reads;
  private final Map<Long, Long> keysByTable = new ConcurrentSkipListMap<>();

  private volatile Budget budget;
  private volatile long judged;
  private volatile long checkpointed;
  private volatile long logBytes;
  private volatile boolean untidy = true;
  private volatile boolean merging;
  private volatile boolean metVersions;

  private KeyIndex(
      IndexFiles files,
      KeySource source,
      KeyHash hash,
      int bits,
      long salt,
      Guard guard,
      KeyLog log,
      PageSalts supersessionSalts,
      Runs runs,
      Budget budget) {
    this.guard = guard;
    this.files = files;
    this.source = source;
    this.hash = hash;
    this.fingerprintBits = bits;
    this.salt = salt;
    this.log = log;
    this.budget = budget;
    this.runs = runs;
    this.readBack = new KeyCursor(log);
    this.judging = new Search(guard, runs, log, hash);
    this.judgingVersions = new VersionSearch(guard, runs, hash, bits, judging);
    this.reads = new ReadSearches(guard, runs, log, hash, bits);
    limitHints();
    this.supersessions =
        new SupersessionLog(files.disk(), files.supersessions(), supersessionSalts);
    this.upkeep = new Upkeep(guard, runs, log, judging, reads.searches());
  }

  /** Opens an index of rows that are not a ledger's. */
  public static KeyIndex open(
      IndexFiles files, KeyHash hash, int fingerprintBits, long memoryBytes, long salt) {
    return open(files, KeySource.FIXED, hash, fingerprintBits, new Budget(memoryBytes), salt);
  }

  /**
   * Opens an index at its last checkpoint, or an empty one if it has none.
   *
   * @param fingerprintBits from 8 to 64; entries have room for 36, and more are not used
   * @param salt a random number, which seals the blocks that are written from now on
   * @throws WinnowException DATA_CORRUPTED if the files are damaged, or were made for another hash
   *     or history
   */
  public static KeyIndex open(
      IndexFiles files,
      KeySource source,
      KeyHash hash,
      int fingerprintBits,
      Budget budget,
      long salt) {
    int bits = Math.min(fingerprintBits, RunEntry.FINGERPRINT_BITS);
    Guard guard = new Guard();
    Runs runs = new Runs(files, salt, budget);
    if (!files.disk().exists(files.manifest())) {
      files.delete();
      PageSalts salts = new PageSalts(salt, Map.of());
      KeyLog log = KeyLog.create(guard, files.disk(), files.log(), salts);
      KeyIndex index =
          new KeyIndex(files, source, hash, bits, salt, guard, log, salts, runs, budget);
      index.tidy();
      return index;
    }
    Manifest manifest = Manifest.read(files.disk(), files.manifest());
    manifest.check(files, source, hash, bits);
    KeyLog log =
        KeyLog.open(guard, files.disk(), files.log(), manifest.keySalts(salt), manifest.endPage());
    PageSalts salts = manifest.supersessionSalts(salt);
    KeyIndex index =
        new KeyIndex(files, source, hash, bits, manifest.salt(), guard, log, salts, runs, budget);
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

  /** About {@link #diskBytes}, without waiting for the lock or the disk. */
  public long likelyDiskBytes() {
    return logBytes + Runs.likelyBytes(keys());
  }

  public long diskBytes() {
    return files.sizeBytes();
  }

  public long memoryBytes() {
    return guard.get(runs::memoryBytes) + rising.bytes() + hintBytes();
  }

  /** Changes the budget, which the next {@link #tidy} keeps to. */
  public void limitMemory(Budget next) {
    if (!next.equals(budget)) {
      budget = next;
      limitHints();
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
   * @param pieces in sequence order; the more at once, the fewer reads and waits for each row
   * @param losers takes the number of each row whose key is held at a lower number
   * @return the tables with a row that was passed before and has no winner at or below its number.
   *     Unless they were dropped, the index is then not of this sequence, and must not be used.
   * @throws KeySums.Mismatch once it has judged only rows before the piece that is wrong
   */
  public Set<Long> judge(List<? extends HeldKeys> pieces, LongConsumer losers) {
    return judge(pieces, losers, () -> {});
  }

  /**
   * The same, for a caller that can use the verdicts before the last winners are entered and read
   * back, which takes as long again.
   *
   * @param decided runs at most once, when all losers are known and no table is inconsistent
   */
  public Set<Long> judge(List<? extends HeldKeys> pieces, LongConsumer losers, Runnable decided) {
    Set<Long> inconsistent = new TreeSet<>();
    long[] rowsLeft = {pieces.stream().mapToLong(HeldKeys::rows).sum()};
    inBatches(
        pieces,
        batch -> {
          screen(batch);
          rowsLeft[0] -= batch.rows();
          rule(
              batch,
              losers,
              inconsistent,
              () -> {
                if (rowsLeft[0] == 0 && batch.rows() > 0 && inconsistent.isEmpty()) {
                  decided.run();
                }
              });
        });
    return inconsistent;
  }

  /**
   * Finds the rows that would lose if they were judged next, and changes nothing.
   *
   * @param fromSeq the number up to which it must have judged
   * @return false if it has judged more or less, or the rows are too many or have versions
   * @throws KeySums.Mismatch if a piece is wrong
   */
  public boolean preview(long fromSeq, List<? extends HeldKeys> pieces, LongConsumer losers) {
    List<KeyBatch> batches = new ArrayList<>();
    KeyBatch.forEach(pieces, hash, () -> BATCH_ROWS, batches::add);
    if (batches.size() > 1 || batches.stream().anyMatch(KeyBatch::hasVersions)) {
      return false;
    }
    boolean[] inStep = {false};
    Runnable search =
        () -> {
          inStep[0] = judged == fromSeq;
          if (inStep[0]) {
            batches.forEach(batch -> preview(batch, losers));
          }
        };
    judging.inTurn(() -> guard.unlocked(search));
    return inStep[0];
  }

  private void preview(KeyBatch batch, LongConsumer losers) {
    rising.compare(batch);
    for (int from = 0; from < batch.rows(); from += CHUNK_ROWS) {
      int first = from;
      guard.locked(
          () -> {
            for (int row = first; row < Math.min(batch.rows(), first + CHUNK_ROWS); row++) {
              batch.passed[row] =
                  !batch.rose[row] && runs.filter().mayContain(fingerprint(batch.hashes[row]));
            }
          });
    }
    batch.suspectRepeats();
    Wanted suspects = batch.suspects(fingerprintBits);
    judging.find(suspects, batch.replayed());
    var _ = Rulings.on(batch, suspects, judged, losers, new TreeSet<>());
  }

  /** As {@link #judge(List, LongConsumer)}, for one piece. Returns whether it was consistent. */
  public boolean judge(KeyPiece piece, LongConsumer losers) {
    return judge(List.of(piece), losers).isEmpty();
  }

  /**
   * Takes in another index's {@link #winners} from {@link #judged} on. They are known to be first
   * with their keys, so nothing is searched, except for the rows that versions supersede.
   */
  public void adopt(Stretch winners) {
    inBatches(
        winners.pieces().stream()
            .flatMap(piece -> piece.dividedIfVersioned(LEAST_AMENDED_BATCH_ROWS, hash))
            .toList(),
        this::adopt);
    advance(winners.endSeq());
  }

  /** Notes that the range has no more rows below this number. */
  public void advance(long seq) {
    guard.locked(() -> judged = Math.max(judged, seq));
  }

  /** The winner of one key, whatever its number, or null if none is judged yet. */
  public @Nullable Winner find(long table, BytesColumn keys, int row) {
    return find(table, keys, row, row + 1).getFirst();
  }

  /** As {@link #find(long, BytesColumn, int)}, for rows {@code [from, to)} in one search. */
  public List<@Nullable Winner> find(long table, BytesColumn keys, int from, int to) {
    return find(table, keys, from, to, Sought.WINNER, Long.MAX_VALUE);
  }

  /** The same, for any row of each key. The latest is of those numbered below {@code endSeq}. */
  public List<@Nullable Winner> find(
      long table, BytesColumn keys, int from, int to, Sought sought, long endSeq) {
    return reads.find(table, keys, from, to, sought, endSeq);
  }

  /**
   * Whether a {@link SecondSearch} for some judged rows finds just these losers among them, and the
   * supersessions that this index has recorded for them.
   */
  public boolean confirms(KeyPiece piece, LongPredicate lost) {
    SecondSearch second = reads.again(piece);
    return second.hasLosers(lost) && second.hasSupersessions(supersessionsBy(piece));
  }

  /** Those whose causes lie from its first row to its last. */
  private Supersessions supersessionsBy(KeyPiece piece) {
    Supersessions.Builder found = new Supersessions.Builder();
    long from = piece.rows() == 0 ? 0 : piece.seq(0);
    long until = piece.rows() == 0 ? 0 : piece.seq(piece.rows() - 1) + 1;
    while (from < until) {
      var rest = new Supersessions.Selector(piece.table(), new long[0], from, until);
      from = supersessions(rest, BATCH_ROWS, found);
    }
    return found.build(until);
  }

  /**
   * Adds the wanted supersessions, all of whose causes it must have judged, or the first {@code
   * most} or fewer. Returns the number below which it has added all.
   */
  public long supersessions(Supersessions.Selector wanted, int most, Supersessions.Builder into) {
    return guard.watch(() -> supersessions.read(wanted, most, into));
  }

  /** A hash of what the rows {@code [fromSeq, untilSeq)} superseded, which is 0 for nothing. */
  public long supersessionDigest(long fromSeq, long untilSeq) {
    return guard.watch(() -> supersessions.digest(fromSeq, untilSeq));
  }

  /**
   * The winners of a range from {@code fromSeq} on, for another index to catch up with.
   *
   * @param untilSeq where to stop, unless judging or {@code maxBytes} stops it sooner
   */
  public Stretch winners(
      HashRange range, long fromSeq, long untilSeq, long maxBytes, KeyTest leftOut) {
    long endSeq = Math.min(untilSeq, judged);
    Supplier<Stretch> reading =
        () -> StretchBuilder.copy(log, hash, range, fromSeq, endSeq, maxBytes, leftOut);
    // One reading's sums would vouch for a key that was spoiled just after its block was checked.
    Stretch winners = guard.watch(reading);
    if (!winners.addsUpLike(guard.watch(reading))) {
      throw new WinnowException(SqlState.UNAVAILABLE, "two readings of the key log differ");
    }
    return winners;
  }

  /** Takes a count some way towards {@code untilSeq}, which must not be past {@link #judged}. */
  public KeyCount countMore(KeyCount soFar, long untilSeq, KeyTest picked) {
    return guard.watch(() -> soFar.advance(log, untilSeq, picked));
  }

  /** Whether {@link #tidy} may have something to do. */
  public boolean isUntidy() {
    return untidy;
  }

  /** Whether {@link #tidy} has left a merge unfinished. */
  public boolean isMerging() {
    return merging;
  }

  /** Whether a crash now would lose some judging. */
  public boolean isAheadOfCheckpoint() {
    return judged > checkpointed;
  }

  /** Whether merged runs take up disk until the next {@link #checkpoint}. It never waits. */
  public boolean keepsReplacedRuns() {
    return !runs.retired().isEmpty();
  }

  /**
   * Sizes the filter and merges runs, as far as the keys since the last call pay for. Judging goes
   * on meanwhile.
   */
  public void tidy() {
    untidy = false;
    guard.unlocked(
        () -> {
          Budget now = budget;
          if (rising.bytes() > roomForMaxima()) {
            judging.inTurn(() -> rising.shrinkTo(roomForMaxima()));
          }
          if (guard.get(runs::memtable).bytes() > now.memtableBytes(rising.needsFilter())) {
            judging.inTurn(this::emptyMemtable);
          }
          if (rising.needsFilter()) {
            upkeep.resizeFilter(now, keys());
          } else {
            upkeep.dropFilter();
          }
          if (upkeep.mergeRuns(now, keys())) {
            untidy = true;
          }
          merging = upkeep.isMerging();
          if (rising.needsFilter()) {
            upkeep.favourSieves();
          }
        });
  }

  /**
   * Checks a little more of the files, so that damage is found before the other copies have any.
   */
  public void scrub() {
    guard.unlocked(() -> upkeep.scrub(keys()));
  }

  /** Makes everything judged so far survive a crash. Judging and upkeep go on meanwhile. */
  public void checkpoint() {
    List<Run> needless = runs.retired();
    List<Run> named = new ArrayList<>();
    Manifest[] made = new Manifest[1];
    // In turn, so that the maxima are those of the keys that it names.
    judging.inTurn(() -> made[0] = guard.get(() -> describe(named)));
    Manifest manifest = made[0];
    guard.unlocked(
        () -> {
          log.sync();
          supersessions.sync();
          named.forEach(Run::sync);
          files.syncFolder();
          manifest.write(files.disk(), files.manifest());
          checkpointed = manifest.judged();
          guard.always(() -> runs.forget(needless));
          runs.delete(needless);
        });
  }

  /** Closes the files, without a checkpoint. No upkeep or checkpoint may be running. */
  @Override
  public void close() {
    guard.always(
        () -> {
          guard.close();
          upkeep.close();
          runs.close();
          log.close();
          supersessions.close();
        });
  }

  private Manifest describe(List<Run> named) {
    log.flush();
    Runs.Prefix kept = runs.worthKeeping();
    named.addAll(kept.runs());
    named.forEach(Run::markNamed);
    int supersessionPages = supersessions.flush();
    return new Manifest(
        hash.seed(),
        fingerprintBits,
        salt,
        judged,
        log.openPage(),
        kept.indexedPage(),
        named.stream().map(Run::shape).toList(),
        new TreeMap<>(keysByTable),
        rising.store(),
        source.latest(),
        supersessionPages,
        files.stem(),
        log.salts().before(log.openPage()),
        supersessions.salts().before(supersessionPages));
  }

  private void recover(Manifest manifest) {
    runs.open(manifest.runs(), manifest.indexedPage());
    List<String> kept =
        new ArrayList<>(List.of(files.manifest(), files.log(), files.supersessions()));
    runs.list().forEach(run -> kept.add(run.name()));
    files.deleteIf(file -> !kept.contains(file));
    supersessions.recover(manifest.supersessionPages(), manifest.judged());
    judged = manifest.judged();
    checkpointed = manifest.judged();
    logBytes = log.sizeBytes();
    keysByTable.putAll(manifest.keysByTable());
    rising.recover(manifest.rising(), keysByTable.keySet());
    Entering.again(manifest.indexedPage(), readBack, hash, fingerprintBits, runs, this::makeRoom);
    if (rising.needsFilter()) {
      // Until the filter is built, every new key reads them, and would fetch them page by page.
      upkeep.favourSieves();
    }
  }

  private void rule(KeyBatch batch, LongConsumer losers, Set<Long> inconsistent, Runnable ruled) {
    Wanted suspects = batch.suspects(fingerprintBits);
    judging.find(suspects, batch.replayed());
    Rulings rulings = Rulings.on(batch, suspects, judged, losers, inconsistent);
    List<KeyBatch.Branched> amendments =
        rulings.laterVersions.isEmpty()
            ? List.of()
            : new VersionRulings(batch, suspects, rulings.laterVersions, judged, judgingVersions)
                .rule(hash, losers, inconsistent, supersessions);
    ruled.run();
    if (amendments.isEmpty()) {
      enter(batch, rulings);
    } else {
      screen(
          amendments.stream().mapToLong(KeyBatch.Branched::hash).toArray(),
          new boolean[amendments.size()]);
      rulings.add(amendments);
      enter(batch.with(amendments), rulings);
    }
  }

  /** The first batch that turns out to have versions is divided, and later ones are made small. */
  private void inBatches(List<? extends HeldKeys> pieces, Consumer<KeyBatch> work) {
    KeyBatch.forEach(
        pieces,
        hash,
        this::batchRows,
        batch -> {
          if (!metVersions && batch.hasVersions()) {
            metVersions = true;
            inBatches(batch.pieces, work);
          } else {
            judging.inTurn(() -> guard.unlocked(() -> work.accept(batch)));
          }
        });
  }

  private void limitHints() {
    judgingVersions.limitHints(budget.hints());
    reads.limitHints(budget);
  }

  private long hintBytes() {
    return judgingVersions.hintBytes() + reads.hintBytes();
  }

  private long roomForMaxima() {
    long shared = budget.maximaBytes();
    // Just after the budget has fallen, the hints may still be those of the larger one.
    return shared - Math.min(hintBytes(), shared / 2);
  }

  private int batchRows() {
    return metVersions
        ? Math.clamp(
            budget.bytes() / BUDGET_PER_AMENDMENT, LEAST_AMENDED_BATCH_ROWS, AMENDED_BATCH_ROWS)
        : BATCH_ROWS;
  }

  private void adopt(KeyBatch batch) {
    if (batch.seq(0, 0) < judged) {
      throw new IllegalStateException("a key index was given winners that it has");
    }
    screen(batch);
    if (batch.hasVersions()) {
      batch.suspectOnlyVersions();
      rule(batch, _ -> {}, new TreeSet<>(), () -> {});
    } else {
      enter(batch, Rulings.allWin(batch));
    }
  }

  private void screen(KeyBatch batch) {
    rising.raise(batch, roomForMaxima());
    screen(batch.hashes, batch.passed);
  }

  /** Adds hashes to the filter, and notes which it may have had. */
  private void screen(long[] hashes, boolean[] passed) {
    for (int from = 0; from < hashes.length; from += CHUNK_ROWS) {
      int first = from;
      int end = Math.min(hashes.length, from + CHUNK_ROWS);
      guard.locked(() -> runs.filter().screen(hashes, first, end, fingerprintBits, passed));
    }
  }

  private void enter(KeyBatch batch, Rulings rulings) {
    Entering entering = new Entering(batch, rulings, fingerprintBits);
    int neededBytes = Memtable.bytesFor(rulings.count);
    boolean apart = neededBytes > MOST_MEMTABLES_A_BATCH * memtableBytes();
    if (apart) {
      emptyMemtable();
      guard.locked(() -> runs.enlargeMemtable(neededBytes));
    }
    while (!entering.isDone()) {
      guard.locked(() -> entering.step(runs, log));
      makeRoom();
    }
    entering.check(readBack, hash);
    if (apart) {
      emptyMemtable();
    }
    logBytes = guard.get(log::sizeBytes);
    advance(batch.seq(batch.pieces.size() - 1, batch.rows() - 1) + 1);
    boolean neededFilter = rising.needsFilter();
    rulings.count(
        (table, risen, others) -> {
          keysByTable.merge(table, (long) risen + others, Long::sum);
          rising.earn(table, risen, others);
        });
    rising.reconsiderFilter(keys());
    if (neededFilter != rising.needsFilter()) {
      untidy = true;
    }
  }

  private int memtableBytes() {
    return budget.memtableBytes(rising.needsFilter());
  }

  private void makeRoom() {
    if (runs.memtable().isFull()) {
      emptyMemtable();
    }
  }

  /** Turns the memtable into a run, while look-ups go on reading it. Only in the judging turn. */
  private void emptyMemtable() {
    int maxBytes = memtableBytes();
    if (runs.memtable().count() == 0) {
      guard.locked(() -> runs.renewMemtable(maxBytes));
      return;
    }
    int id = guard.get(runs::takeId);
    Run run = guard.watch(() -> runs.writeMemtable(id));
    guard.always(() -> runs.replaceMemtable(run, maxBytes));
    untidy = true;
  }

  private long fingerprint(long keyHash) {
    return RunEntry.fingerprintOfHash(keyHash, fingerprintBits);
  }
}
