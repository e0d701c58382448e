package winnow.cluster.ledger.catalog;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.pcollections.TreePMap;

/**
 * What each name has stood for, and when: for relations an id, and for one table's columns a
 * position. A name that is in use, and has no open meaning here, has had its present one since its
 * last ended, or always.
 *
 * @param byName the oldest meaning first
 */
public record NameHistory(TreePMap<String, List<NameHistory.Meaning>> byName) {
  public static final NameHistory NONE = new NameHistory(TreePMap.empty());

  /** In place of a target: nothing that can be read. */
  public static final long GONE = Long.MIN_VALUE;

  /** It holds at the watermarks {@code [from, until)}. */
  public record Meaning(long target, long from, long until) {
    static final long OPEN = Long.MAX_VALUE;

    boolean isOpen() {
      return until == OPEN;
    }
  }

  /** The name's meanings at this watermark and after it. */
  List<Meaning> from(String name, long watermark) {
    return of(name).stream().filter(meaning -> meaning.until > watermark).toList();
  }

  /** The name that a target had at a watermark, if it has given that up since. */
  Optional<String> nameAt(long target, long watermark) {
    return byName.keySet().stream()
        .filter(
            name ->
                from(name, watermark).stream()
                    .anyMatch(
                        one -> one.target == target && one.from <= watermark && !one.isOpen()))
        .findFirst();
  }

  public boolean hasMeant(String name, long target) {
    return of(name).stream().anyMatch(meaning -> meaning.target == target);
  }

  /** The names that have meant a target, as far as they are recorded. */
  public Stream<String> namesOf(long target) {
    return byName.keySet().stream().filter(name -> hasMeant(name, target));
  }

  /** From which watermark a target last had a name, or 0. */
  public long givenAt(String name, long target) {
    return of(name).stream()
        .filter(one -> one.target == target)
        .mapToLong(Meaning::from)
        .max()
        .orElse(0);
  }

  /** Whether a target has had no name before it last got this one. */
  public boolean wasFirstGiven(String name, long target) {
    long from = givenAt(name, target);
    return byName.values().stream()
        .flatMap(List::stream)
        .noneMatch(one -> one.target == target && one.from < from);
  }

  /** How often a change that took a number has given the name to one of these targets. */
  public long timesGiven(String name, LongPredicate targets) {
    return of(name).stream().filter(one -> one.from > 0 && targets.test(one.target)).count();
  }

  /** What the name has meant, and no longer does. */
  public LongStream earlierTargets(String name) {
    return of(name).stream().filter(meaning -> !meaning.isOpen()).mapToLong(Meaning::target);
  }

  public boolean hasGivenAnyAfter(long watermark) {
    return byName.values().stream().flatMap(List::stream).anyMatch(one -> one.from > watermark);
  }

  /** The first watermark at which the name no longer meant the target, or else the highest. */
  public long lostAt(String name, long target) {
    return of(name).stream()
        .filter(meaning -> meaning.target == target)
        .mapToLong(Meaning::until)
        .max()
        .orElse(Meaning.OPEN);
  }

  public NameHistory given(String name, long target, long from) {
    return (isOpen(name) ? freed(name, GONE, from) : this)
        .plus(name, new Meaning(target, from, Meaning.OPEN));
  }

  /** Ends the name's meaning, which was this target. */
  NameHistory freed(String name, long target, long until) {
    List<Meaning> all = of(name);
    return isOpen(name)
        ? with(name, all.subList(0, all.size() - 1))
            .plus(name, new Meaning(target, all.getLast().from, until))
        : plus(name, new Meaning(target, all.isEmpty() ? 0 : all.getLast().until, until));
  }

  /**
   * Joins neighbouring meanings that can no longer be read, so that a table which is replaced every
   * night does not lengthen its name's history.
   */
  NameHistory compacted(String name, LongPredicate exists) {
    List<Meaning> kept = new ArrayList<>();
    for (Meaning meaning : of(name)) {
      if (meaning.isOpen() || exists.test(meaning.target)) {
        kept.add(meaning);
      } else {
        boolean joins = !kept.isEmpty() && kept.getLast().target == GONE;
        long from = joins ? kept.removeLast().from : meaning.from;
        kept.add(new Meaning(GONE, from, meaning.until));
      }
    }
    return with(name, kept);
  }

  /** Whether the name has no meaning now, and nothing that it has meant is left. */
  boolean isSpent(String name, LongPredicate exists) {
    return of(name).stream().noneMatch(one -> one.isOpen() || exists.test(one.target));
  }

  /** Where the last meaning of a name that has had one ends. */
  long freedAt(String name) {
    return of(name).getLast().until;
  }

  private List<Meaning> of(String name) {
    return byName.getOrDefault(name, List.of());
  }

  private boolean isOpen(String name) {
    return !of(name).isEmpty() && of(name).getLast().isOpen();
  }

  private NameHistory plus(String name, Meaning meaning) {
    return with(name, Stream.concat(of(name).stream(), Stream.of(meaning)).toList());
  }

  NameHistory with(String name, List<Meaning> meanings) {
    return new NameHistory(byName.plus(name, List.copyOf(meanings)));
  }
}
