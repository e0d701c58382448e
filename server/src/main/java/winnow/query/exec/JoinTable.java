package winnow.query.exec;

import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.BytesColumn;
import winnow.base.row.DictColumn;
import winnow.base.row.Effort;
import winnow.base.row.Kind;
import winnow.query.exec.vector.Dictionaries;
import winnow.query.exec.vector.KeyTable;
import winnow.query.exec.vector.RankedKeys;
import winnow.query.exec.vector.RowWidths;
import winnow.query.exec.vector.Vectors;
import winnow.query.exec.vector.WidestRows;
import winnow.query.plan.Plan;

/** The right rows of a join, chained by key. Once built it is only read, but by one thread. */
final class JoinTable {
  static final int NONE = KeyTable.ABSENT;

  /** A dictionary is looked up whole once it has coded a row for every so many of its entries. */
  private static final int ENTRIES_PER_ROW = 16;

  /** The first row of each key, and the next row with the same key after each row. */
  private record Chains(int[] first, int[] next) {}

  private final Batch rows;
  private final long widestRow;
  private final RowWidths widths;
  private final WidestRows widestLeft = new WidestRows();
  private final JoinKeys keys;

  /** Null unless there is one key, whose NULLs match nothing. */
  private final @Nullable Kind onlyStrictKey;

  private final boolean unique;

  /** Null if each row's key has that row's number. */
  private final @Nullable Chains chains;

  /** What all views of the table share, so that it is built once. */
  private final JoinIndexer.Shared index;

  private @Nullable BytesColumn dictionary;
  private long codedRows;
  private int @Nullable [] firstOfCode;

  /** The batch starts with the keys. */
  JoinTable(Batch batch, List<Plan.JoinKey> joinKeys) {
    this(
        List.of(batch),
        Vectors.columns(batch, joinKeys.size(), batch.columns().size()),
        joinKeys,
        KeyTable.ofMany(JoinKeys.types(joinKeys)));
  }

  /** The pieces start with the keys of the rows. It takes over the empty table. */
  JoinTable(List<Batch> pieces, Batch rows, List<Plan.JoinKey> joinKeys, KeyTable empty) {
    int[] ids = new int[rows.rows()];
    this.keys = JoinKeys.of(pieces, joinKeys, empty, ids);
    this.onlyStrictKey =
        joinKeys.size() == 1 && !joinKeys.getFirst().nullsMatch()
            ? joinKeys.getFirst().left().type().kind()
            : null;
    this.rows = rows;
    this.widestRow = Vectors.widestRow(rows);
    this.widths = new RowWidths(rows);
    this.index = new JoinIndexer.Shared();
    this.chains =
        keys.size() == ids.length && countsUp(ids, ids.length) ? null : chain(ids, keys.size());
    this.unique =
        chains == null
            || keys.size() == ids.length
            || Arrays.stream(chains.next).allMatch(row -> row == NONE);
  }

  /** Whether the first so many numbers are 0, 1, 2 and so on. */
  static boolean countsUp(int[] numbers, int count) {
    for (int i = Vectors.isAscending(numbers) ? count : 0; i < count; i++) {
      if (numbers[i] != i) {
        return false;
      }
    }
    return true;
  }

  private static Chains chain(int[] ids, int keyCount) {
    int[] first = new int[Math.max(1, keyCount)];
    int[] next = new int[ids.length];
    Arrays.fill(first, NONE);
    Arrays.fill(next, NONE);
    for (int row = ids.length - 1; row >= 0; row--) {
      int key = ids[row];
      if (key != KeyTable.ABSENT) {
        next[row] = first[key];
        first[key] = row;
      }
    }
    return new Chains(first, next);
  }

  /** The same table, for another thread. */
  JoinTable(JoinTable built) {
    this.rows = built.rows;
    this.keys = built.keys.reader();
    this.onlyStrictKey = built.onlyStrictKey;
    this.widestRow = built.widestRow;
    this.widths = built.widths;
    this.chains = built.chains;
    this.unique = built.unique;
    this.index = built.index;
  }

  JoinIndexer.Shared index() {
    return index;
  }

  /** Whether no key has more than one row. */
  boolean isUnique() {
    return unique;
  }

  /** The right rows, without their keys. */
  Batch rows() {
    return rows;
  }

  /** At least the most bytes that one of its rows can take together with a row of this batch. */
  long widestPair(Batch left) {
    return widestRow + widestLeft.of(left);
  }

  RowWidths widths() {
    return widths;
  }

  /** The first right row with each row's key, or NONE. The batch starts with the keys. */
  int[] find(Batch batch) {
    return onlyStrictKey != null && batch.column(0) instanceof DictColumn coded
        ? findCodes(coded, onlyStrictKey)
        : findValues(batch);
  }

  private int[] findValues(Batch batch) {
    int[] found = keys.find(batch);
    if (chains != null) {
      int[] first = chains.first;
      for (int row = 0; row < found.length; row++) {
        int absent = found[row] >> 31;
        found[row] = first[found[row] & ~absent] | absent;
      }
    }
    return found;
  }

  private int[] findCodes(DictColumn coded, Kind kind) {
    if (coded.dictionary() != dictionary) {
      dictionary = coded.dictionary();
      codedRows = 0;
      firstOfCode = null;
    }
    codedRows += coded.size();
    if (codedRows * ENTRIES_PER_ROW < coded.dictionary().size()) {
      return findValues(Batch.of(coded));
    }
    int[] known = firstOfCode != null ? firstOfCode : findEntries(coded.dictionary(), kind);
    firstOfCode = known;
    int[] codes = coded.codes();
    int[] found = new int[coded.size()];
    for (int row = 0; row < found.length; row++) {
      found[row] = known[codes[row]];
    }
    RankedKeys.dropNulls(coded, found);
    return found;
  }

  /** In their own order the entries are read without a miss of the cache. */
  private int[] findEntries(BytesColumn entries, Kind kind) {
    int[] found = new int[entries.size()];
    for (int from = 0; from < found.length; from += Vectors.BATCH_ROWS) {
      Effort.check();
      int count = Math.min(Vectors.BATCH_ROWS, found.length - from);
      Batch some = Batch.of(Dictionaries.entries(entries, kind, from, from + count));
      System.arraycopy(findValues(some), 0, found, from, count);
    }
    return found;
  }

  /** How many different keys its rows have. */
  int keys() {
    return keys.size();
  }

  /** For each row, the first that has its key. One that can match nothing is its own. */
  long[] firstOfEachRow() {
    long[] firstOf = LongStream.range(0, rows.rows()).toArray();
    for (int row = 0; row < firstOf.length; row++) {
      if (next(row) != NONE) {
        firstOf[next(row)] = firstOf[row];
      }
    }
    return firstOf;
  }

  /** The next right row with the same key, which is a later one, or NONE. */
  int next(int row) {
    return chains == null ? NONE : chains.next[row];
  }
}
