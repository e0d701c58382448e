package winnow.cluster.raft;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import winnow.cluster.raft.ModelCluster.Deed;
import winnow.cluster.raft.ModelCluster.Scenario;
import winnow.cluster.raft.ModelCluster.Step;

/** Looks for a history of a {@link ModelCluster} that breaks Raft's guarantees. */
final class ModelSearch {
  private record Trail(Trail before, Step step) {}

  private record Visit(ModelCluster cluster, Trail trail) {
    Visit after(Step step) {
      return new Visit(cluster.after(step), new Trail(trail, step));
    }

    Optional<Step> find(String told) {
      return cluster.steps().stream().filter(one -> cluster.describe(one).equals(told)).findAny();
    }

    Optional<String> breach() {
      return cluster.breach().map(this::tell);
    }

    private String tell(String breach) {
      Deque<String> history = new ArrayDeque<>(List.of(breach));
      for (Trail last = trail; last != null; last = last.before()) {
        history.addFirst(cluster.describe(last.step()));
      }
      return String.join("; ", history);
    }
  }

  private static final Splitter STEPS = Splitter.on(';').trimResults().omitEmptyStrings();

  private ModelSearch() {}

  /** Tries every history, the shortest first. */
  static Optional<String> all(Scenario scenario) {
    return all(scenario, "");
  }

  static Optional<String> all(Scenario scenario, String opening) {
    checkArgument(!scenario.rounds(), "a fingerprint leaves the rounds out");
    Set<Long> seen = new HashSet<>();
    Deque<Visit> open = new ArrayDeque<>(List.of(open(scenario, opening)));
    while (!open.isEmpty()) {
      Visit now = open.remove();
      for (Step step : now.cluster().steps()) {
        Visit next = now.after(step);
        if (next.breach().isPresent()) {
          return next.breach();
        }
        if (seen.add(next.cluster().fingerprint())) {
          open.add(next);
        }
      }
    }
    System.out.printf("%,d states of %s%n", seen.size(), scenario);
    return Optional.empty();
  }

  private static Visit open(Scenario scenario, String opening) {
    Visit opened = new Visit(new ModelCluster(scenario), null);
    for (String told : STEPS.split(opening)) {
      opened = opened.after(opened.find(told).orElseThrow());
    }
    return opened;
  }

  /** The breach that the history ends in, or its first step that cannot be taken. */
  static Optional<String> replay(Scenario scenario, String history) {
    return replay(new ModelCluster(scenario), history);
  }

  /** The same after an opening that the first machine forgets, while its process goes on. */
  static Optional<String> replayAfterResume(Scenario scenario, String forgotten, String history) {
    return replay(
        open(scenario, forgotten).cluster().withFirstMachineOf(new ModelCluster(scenario)),
        history);
  }

  private static Optional<String> replay(ModelCluster start, String history) {
    Visit now = new Visit(start, null);
    for (String told : STEPS.split(history)) {
      Optional<Step> step = now.find(told);
      if (step.isEmpty()) {
        return Optional.of("impossible: " + told);
      }
      now = now.after(step.get());
    }
    return now.cluster().breach();
  }

  /** Each history has its own odds for each kind of step, so that some are nearly all of a few. */
  static Optional<String> random(Scenario scenario, String opening, int histories, int length) {
    Visit opened = open(scenario, opening);
    SplittableRandom random = new SplittableRandom(1);
    for (int history = 0; history < histories; history++) {
      Map<Deed, Double> odds = new EnumMap<>(Deed.class);
      for (Deed deed : scenario.deeds()) {
        odds.put(deed, Math.pow(0.03, random.nextDouble()));
      }
      Visit now = opened;
      List<Step> steps = now.cluster().steps();
      for (int taken = 0; taken < length && !steps.isEmpty(); ) {
        Step step = steps.get(random.nextInt(steps.size()));
        if (random.nextDouble() < odds.get(step.deed())) {
          now = now.after(step);
          if (now.breach().isPresent()) {
            return now.breach();
          }
          steps = now.cluster().steps();
          taken++;
        }
      }
    }
    return Optional.empty();
  }
}
