package winnow.query.exec.function;

import java.util.Arrays;
import java.util.List;
import winnow.base.row.Batch;
import winnow.base.row.BytesColumn;
import winnow.base.row.Column;
import winnow.base.row.Kind;
import winnow.base.row.LongColumn;
import winnow.base.row.Type;
import winnow.query.exec.vector.ByteRanges;
import winnow.query.exec.vector.Decimals;
import winnow.query.exec.vector.KeyTable;
import winnow.query.exec.vector.RowOrder;
import winnow.query.exec.vector.Vectors;
import winnow.query.plan.Expr;

/** The six comparison operators, and IN. */
final class Comparisons {
  static final List<String> OPERATORS = List.of("=", "<>", "<", "<=", ">", ">=");

  /** Up to this many, testing each beats the unpredictable branches of a hash table. */
  private static final int FEW_MEMBERS = 16;

  private Comparisons() {}

  static void define(Library library) {
    for (Kind kind : Kind.values()) {
      if (kind != Kind.VARCHAR) {
        library.factory(
            "%s(%s,%<s) bool".formatted(String.join(" / ", OPERATORS), kind),
            (call, context) -> kernel(call));
      }
    }
  }

  /** The operator that gives the same answer with its operands exchanged. */
  static String mirror(String operator) {
    return operator.equals("<>")
        ? operator
        : operator.startsWith("<") ? operator.replace('<', '>') : operator.replace('>', '<');
  }

  /** Every operator is "equal" or "less", perhaps mirrored, perhaps negated. */
  private static Kernel kernel(Expr.Call call) {
    String operator = call.function();
    boolean equality = operator.equals("=") || operator.equals("<>");
    int first = operator.equals(">") || operator.equals("<=") ? 1 : 0;
    int negated = operator.length() == 2 ? 1 : 0;
    Type leftType = call.arguments().get(first).type();
    Type rightType = call.arguments().get(1 - first).type();
    return (arguments, rows) -> {
      boolean[] nulls = Vectors.anyNull(rows, arguments);
      Column left = arguments[first];
      Column right = arguments[1 - first];
      Type type = leftType;
      if (type.kind() == Kind.NUMERIC) {
        int scale = DecimalArithmetic.widerScale(leftType, rightType);
        left = DecimalArithmetic.atScale(left, leftType, scale);
        right = DecimalArithmetic.atScale(right, rightType, scale);
        type = Decimals.type(scale);
      } else if (type.kind().isFloat()) {
        left = Kernel.map(left, RowOrder::floatRank);
        right = Kernel.map(right, RowOrder::floatRank);
      }
      long[] out = new long[rows];
      if (left instanceof LongColumn a && right instanceof LongColumn b) {
        compareLongs(a.values(), b.values(), equality, negated, out);
      } else if (equality && type.form() == Type.Form.BYTES && type.kind() != Kind.CHAR) {
        equalBytes(left, right, negated, out);
      } else if (RowOrder.ordersAsBytes(type)) {
        lessBytes(type, left, right, negated, out);
      } else {
        for (int row = 0; row < rows; row++) {
          int sign =
              nulls != null && nulls[row] ? 0 : RowOrder.compare(type, left, row, right, row);
          out[row] = ((equality ? sign == 0 : sign < 0) ? 1 : 0) ^ negated;
        }
      }
      return new LongColumn(out, nulls, rows);
    };
  }

  /** 1 if {@code a < b}, else 0, without a branch. */
  static int less(long a, long b) {
    long difference = a - b;
    return (int) ((difference ^ ((a ^ b) & (difference ^ a))) >>> 63);
  }

  private static void compareLongs(long[] a, long[] b, boolean equality, int negated, long[] out) {
    if (equality) {
      for (int row = 0; row < out.length; row++) {
        long difference = a[row] ^ b[row];
        out[row] = (~(difference | -difference) >>> 63) ^ negated;
      }
    } else {
      for (int row = 0; row < out.length; row++) {
        out[row] = less(a[row], b[row]) ^ negated;
      }
    }
  }

  private static void equalBytes(Column left, Column right, int negated, long[] out) {
    BytesColumn a = Vectors.bytes(left);
    BytesColumn b = Vectors.bytes(right);
    int[] inA = Vectors.entries(left);
    int[] inB = Vectors.entries(right);
    for (int row = 0; row < out.length; row++) {
      int i = inA[row];
      int j = inB[row];
      out[row] =
          (a.length(i) == b.length(j)
                      && ByteRanges.equal(
                          a.data(), a.offsets()[i], b.data(), b.offsets()[j], a.length(i))
                  ? 1
                  : 0)
              ^ negated;
    }
  }

  private static void lessBytes(Type type, Column left, Column right, int negated, long[] out) {
    long[] a = RowOrder.prefixes(left).values();
    long[] b = RowOrder.prefixes(right).values();
    for (int row = 0; row < out.length; row++) {
      int less =
          a[row] != b[row]
              ? less(a[row], b[row])
              : RowOrder.compare(type, left, row, right, row) >>> 31;
      out[row] = less ^ negated;
    }
  }

  static LongColumn negate(LongColumn truth) {
    long[] in = truth.values();
    long[] out = new long[truth.size()];
    for (int row = 0; row < out.length; row++) {
      out[row] = in[row] ^ 1;
    }
    return new LongColumn(out, truth.nulls(), out.length);
  }

  private static Column among(LongColumn column, long[] members) {
    long[] values = column.values();
    long[] out = new long[column.size()];
    for (long member : members) {
      for (int row = 0; row < out.length; row++) {
        long difference = values[row] ^ member;
        out[row] |= ~(difference | -difference) >>> 63;
      }
    }
    return new LongColumn(out, column.nulls(), out.length);
  }

  /** IN with a list of literals. */
  static Kernel in(Expr.In in) {
    Type type = in.operand().type();
    KeyTable members = new KeyTable(List.of(type));
    for (Expr value : in.list()) {
      Expr.Literal member = Constants.exactly((Expr.Literal) value, type);
      if (member != null && !member.isNull()) {
        members.add(
            Batch.of(Vectors.constant(member.value(), type, 1)),
            Vectors.ascending(1),
            1,
            new int[1]);
      }
    }
    boolean hasNull = in.list().stream().anyMatch(value -> ((Expr.Literal) value).isNull());
    if (!hasNull
        && members.size() <= FEW_MEMBERS
        && type.form() == Type.Form.LONG
        && !type.kind().isFloat()) {
      long[] few =
          Arrays.copyOf(Vectors.longs(members.keys(0, members.size()).getFirst()), members.size());
      return (arguments, _) -> among((LongColumn) Decimals.narrow(arguments[0], type.scale()), few);
    }
    return (arguments, rows) -> {
      int[] ids = new int[rows];
      members.find(Batch.of(arguments), Vectors.ascending(rows), rows, ids);
      long[] out = new long[rows];
      boolean[] unknown = hasNull ? new boolean[rows] : null;
      for (int row = 0; row < rows; row++) {
        out[row] = ~(long) ids[row] >>> 63;
        if (unknown != null) {
          unknown[row] = ids[row] == KeyTable.ABSENT;
        }
      }
      return Vectors.withNulls(new LongColumn(out, Vectors.nulls(arguments[0]), rows), unknown);
    };
  }
}
