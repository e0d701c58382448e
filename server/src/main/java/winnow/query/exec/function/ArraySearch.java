package winnow.query.exec.function;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.Column;
import winnow.base.row.Effort;
import winnow.base.row.LongColumn;
import winnow.base.row.Type;
import winnow.base.value.ArrayText;
import winnow.query.exec.vector.KeyTable;
import winnow.query.exec.vector.Vectors;
import winnow.query.plan.Expr;

/**
 * {@code x = ANY (array)} for an array that the query computes. Many rows may have the same one, so
 * the elements of the latest arrays are kept in a hash table.
 */
public final class ArraySearch implements Kernel {
  static final String NAME = "array holds";

  /** Beyond this, a new array takes the place of all earlier ones. */
  private static final int KEPT_BYTES = 4 << 20;

  private final Type keyType;
  private final Evaluator cast;
  private Known known;

  /** The arrays by number, and each one's number beside each of its elements. */
  private static final class Known {
    final KeyTable arrays = new KeyTable(List.of(Type.TEXT));
    final KeyTable members;
    final BitSet withElements = new BitSet();
    final BitSet withNull = new BitSet();

    /** Fewer than the arrays only after a failure, which a caller may go on from. */
    int complete;

    Known(Type keyType) {
      members = new KeyTable(List.of(Type.INT8, keyType));
    }

    long sizeBytes() {
      return arrays.indexBytes()
          + arrays.valueBytes()
          + members.indexBytes()
          + members.valueBytes();
    }

    int[] number(Column texts, int rows) {
      int[] numbers = new int[rows];
      arrays.add(Batch.of(texts), Vectors.ascending(rows), rows, numbers);
      return numbers;
    }
  }

  ArraySearch(Expr.Call call, CallContext context) {
    List<Type> types = Expr.types(call.arguments());
    Expr element = new Expr.Ref(0, Type.TEXT);
    element = Casts.explicit(element, requireNonNull(types.get(1).element()));
    for (Type type : types.subList(2, types.size())) {
      element = Casts.explicit(element, type);
    }
    keyType = types.getFirst();
    cast =
        new Compiler(context)
            .compile(FarDates.compared(element, Coercions.toType(element, keyType)));
    known = new Known(keyType);
  }

  /**
   * The key has the type in which it is compared with the elements, once those have been cast to
   * each of some types in turn. A NULL of each type stands for that cast.
   */
  public static Expr of(Expr key, Expr array, List<Type> casts) {
    List<Expr> arguments = new ArrayList<>(List.of(key, array));
    casts.forEach(type -> arguments.add(Expr.Literal.ofNull(type)));
    return new Expr.Call(NAME, List.copyOf(arguments), Type.BOOL);
  }

  @Override
  public Column apply(Column[] arguments, int rows) {
    Column keys = arguments[0];
    Column arrays = arguments[1];
    int[] numbers = learn(arrays, rows);
    int[] found = new int[rows];
    known.members.find(Batch.of(longs(numbers, rows), keys), Vectors.ascending(rows), rows, found);
    long[] out = new long[rows];
    boolean[] nulls = null;
    for (int row = 0; row < rows; row++) {
      if (found[row] != KeyTable.ABSENT && !keys.isNull(row)) {
        out[row] = 1;
      } else if (arrays.isNull(row)
          || (keys.isNull(row) ? known.withElements : known.withNull).get(numbers[row])) {
        nulls = Vectors.mark(nulls, row, rows);
      }
    }
    return new LongColumn(out, nulls, rows);
  }

  /** The number of each row's array, whose elements are known from now on. */
  private int[] learn(Column arrays, int rows) {
    if (known.complete < known.arrays.size()) {
      known = new Known(keyType);
    }
    long bytes = known.sizeBytes();
    int[] numbers = known.number(arrays, rows);
    if (known.complete < known.arrays.size() && bytes > KEPT_BYTES) {
      known = new Known(keyType);
      bytes = 0;
      numbers = known.number(arrays, rows);
    }
    if (known.complete < known.arrays.size()) {
      addNew(arrays, numbers, bytes);
    }
    return numbers;
  }

  private void addNew(Column arrays, int[] numbers, long earlierBytes) {
    List<@Nullable String> elements = new ArrayList<>();
    int[] owners = new int[Vectors.BATCH_ROWS];
    int[] entries = Vectors.entries(arrays);
    BitSet added = new BitSet();
    for (int row = 0; row < numbers.length; row++) {
      int number = numbers[row];
      if (number < known.complete || added.get(number) || arrays.isNull(row)) {
        continue;
      }
      added.set(number);
      for (String element : ArrayText.elements(Vectors.bytes(arrays).string(entries[row]))) {
        known.withElements.set(number);
        if (element == null) {
          known.withNull.set(number);
        }
        owners[elements.size()] = number;
        elements.add(element);
        if (elements.size() == owners.length) {
          addMembers(owners, elements, earlierBytes);
          elements.clear();
        }
      }
    }
    addMembers(owners, elements, earlierBytes);
    known.complete = known.arrays.size();
  }

  private void addMembers(int[] owners, List<@Nullable String> elements, long earlierBytes) {
    int count = elements.size();
    if (count > 0) {
      Column values = cast.evaluate(Batch.of(ArrayCasts.column(elements)));
      Batch pairs = known.members.prepare(Batch.of(longs(owners, count), values));
      known.members.addPrepared(pairs, Vectors.ascending(count), count, new int[count]);
      Effort.allocating(known.sizeBytes() - earlierBytes);
    }
  }

  private static Column longs(int[] numbers, int count) {
    long[] values = new long[count];
    for (int i = 0; i < count; i++) {
      values[i] = numbers[i];
    }
    return LongColumn.of(values);
  }
}
