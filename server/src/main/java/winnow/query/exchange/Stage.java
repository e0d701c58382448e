package winnow.query.exchange;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import winnow.query.exec.vector.RankedKeys;
import winnow.query.plan.Plan;
import winnow.query.plan.Spread;

/**
 * The operators of a fragment between two shuffles.
 *
 * @param spread how its output is shuffled; null for the last stage
 */
record Stage(Plan plan, @Nullable Spread spread, Plan.@Nullable Scan scan) {
  /** A plan's stages, each after those that it reads. */
  static List<Stage> of(Plan plan) {
    List<Stage> stages = new ArrayList<>();
    add(plan, null, stages);
    return stages;
  }

  private static void add(Plan plan, @Nullable Spread spread, List<Stage> stages) {
    Plan own = cut(plan, stages);
    stages.add(new Stage(own, spread, scanOf(own)));
  }

  private static Plan cut(Plan plan, List<Stage> stages) {
    if (plan instanceof Plan.Shuffle shuffle) {
      List<Plan> inputs = new ArrayList<>();
      for (Plan branch : shuffle.input().branches()) {
        add(branch, shuffle.spread(), stages);
        inputs.add(new Plan.Input(inputId(stages.size() - 1), shuffle.types()));
      }
      return inputs.size() == 1 ? inputs.getFirst() : new Plan.Union(List.copyOf(inputs));
    }
    return plan.mapChildren(child -> cut(child, stages));
  }

  private static Plan.@Nullable Scan scanOf(Plan plan) {
    return plan instanceof Plan.Scan scan
        ? scan
        : plan.children().stream()
            .map(Stage::scanOf)
            .filter(Objects::nonNull)
            .findFirst()
            .orElse(null);
  }

  /** Whether it joins two shuffled sides by integers or times. */
  boolean joinsByIntegers() {
    return joinsByIntegers(plan);
  }

  private static boolean joinsByIntegers(Plan plan) {
    return (plan instanceof Plan.Join join
            && inputsOf(join.right()).findAny().isPresent()
            && join.keys().stream().allMatch(key -> RankedKeys.suit(key.right().type())))
        || plan.children().stream().anyMatch(Stage::joinsByIntegers);
  }

  /** The numbers of the stages that it reads. */
  Set<Integer> inputs() {
    return inputsOf(plan).collect(Collectors.toSet());
  }

  private static Stream<Integer> inputsOf(Plan plan) {
    return plan instanceof Plan.Input(int id, _) && id < 0
        ? Stream.of(inputId(id))
        : plan.children().stream().flatMap(Stage::inputsOf);
  }

  /** Stages are inputs with negative ids, beside a fragment's own. This is its own inverse. */
  static int inputId(int stage) {
    return -1 - stage;
  }
}
