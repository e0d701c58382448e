package winnow.query.exec.vector;

import com.google.common.primitives.Ints;
import java.util.Arrays;
import java.util.stream.IntStream;
import winnow.base.row.BytesColumn;
import winnow.base.row.Column;
import winnow.base.row.ColumnBuilder;
import winnow.base.row.DictColumn;
import winnow.base.row.Kind;
import winnow.base.row.Type;
import winnow.rows.segment.Words;

/**
 * A key of bytes that lie in the tuple itself, filled up with zeros: a uuid is two words. It takes
 * more words when a longer value comes. A NULL, a long value, and one that ends in a zero are
 * interned instead, and flagged.
 */
final class InlineKey implements KeyForm {
  private static final int MAX_BYTES = 40;
  private static final int UUID_BYTES = 16;

  private final int key;
  private final boolean isUuid;
  private final Interner outsiders;
  private final TextWords text = new TextWords();
  private int[] positions;

  InlineKey(int key, Type type, int firstWord) {
    this(key, type.kind() == Kind.UUID, new int[] {firstWord}, new Interner());
  }

  private InlineKey(int key, boolean isUuid, int[] positions, Interner outsiders) {
    this.key = key;
    this.isUuid = isUuid;
    this.positions = positions;
    this.outsiders = outsiders;
  }

  @Override
  public void write(Column column, int[] rows, KeyWords words) {
    text.open(column, rows, words.count());
    if (words.adds() && text.longest() > roomBytes() && roomBytes() < MAX_BYTES) {
      makeRoom(words);
    }
    for (int word = 0; word < positions.length; word++) {
      text.load(word, words.part(positions[word]), 0);
    }
    if (text.longest() > roomBytes()
        || Vectors.nulls(column) != null
        || (!isUuid && text.anyEndsInZero(word -> words.part(positions[word])))) {
      writeOutsiders(column, rows, words);
    }
  }

  private int roomBytes() {
    return Long.BYTES * positions.length;
  }

  private void makeRoom(KeyWords words) {
    int[] lengths = text.lengths();
    for (int i = 0; i < words.count(); i++) {
      while (lengths[i] > roomBytes() && lengths[i] <= MAX_BYTES) {
        positions = Ints.concat(positions, new int[] {words.widen()});
      }
    }
  }

  private void writeOutsiders(Column column, int[] rows, KeyWords words) {
    boolean[] nulls = Vectors.nulls(column);
    int[] lengths = text.lengths();
    int[] places = new int[words.count()];
    int[] picked = new int[places.length];
    int count = 0;
    for (int i = 0; i < places.length; i++) {
      if (lengths[i] > roomBytes()
          || (nulls != null && nulls[rows[i]])
          || (!isUuid && text.endsInZero(i))) {
        places[count] = i;
        picked[count++] = rows[i];
      }
    }
    int[] ids = words.intern(outsiders, column, picked, count);
    for (int n = 0; n < count; n++) {
      for (int position : positions) {
        words.part(position)[places[n]] = position == positions[0] ? ids[n] : 0;
      }
      words.flag(key, places[n]);
    }
  }

  @Override
  public Column read(KeyWords words, int from, int to) {
    boolean[] flags = words.flags(key, from, to);
    if (flags == null) {
      return readWords(words.tuples, from, to);
    }
    Column interned =
        outsiders.column(
            IntStream.range(from, to)
                .filter(id -> flags[id - from])
                .map(id -> (int) words.tuples.word(id, positions[0]))
                .toArray());
    if (interned.size() == flags.length) {
      return DictColumn.plain(interned);
    }
    BytesColumn inline = readWords(words.tuples, from, to);
    ColumnBuilder all = new ColumnBuilder(Type.Form.BYTES, flags.length);
    for (int i = 0, taken = 0; i < flags.length; i++) {
      all.add(flags[i] ? interned : inline, flags[i] ? taken++ : i);
    }
    return all.build();
  }

  /** Blanks in place of all but the NULLs. */
  Column readNulls(KeyWords words, int from, int to) {
    return words.flags(key, from, to) != null
        ? read(words, from, to)
        : Dictionaries.blanks(isUuid ? Kind.UUID : Kind.TEXT, null, to - from);
  }

  private BytesColumn readWords(Tuples tuples, int from, int to) {
    int count = to - from;
    long[][] columns = new long[positions.length][];
    long[] lengths = new long[count];
    Arrays.fill(lengths, isUuid ? Math.min(UUID_BYTES, roomBytes()) : 0);
    for (int word = 0; word < columns.length; word++) {
      columns[word] = tuples.column(positions[word], from, to);
      if (!isUuid) {
        extend(lengths, columns[word], Long.BYTES * (word + 1L));
      }
    }
    int[] offsets = new int[count + 1];
    Words.addUp(lengths, count, offsets, 0);
    byte[] data = new byte[offsets[count] + roomBytes()];
    for (int word = columns.length - 1; word >= 0; word--) {
      Words.store(columns[word], count, data, offsets, 0, word * Long.BYTES);
    }
    return new BytesColumn(data, offsets, null, count);
  }

  /** Lets each value reach to the last byte that is not zero, in words that end at a position. */
  private static void extend(long[] lengths, long[] words, long end) {
    for (int i = 0; i < lengths.length; i++) {
      long used = (words[i] | -words[i]) >> 63;
      lengths[i] =
          (lengths[i] & ~used) | ((end - (Long.numberOfLeadingZeros(words[i]) >> 3)) & used);
    }
  }

  @Override
  public int endOfBatch(KeyWords words, int from, int to) {
    boolean[] flags = words.flags(key, from, to);
    long bytes = 0;
    for (int id = from; flags != null && id < to; id++) {
      bytes += flags[id - from] ? outsiders.length((int) words.tuples.word(id, positions[0])) : 0;
      if (bytes > Vectors.BATCH_BYTES) {
        return Math.max(id, from + 1);
      }
    }
    return to;
  }

  @Override
  public KeyForm reader() {
    return new InlineKey(key, isUuid, positions, new Interner(outsiders));
  }

  @Override
  public KeyForm emptied() {
    return new InlineKey(key, isUuid, positions, new Interner());
  }

  @Override
  public Interner interner() {
    return outsiders;
  }
}
