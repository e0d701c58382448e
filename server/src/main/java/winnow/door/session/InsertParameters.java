package winnow.door.session;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.regex.Pattern;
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

  /**
   * A parameter that an expression gets in the type of an earlier column of its row, and would
   * otherwise have read as the wider type.
   */
  record Doubt(int place, Type wider) {}

  private static final SqlState INCONSISTENT = new SqlState("42P08");

  /** Each holds all that those before it do, and more. */
  private static final List<List<Kind>> FINER =
      List.of(
          List.of(Kind.DATE, Kind.TIMESTAMP, Kind.TIMESTAMPTZ),
          List.of(Kind.FLOAT4, Kind.FLOAT8, Kind.NUMERIC));

  private static final Pattern DATE_OF = Pattern.compile("(?i)\\bdate\\s*\\(\\s*(\\$\\d+)\\s*\\)");

  private final Target target;
  private final Inference inference;
  private final List<@Nullable Type> types;
  private final BitSet typedByColumn = new BitSet();
  private final BitSet typedInRow = new BitSet();
  private final Map<Cell.Expression, List<Doubt>> doubts = new HashMap<>();

  InsertParameters(Target target, List<@Nullable Type> declared, int count, Inference inference) {
    this.target = target;
    this.inference = inference;
    types = new ArrayList<>(declared);
    types.addAll(Collections.nCopies(Math.max(0, count - types.size()), null));
  }

  List<Type> of(List<List<Cell>> rows) {
    leaveSharedAsText(rows);
    for (List<Cell> row : rows) {
      typedInRow.clear();
      for (int column = 0; column < row.size(); column++) {
        if (row.get(column) instanceof Cell.Parameter use && types.get(use.index()) == null) {
          types.set(use.index(), Type.of(kindOf(use, column)));
          typedByColumn.set(use.index(), use.cast() == null);
          typedInRow.set(use.index(), use.cast() == null);
        } else if (row.get(column) instanceof Cell.Expression expression) {
          learnFrom(expression, target.field(column).type().kind());
        }
      }
    }
    return types.stream().map(type -> type == null ? Type.TEXT : type).toList();
  }

  /** Complete once the types are known. Only the value shows whether something is lost. */
  Map<Cell.Expression, List<Doubt>> doubts() {
    return doubts;
  }

  static WinnowException inconsistent(int index) {
    return new WinnowException(
        INCONSISTENT,
        "inconsistent types deduced for parameter $" + (index + 1),
        "Declare its type, or send the value as two parameters.");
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

  private void learnFrom(Cell.Expression expression, Kind filled) {
    List<Integer> used = expression.parameters();
    for (int place = 0; place < used.size(); place++) {
      if (typedByColumn.get(used.get(place))) {
        refuseLoss(expression, place, filled);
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
  private void refuseLoss(Cell.Expression expression, int place, Kind filled) {
    int index = expression.parameters().get(place);
    List<@Nullable Type> known = known(expression.parameters());
    Kind given = requireNonNull(known.set(place, null)).kind();
    if (given == Kind.TEXT || given == Kind.VARCHAR) {
      return;
    }
    List<Kind> finer = finerThan(given);
    Kind wanted = wanted(expression, known, place);
    if (wanted != null && finer.contains(wanted)) {
      throw inconsistent(index);
    }
    Kind wider = null;
    if (wanted != null && wanted.isText()) {
      wider = Kind.TEXT;
    } else if (!finer.isEmpty()
        && (wanted == null ? filled != given : wanted.isInteger() && filled.isInteger())) {
      wider = finer.getLast();
    }
    if (wider != null && typedInRow.get(index)) {
      doubts
          .computeIfAbsent(expression, _ -> new ArrayList<>())
          .add(new Doubt(place, Type.of(wider)));
    }
  }

  private static List<Kind> finerThan(Kind kind) {
    for (List<Kind> kinds : FINER) {
      if (kinds.contains(kind)) {
        return kinds.subList(kinds.indexOf(kind) + 1, kinds.size());
      }
    }
    return List.of();
  }

  private @Nullable Kind wanted(Cell.Expression expression, List<@Nullable Type> known, int place) {
    // By itself date($1) would ask for a timestamptz, but it needs only the day.
    String query = DATE_OF.matcher(expression.query()).replaceAll("($1::date)");
    try {
      return inference
          .apply(new Cell.Expression(query, expression.parameters()), known)
          .get(place)
          .kind();
    } catch (WinnowException makesSenseOnlyWithTheColumnsType) {
      return null;
    }
  }
}
