package winnow.query.exec.vector;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.BytesColumn;
import winnow.base.row.Column;
import winnow.base.row.DictColumn;
import winnow.base.row.Kind;

/** Rebuilds dictionaries so that they hold only the entries in use. Nothing is hashed. */
public final class Dictionaries {
  /** A dictionary this many times larger than its rows is not worth a table of its codes. */
  static final int SPARSE = 64;

  private static final int SMALL = 2048;

  private static final int LONG_ENTRY_BYTES = 64;

  private static final BytesColumn EMPTY_TEXT = new BytesColumn(new byte[0], new int[2], null, 1);
  private static final BytesColumn NIL_UUID =
      new BytesColumn(new byte[16], new int[] {0, 16}, null, 1);

  private Dictionaries() {}

  /**
   * Stands in for texts or uuids of which only the NULLs matter. The other rows get a valid value,
   * so that no reader needs to know of the exchange.
   */
  public static Column blanks(Kind kind, boolean @Nullable [] nulls, int rows) {
    return new DictColumn(
        Vectors.zeros(rows), kind == Kind.UUID ? NIL_UUID : EMPTY_TEXT, nulls, rows);
  }

  /**
   * The entries {@code [from, to)} as a column of values. The entry that a NULL row's code names
   * may be empty, which no uuid or numeric is, so for those it becomes NULL.
   */
  public static BytesColumn entries(BytesColumn dictionary, Kind kind, int from, int to) {
    boolean[] nulls = null;
    for (int entry = from; (kind == Kind.UUID || kind == Kind.NUMERIC) && entry < to; entry++) {
      if (dictionary.length(entry) == 0) {
        nulls = Vectors.mark(nulls, entry - from, to - from);
      }
    }
    return new BytesColumn(
        dictionary.data(),
        Arrays.copyOfRange(dictionary.offsets(), from, to + 1),
        nulls,
        to - from);
  }

  /**
   * The column with only the entries that it uses, if the others are far longer. Those would be
   * counted, computed and sent with every batch.
   */
  public static Column withoutLongUnused(Column column) {
    if (!(column instanceof DictColumn coded)) {
      return column;
    }
    long meanBytes = coded.dictionary().sizeBytes() / Math.max(1, coded.dictionary().size());
    return meanBytes > LONG_ENTRY_BYTES && textBytes(coded) < meanBytes / 4 * coded.size()
        ? concat(List.of(coded), coded.nulls(), coded.size())
        : column;
  }

  /** The bytes of its values, written out for each row. */
  static long textBytes(DictColumn coded) {
    long bytes = 0;
    for (int row = 0; row < coded.size(); row++) {
      bytes += coded.dictionary().length(coded.codes()[row]);
    }
    return bytes;
  }

  /** Whether its codes are worth sending in place of its values. */
  static boolean isSmall(DictColumn column) {
    return column.dictionary().size() <= SMALL;
  }

  /** The batch with small dictionaries, for sending. */
  public static Batch compact(Batch batch) {
    return new Batch(
        batch.rows(),
        batch.columns().stream()
            .map(
                column ->
                    column instanceof DictColumn coded
                        ? concat(List.of(coded), coded.nulls(), coded.size())
                        : column)
            .toList());
  }

  /**
   * Columns end to end, over one new dictionary. A value that two of them have may be in it twice.
   */
  static Column concat(List<DictColumn> parts, boolean @Nullable [] nulls, int rows) {
    IdentityHashMap<BytesColumn, int[]> renumberings = new IdentityHashMap<>();
    List<BytesColumn> entries = new ArrayList<>();
    int[] codes = new int[rows];
    int[] used = new int[parts.stream().mapToInt(DictColumn::size).max().orElse(0) + 1];
    int at = 0;
    int size = 0;
    for (DictColumn part : parts) {
      BytesColumn dictionary = part.dictionary();
      if (dictionary.size() > (long) SPARSE * rows) {
        entries.add(dictionary.gather(part.codes(), part.size()));
        for (int row = 0; row < part.size(); row++) {
          codes[at++] = size++;
        }
        continue;
      }
      // Each entry's new code plus one, or 0.
      int[] renumbered = renumberings.computeIfAbsent(dictionary, _ -> new int[dictionary.size()]);
      int[] old = part.codes();
      int fresh = 0;
      for (int row = 0; row < part.size(); row++) {
        int code = renumbered[old[row]];
        int isNew = (code - 1) >>> 31;
        used[fresh] = old[row];
        fresh += isNew;
        code |= -isNew & (size + fresh);
        renumbered[old[row]] = code;
        codes[at++] = code - 1;
      }
      entries.add(dictionary.gather(used, fresh));
      size += fresh;
    }
    return new DictColumn(
        codes,
        entries.size() == 1 ? entries.getFirst() : VectorAppender.chain(entries, null),
        nulls,
        rows);
  }
}
