package winnow.query.exec;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.Column;
import winnow.base.row.Effort;
import winnow.base.row.LongColumn;
import winnow.base.row.Type;
import winnow.query.exec.vector.KeyTable;
import winnow.query.exec.vector.RankedKeys;
import winnow.query.exec.vector.VectorAppender;
import winnow.query.exec.vector.Vectors;
import winnow.query.plan.Plan;

/** Numbers the keys of a join's right rows, and finds those of left rows. For one thread. */
sealed interface JoinKeys {
  /**
   * Puts each row's number in {@code ids}, or {@link KeyTable#ABSENT} if it can match nothing. The
   * batches start with the keys, which go into the empty table if they need hashing.
   */
  static JoinKeys of(List<Batch> right, List<Plan.JoinKey> keys, KeyTable empty, int[] ids) {
    if (keys.isEmpty()) {
      return new None();
    }
    JoinKeys ranked = Ranked.of(right, keys, ids);
    return ranked != null ? ranked : Hashed.of(right, keys, empty, ids);
  }

  static List<Type> types(List<Plan.JoinKey> keys) {
    return keys.stream().map(key -> key.right().type()).toList();
  }

  /** How many different keys there are. */
  int size();

  /** Each row's number, or {@link KeyTable#ABSENT}. The batch starts with the keys. */
  int[] find(Batch left);

  /** The same keys, for another thread. */
  default JoinKeys reader() {
    return this;
  }

  /** With no keys, all rows have the same one. */
  record None() implements JoinKeys {
    @Override
    public int size() {
      return 1;
    }

    @Override
    public int[] find(Batch left) {
      return new int[left.rows()];
    }
  }

  /**
   * Integers or times, of which the leading one lies close together and decides the others.
   *
   * @param others the values of the other keys by number, under the keys' positions
   */
  record Ranked(int leading, RankedKeys ranks, Map<Integer, long[]> others) implements JoinKeys {
    private static @Nullable Ranked of(List<Batch> pieces, List<Plan.JoinKey> keys, int[] ids) {
      List<Type> types = types(keys);
      if (!types.stream().allMatch(RankedKeys::suit)) {
        return null;
      }
      Batch right = Vectors.columns(VectorAppender.concat(pieces, types), 0, keys.size());
      if ((keys.size() > 1 || keys.getFirst().nullsMatch())
          && right.columns().stream().anyMatch(column -> Vectors.nulls(column) != null)) {
        return null;
      }
      for (int k = 0; k < keys.size(); k++) {
        LongColumn column = (LongColumn) right.column(k);
        RankedKeys ranks = RankedKeys.of(column);
        if (ranks != null && (keys.size() == 1 || ranks.size() == right.rows())) {
          ranks.find(column, ids);
          return new Ranked(k, ranks, others(right, k, ids));
        }
      }
      return null;
    }

    private static Map<Integer, long[]> others(Batch keys, int leading, int[] ids) {
      Map<Integer, long[]> others = new HashMap<>();
      for (int k = 0; k < keys.columns().size(); k++) {
        if (k != leading) {
          long[] values = Vectors.longs(keys.column(k));
          long[] byNumber = new long[ids.length];
          for (int row = 0; row < ids.length; row++) {
            byNumber[ids[row]] = values[row];
          }
          others.put(k, byNumber);
        }
      }
      return others;
    }

    @Override
    public int size() {
      return ranks.size();
    }

    @Override
    public int[] find(Batch left) {
      int[] ids = new int[left.rows()];
      ranks.find((LongColumn) left.column(leading), ids);
      others.forEach((k, known) -> dropUnequal(left.column(k), known, ids));
      return ids;
    }

    private static void dropUnequal(Column column, long[] known, int[] ids) {
      long[] values = Vectors.longs(column);
      for (int row = 0; row < ids.length; row++) {
        int id = ids[row];
        long difference = known[id & ~(id >> 31)] ^ values[row];
        ids[row] = id | (int) ((difference | -difference) >> 63);
      }
      RankedKeys.dropNulls(column, ids);
    }
  }

  /** Keys of any kind. */
  record Hashed(KeyTable table) implements JoinKeys {
    private static Hashed of(
        List<Batch> right, List<Plan.JoinKey> keys, KeyTable table, int[] ids) {
      int[] strict =
          IntStream.range(0, keys.size()).filter(k -> !keys.get(k).nullsMatch()).toArray();
      int[] chunk = new int[Math.min(ids.length, Vectors.BATCH_ROWS)];
      int[] numbers = new int[chunk.length];
      Arrays.fill(ids, KeyTable.ABSENT);
      table.expect(ids.length);
      int first = 0;
      for (Batch piece : right) {
        boolean[] unmatchable =
            Vectors.anyNull(piece.rows(), piece.project(strict).columns().toArray(Column[]::new));
        Batch prepared = table.prepare(piece);
        for (int from = 0; from < piece.rows(); from += chunk.length) {
          Effort.check();
          int count = list(from, Math.min(piece.rows(), from + chunk.length), unmatchable, chunk);
          table.addPrepared(
              prepared, count == piece.rows() ? Vectors.ascending(count) : chunk, count, numbers);
          for (int i = 0; i < count; i++) {
            ids[first + chunk[i]] = numbers[i];
          }
        }
        first += piece.rows();
      }
      return new Hashed(table);
    }

    private static int list(int from, int to, boolean @Nullable [] leftOut, int[] rows) {
      int count = 0;
      for (int row = from; row < to; row++) {
        if (leftOut == null || !leftOut[row]) {
          rows[count++] = row;
        }
      }
      return count;
    }

    @Override
    public int size() {
      return table.size();
    }

    @Override
    public int[] find(Batch left) {
      int[] ids = new int[left.rows()];
      table.find(left, Vectors.ascending(ids.length), ids.length, ids);
      return ids;
    }

    @Override
    public JoinKeys reader() {
      return new Hashed(new KeyTable(table));
    }
  }
}
