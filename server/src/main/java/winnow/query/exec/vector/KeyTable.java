package winnow.query.exec.vector;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.BytesColumn;
import winnow.base.row.Column;
import winnow.base.row.LongColumn;
import winnow.base.row.Type;

/**
 * Numbers distinct keys from 0, in order of first appearance. NULLs are equal.
 *
 * <p>Each column of bytes is interned, so that a key is a short tuple of longs: a word for each
 * long column, half a word for each interned one, and from the first NULL long on, words of NULL
 * flags. A key of one interned column needs no tuple.
 */
public final class KeyTable {
  public static final int ABSENT = -1;

  private final List<Type> types;
  private final @Nullable Interner[] interners;
  private final @Nullable VectorAppender[] originals;
  private final int[] wordOf;
  private final int[] shiftOf;
  private final int valueWords;
  private final Tuples tuples;
  private final @Nullable Interner only;
  private long[][] parts = new long[0][];
  private int[] scratch = {};

  public KeyTable(List<Type> types) {
    this.types = types;
    this.interners = new Interner[types.size()];
    this.originals = new VectorAppender[types.size()];
    this.wordOf = new int[types.size()];
    this.shiftOf = new int[types.size()];
    int words = 0;
    int halfFull = -1;
    List<Grid.Field> fields = new ArrayList<>();
    for (int k = 0; k < types.size(); k++) {
      Type type = types.get(k);
      originals[k] = Canonical.isLossless(type) ? null : new VectorAppender(type, 16);
      if (type.form() == Type.Form.LONG || Canonical.isMostlyLong(type)) {
        wordOf[k] = words++;
        interners[k] = type.form() == Type.Form.LONG ? null : new Interner();
        fields.add(new Grid.Field(wordOf[k], 0, -1));
      } else {
        interners[k] = new Interner();
        shiftOf[k] = halfFull < 0 ? 0 : Integer.SIZE;
        wordOf[k] = halfFull < 0 ? words++ : halfFull;
        halfFull = halfFull < 0 ? wordOf[k] : -1;
        fields.add(new Grid.Field(wordOf[k], shiftOf[k], 0xffffffffL));
      }
    }
    this.valueWords = words;
    this.tuples = new Tuples(words, fields);
    this.only =
        types.size() == 1 && !Canonical.isMostlyLong(types.getFirst()) ? interners[0] : null;
  }

  /** The same keys, for another thread to find. Nothing may be added to either table any more. */
  public KeyTable(KeyTable full) {
    this.types = full.types;
    this.interners = new Interner[types.size()];
    for (int k = 0; k < interners.length; k++) {
      Interner interner = full.interners[k];
      interners[k] = interner == null ? null : new Interner(interner);
    }
    this.originals = full.originals;
    this.wordOf = full.wordOf;
    this.shiftOf = full.shiftOf;
    this.valueWords = full.valueWords;
    this.tuples = new Tuples(full.tuples);
    this.only = full.only == null ? null : interners[0];
  }

  public int size() {
    return only != null ? only.size() : tuples.size();
  }

  /** Puts the number of the key in row {@code rows[i]} in {@code ids[i]}, adding new keys. */
  public void add(Batch keys, int[] rows, int count, int[] ids) {
    int next = size();
    addPrepared(prepare(keys), rows, count, ids);
    for (int k = 0; k < originals.length; k++) {
      VectorAppender original = originals[k];
      for (int i = 0, id = next; original != null && i < count; i++) {
        if (ids[i] == id) {
          original.add(keys.column(k), rows[i]);
          id++;
        }
      }
    }
  }

  /** The keys at the start of a batch, for any number of calls of {@link #addPrepared}. */
  public Batch prepare(Batch keys) {
    List<Column> columns = new ArrayList<>(types.size());
    for (int k = 0; k < types.size(); k++) {
      columns.add(Canonical.of(keys.column(k), types.get(k)));
    }
    return new Batch(keys.rows(), columns);
  }

  /** As {@link #add}, for a table whose {@link #keys} will not be read. */
  public void addPrepared(Batch prepared, int[] rows, int count, int[] ids) {
    number(prepared, rows, count, ids, true);
  }

  /** As {@link #add}, but a new key gives {@link #ABSENT}. */
  public void find(Batch keys, int[] rows, int count, int[] ids) {
    number(prepare(keys), rows, count, ids, false);
  }

