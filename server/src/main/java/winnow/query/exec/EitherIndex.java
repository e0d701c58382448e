package winnow.query.exec;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import winnow.base.row.Batch;
import winnow.query.exec.function.Compiler;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;

/** For a join on {@code a = b OR c = d}: a table for each equality, whose matches are merged. */
final class EitherIndex implements JoinIndex {
  private static final int MAX_ARMS = 16;

  private final List<JoinTable> tables = new ArrayList<>();
  private final List<UnaryOperator<Batch>> leftKeys = new ArrayList<>();

  /** One thread's view of what {@link #build} made. */
  EitherIndex(List<List<Plan.JoinKey>> arms, List<JoinTable> built, Compiler compiler) {
    built.forEach(table -> tables.add(new JoinTable(table)));
    for (List<Plan.JoinKey> keys : arms) {
      leftKeys.add(compiler.projection(keys.stream().map(Plan.JoinKey::left).toList()));
    }
  }

  static List<JoinTable> build(List<List<Plan.JoinKey>> arms, Batch right, Compiler compiler) {
    List<JoinTable> built = new ArrayList<>();
    for (List<Plan.JoinKey> keys : arms) {
      Batch values =
          compiler.projection(keys.stream().map(Plan.JoinKey::right).toList()).apply(right);
      built.add(new JoinTable(values, keys));
    }
    return built;
  }

  /** The keys of each arm of an OR that has an equality in all of them, or else no arms. */
  static List<List<Plan.JoinKey>> arms(Plan.Join join) {
    for (Expr term : join.residual().conjuncts()) {
      if (term instanceof Expr.Call call
          && call.function().equals("or")
          && call.arguments().size() <= MAX_ARMS) {
        List<List<Plan.JoinKey>> arms =
            call.arguments().stream().map(arm -> keysOf(arm, join)).toList();
        if (arms.stream().allMatch(keys -> keys.size() > join.keys().size())) {
          return arms;
        }
      }
    }
    return List.of();
  }

  private static List<Plan.JoinKey> keysOf(Expr arm, Plan.Join join) {
    List<Plan.JoinKey> keys = new ArrayList<>(join.keys());
    for (Expr term : arm.conjuncts()) {
      Sides sides = Sides.of(term, join.left().types().size());
      if (sides != null && sides.operator().equals("=")) {
        keys.add(Typing.joinKey(sides.left(), sides.right(), false));
      }
    }
    return keys;
  }

  /** Each table's chains ascend, so a row that several of them have comes once. */
  @Override
  public Cursors find(Batch left, int[] firsts) {
    int[][] heads = new int[tables.size()][];
    Arrays.setAll(heads, arm -> tables.get(arm).find(leftKeys.get(arm).apply(left)));
    return row -> {
      int least = JoinTable.NONE;
      for (int[] head : heads) {
        least = Integer.compareUnsigned(head[row], least) < 0 ? head[row] : least;
      }
      for (int arm = 0; least != JoinTable.NONE && arm < heads.length; arm++) {
        if (heads[arm][row] == least) {
          heads[arm][row] = tables.get(arm).next(least);
        }
      }
      return least;
    };
  }
}
