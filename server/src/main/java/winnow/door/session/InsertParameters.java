package winnow.door.session;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Kind;
import winnow.base.row.SqlState;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.door.copy.Target;
import winnow.door.session.syntax.Cell;

/**
 * Finds the types of the parameters among an INSERT's values. An undeclared one takes that of its
 * first use. If that is bare, and it also fills a column of another kind, it stays text, which each
 * reads for itself.
 */
final class InsertParameters {
  /** The types of an expression's own parameters, given those that are known. */
  interface Inference extends BiFunction<Cell.Expression, List<@Nullable Type>, List<Type>> {}

  private static final SqlState INCONSISTENT = new SqlState("42P08");

  /** Each holds all that those before it do, and more. */
  private static final List<List<Kind>> FINER =
      List.of(
          List.of(Kind.DATE, Kind.TIMESTAMP, Kind.TIMESTAMPTZ),
          List.of(Kind.FLOAT4, Kind.FLOAT8, Kind.NUMERIC));

  private final Target target;
  private final Inference inference;
  private final List<@Nullable Type> types;
  private final BitSet typedByColumn = new BitSet();

  InsertParameters(Target target, List<@Nullable Type> declared, int count, Inference inference) {
    this.target = target;
    this.inference = inference;
    types = new ArrayList<>(declared);
    types.addAll(Collections.nCopies(Math.max(0, count - types.size()), null));
  }

  List<Type> of(List<List<Cell>> rows) {
    leaveSharedAsText(rows);
    for (List<Cell> row : rows) {
      for (int column = 0; column < row.size(); column++) {
        if (row.get(column) instanceof Cell.Parameter use && types.get(use.index()) == null) {
          types.set(use.index(), Type.of(kindOf(use, column)));
          typedByColumn.set(use.index(), use.cast() == null);
        } else if (row.get(column) instanceof Cell.Expression expression) {
          learnFrom(expression);
        }
      }
    }
    return types.stream().map(type -> type == null ? Type.TEXT : type).toList();
  }

  private void leaveSharedAsText(List<List<Cell>> rows) {
    Map<Integer, Kind> first = new HashMap<>();
    Set<Integer> decided = new HashSet<>();
    for (List<Cell> row : rows) {
      for (int column = 0; column < row.size(); column++) {
        if (row.get(column) instanceof Cell.Expression expression) {
          decided.addAll(expression.parameters());
        } else if (row.get(column) instanceof Cell.Parameter use
            && types.get(use.index()) == null) {
          Kind kind = kindOf(use, column);
          Kind earlier = first.get(use.index());
          if (earlier == null) {
            if (decided.add(use.index()) && use.cast() == null) {
              first.put(use.index(), kind);
            }
          } else if (earlier != kind && !(isExact(earlier) && kind.isNumber())) {
            types.set(use.index(), Type.TEXT);
          }
        }
      }
    }
  }

  private static boolean isExact(Kind kind) {
    return kind.isInteger() || kind == Kind.NUMERIC;
  }

  private Kind kindOf(Cell.Parameter use, int column) {
    return (use.cast() == null ? target.field(column).type() : use.cast()).kind();
  }

  private void learnFrom(Cell.Expression expression) {
    List<Integer> used = expression.parameters();
    for (int place = 0; place < used.size(); place++) {
      if (typedByColumn.get(used.get(place))) {
        refuseLoss(expression, place);
      }
    }
    List<Type> inferred = inference.apply(expression, known(used));
    for (int place = 0; place < inferred.size(); place++) {
      types.set(used.get(place), inferred.get(place));
    }
  }

  private List<@Nullable Type> known(List<Integer> used) {
    List<@Nullable Type> known = new ArrayList<>();
    used.forEach(index -> known.add(types.get(index)));
    return known;
  }

  /** The expression would get only what an earlier column's type has left of the value. */
  private void refuseLoss(Cell.Expression expression, int place) {
    List<@Nullable Type> known = known(expression.parameters());
    Type given = known.set(place, null);
    for (List<Kind> kinds : FINER) {
      int rank = given == null ? -1 : kinds.indexOf(given.kind());
      if (rank >= 0
          && rank < kinds.size() - 1
          && kinds.indexOf(wanted(expression, known, place)) > rank) {
        throw new WinnowException(
            INCONSISTENT,
            "inconsistent types deduced for parameter $" + (expression.parameters().get(place) + 1),
            "Declare its type, or send the value as two parameters.");
      }
    }
  }

  private Kind wanted(Cell.Expression expression, List<@Nullable Type> known, int place) {
    try {
      return inference.apply(expression, known).get(place).kind();
    } catch (WinnowException makesSenseOnlyWithTheColumnsType) {
      return Kind.TEXT;
    }
  }
}