  private void number(Batch keys, int[] rows, int count, int[] ids, boolean add) {
    if (only != null) {
      only.number(keys.column(0), rows, count, ids, add);
      return;
    }
    if (scratch.length < count || parts.length == 0) {
      scratch = new int[count];
      parts = new long[valueWords + Math.ceilDiv(types.size(), Long.SIZE)][count];
    }
    for (int word = valueWords; word < tuples.width(); word++) {
      Arrays.fill(parts[word], 0, count, 0);
    }
    for (int k = 0; k < types.size(); k++) {
      Column column = keys.column(k);
      Interner interner = interners[k];
      if (interner == null || column instanceof LongColumn) {
        long[] values = Vectors.longs(column);
        long[] part = parts[wordOf[k]];
        if (Vectors.isAscending(rows)) {
          System.arraycopy(values, 0, part, 0, count);
        } else {
          for (int i = 0; i < count; i++) {
            part[i] = values[rows[i]];
          }
        }
        flagNulls(k, column, rows, count, add);
      } else if (Canonical.isMostlyLong(types.get(k))) {
        interner.number(column, rows, count, scratch, add);
        for (int i = 0; i < count; i++) {
          parts[wordOf[k]][i] =
              Canonical.wordOr((BytesColumn) column, rows[i], Long.MAX_VALUE - 1 - scratch[i]);
        }
        flagNulls(k, column, rows, count, add);
      } else {
        interner.number(column, rows, count, scratch, add);
        long[] part = parts[wordOf[k]];
        int shift = shiftOf[k];
        for (int i = 0; i < count; i++) {
          part[i] = (shift == 0 ? 0 : part[i]) | (Integer.toUnsignedLong(scratch[i]) << shift);
        }
      }
    }
    tuples.number(parts, count, ids, add);
    for (int k = 0; !add && k < types.size(); k++) {
      boolean isWord = interners[k] == null || Canonical.isMostlyLong(types.get(k));
      boolean[] nulls = isWord && !isFlagged(k) ? Vectors.nulls(keys.column(k)) : null;
      for (int i = 0; nulls != null && i < count; i++) {
        ids[i] = nulls[rows[i]] ? ABSENT : ids[i];
      }
    }
  }

  /** Finding changes nothing, since copies share their arrays. */
  private void flagNulls(int key, Column column, int[] rows, int count, boolean add) {
    if (!add && !isFlagged(key)) {
      return;
    }
    long[] part = parts[wordOf[key]];
    boolean[] nulls = Vectors.nulls(column);
    for (int i = 0; nulls != null && i < count; i++) {
      if (nulls[rows[i]]) {
        while (!isFlagged(key)) {
          tuples.widen();
        }
        part[i] = 0;
        parts[flagWord(key)][i] |= flag(key);
      }
    }
  }

  /** False only if no tuple has a NULL in this long key. */
  private boolean isFlagged(int key) {
    return tuples.width() > flagWord(key);
  }

  private int flagWord(int key) {
    return valueWords + key / Long.SIZE;
  }

  private static long flag(int key) {
    return 1L << (key % Long.SIZE);
  }

  /** The keys numbered {@code [from, to)}. */
  public List<Column> keys(int from, int to) {
    List<Column> columns = new ArrayList<>();
    for (int k = 0; k < types.size(); k++) {
      VectorAppender original = originals[k];
      Interner interner = interners[k];
      if (original != null) {
        columns.add(Vectors.slice(original.build(), from, to));
      } else if (interner != null) {
        int[] ids = new int[to - from];
        for (int i = 0; i < ids.length; i++) {
          ids[i] =
              only != null ? from + i : (int) (tuples.word(from + i, wordOf[k]) >>> shiftOf[k]);
        }
        columns.add(interner.column(ids));
      } else {
        columns.add(longKeys(k, from, to));
      }
    }
    return columns;
  }

  private Column longKeys(int key, int from, int to) {
    long[] values = new long[to - from];
    boolean[] nulls = null;
    boolean flagged = isFlagged(key);
    for (int i = 0; i < values.length; i++) {
      values[i] = tuples.word(from + i, wordOf[key]);
      if (flagged && (tuples.word(from + i, flagWord(key)) & flag(key)) != 0) {
        nulls = Vectors.mark(nulls, i, values.length);
      }
    }
    return new LongColumn(values, nulls, values.length);
  }

  /** The heap that only serves to find keys. */
  public long indexBytes() {
    long bytes = tuples.indexBytes();
    for (Interner interner : interners) {
      bytes += interner == null ? 0 : interner.indexBytes();
    }
    return bytes;
  }

  public long valueBytes() {
    long bytes = tuples.valueBytes();
    for (int k = 0; k < types.size(); k++) {
      Interner interner = interners[k];
      VectorAppender original = originals[k];
      bytes +=
          (interner == null ? 0 : interner.valueBytes())
              + (original == null ? 0 : original.build().sizeBytes());
    }
    return bytes;
  }
}
