package winnow.query.exec.vector;

import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.BytesColumn;
import winnow.base.row.Column;
import winnow.base.row.DictColumn;
import winnow.base.row.Effort;
import winnow.base.row.Kind;
import winnow.base.row.LongColumn;
import winnow.base.row.Type;

/**
 * Deals the rows of some batches out to many parts. It reads them in order and writes each where it
 * belongs, since gathering a part's rows from megabytes of others would miss the cache for each.
 */
public final class Dealer {
  private final List<int[]> parts;
  private final int[] counts;

  private Dealer(List<int[]> parts, int partCount) {
    this.parts = parts;
    this.counts = new int[partCount];
    for (int[] ofBatch : parts) {
      for (int part : ofBatch) {
        counts[part]++;
      }
    }
  }

  /**
   * A batch for each part, with its rows in their order. It keeps no large dictionary alive.
   *
   * @param parts for each batch, the part of each row
   */
  public static List<Batch> deal(
      List<Batch> batches, List<Type> types, List<int[]> parts, int partCount) {
    Dealer dealer = new Dealer(parts, partCount);
    List<Column[]> columns = new ArrayList<>();
    for (Type type : types) {
      columns.add(
          dealer.deal(batches.stream().map(batch -> batch.column(columns.size())).toList(), type));
    }
    return IntStream.range(0, partCount)
        .mapToObj(
            part ->
                new Batch(dealer.counts[part], columns.stream().map(dealt -> dealt[part]).toList()))
        .toList();
  }

  private Column[] deal(List<Column> pieces, Type type) {
    if (pieces.stream().allMatch(LongColumn.class::isInstance)) {
      return dealLongs(pieces);
    }
    boolean keepsCodes =
        pieces.stream()
            .allMatch(piece -> piece instanceof DictColumn coded && Dictionaries.isSmall(coded));
    return type.form() == Type.Form.BYTES && type.kind() != Kind.NUMERIC && !keepsCodes
        ? dealBytes(pieces)
        : gather(pieces, type);
  }

  private Column[] dealLongs(List<Column> pieces) {
    long[][] values = new long[counts.length][];
    Arrays.setAll(values, part -> new long[counts[part]]);
    int[] filled = new int[counts.length];
    for (int piece = 0; piece < pieces.size(); piece++) {
      putLongs(Vectors.longs(pieces.get(piece)), parts.get(piece), values, filled);
    }
    boolean @Nullable [][] nulls = dealNulls(pieces);
    Column[] dealt = new Column[counts.length];
    Arrays.setAll(
        dealt,
        part -> new LongColumn(values[part], nulls == null ? null : nulls[part], counts[part]));
    return dealt;
  }

  private static void putLongs(long[] source, int[] partOf, long[][] values, int[] filled) {
    for (int row = 0; row < partOf.length; row++) {
      int part = partOf[row];
      values[part][filled[part]++] = source[row];
    }
  }

  private Column[] dealBytes(List<Column> pieces) {
    int[] sizes = new int[counts.length];
    int[][] offsets = new int[counts.length][];
    Arrays.setAll(offsets, part -> new int[counts[part] + 1]);
    int[] filled = new int[counts.length];
    for (int piece = 0; piece < pieces.size(); piece++) {
      putLengths(pieces.get(piece), parts.get(piece), offsets, filled, sizes);
    }
    Effort.copying(Arrays.stream(sizes).asLongStream().sum());
    byte[][] data = new byte[counts.length][];
    Arrays.setAll(data, part -> new byte[sizes[part] + ByteRanges.SLACK_BYTES]);
    Arrays.fill(sizes, 0);
    for (int piece = 0; piece < pieces.size(); piece++) {
      putBytes(pieces.get(piece), parts.get(piece), data, sizes);
    }
    boolean @Nullable [][] nulls = dealNulls(pieces);
    Column[] dealt = new Column[counts.length];
    Arrays.setAll(
        dealt,
        part ->
            new BytesColumn(
                data[part], offsets[part], nulls == null ? null : nulls[part], counts[part]));
    return dealt;
  }

  private static void putLengths(
      Column source, int[] partOf, int[][] offsets, int[] filled, int[] sizes) {
    int[] starts = Vectors.bytes(source).offsets();
    int[] entries = Vectors.entries(source);
    for (int row = 0; row < partOf.length; row++) {
      int part = partOf[row];
      sizes[part] += starts[entries[row] + 1] - starts[entries[row]];
      offsets[part][++filled[part]] = sizes[part];
    }
  }

  private static void putBytes(Column source, int[] partOf, byte[][] data, int[] sizes) {
    byte[] bytes = Vectors.bytes(source).data();
    int[] starts = Vectors.bytes(source).offsets();
    int[] entries = Vectors.entries(source);
    for (int row = 0; row < partOf.length; row++) {
      int part = partOf[row];
      int from = starts[entries[row]];
      int length = starts[entries[row] + 1] - from;
      ByteRanges.append(bytes, from, data[part], sizes[part], length);
      sizes[part] += length;
    }
  }

  private boolean @Nullable [][] dealNulls(List<Column> pieces) {
    if (pieces.stream().allMatch(piece -> Vectors.nulls(piece) == null)) {
      return null;
    }
    boolean[][] nulls = new boolean[counts.length][];
    Arrays.setAll(nulls, part -> new boolean[counts[part]]);
    int[] filled = new int[counts.length];
    for (int piece = 0; piece < pieces.size(); piece++) {
      int[] partOf = parts.get(piece);
      for (int row = 0; row < partOf.length; row++) {
        nulls[partOf[row]][filled[partOf[row]]++] = pieces.get(piece).isNull(row);
      }
    }
    return nulls;
  }

  private Column[] gather(List<Column> pieces, Type type) {
    int[] partOf = Ints.concat(parts.toArray(int[][]::new));
    Column all = VectorAppender.concat(pieces, type, partOf.length);
    return Arrays.stream(Partitioner.rowsByPart(partOf, counts.length))
        .map(rows -> all.gather(rows, rows.length))
        .toArray(Column[]::new);
  }
}
