package winnow.verdict.round;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import winnow.cluster.ledger.KeyMap;
import winnow.cluster.ledger.Round;
import winnow.verdict.round.Report.Verdict;

/** The answers for one round: when they cover it, and which of them were outvoted. */
final class VerdictTally {
  /** By the start of the range, each copy's latest answer. */
  private final Map<Long, List<Verdict>> answers = new TreeMap<>();

  /** By the start of the range, the answer that was proposed to the ledger. */
  private final Map<Long, Verdict> proposed = new HashMap<>();

  private @Nullable RoaringBitmap losers;

  void add(Verdict verdict) {
    List<Verdict> ofRange = answers.computeIfAbsent(verdict.hashFrom(), _ -> new ArrayList<>());
    ofRange.removeIf(old -> old.node() == verdict.node());
    // Copies that agree share one bitmap, since answers are kept for seconds.
    ofRange.add(
        ofRange.stream()
            .filter(other -> agree(other, verdict))
            .findAny()
            .map(other -> other.from(verdict.node()))
            .orElse(verdict));
  }

  /**
   * The round's losers, once every range has an undisputed answer and their counts add up to the
   * round's rows. They do not change afterwards.
   */
  @Nullable RoaringBitmap losers(Round round) {
    List<Verdict> accepted = losers == null ? accepted(round) : null;
    if (accepted != null) {
      accepted.forEach(verdict -> proposed.put(verdict.hashFrom(), verdict));
      losers = RoaringBitmap.or(accepted.stream().map(Verdict::losers).iterator());
    }
    return losers;
  }

  /** Whether it has the round's {@link #losers}. Later answers can still dispute them. */
  boolean isComplete(Round round) {
    return losers != null || accepted(round) != null;
  }

  private @Nullable List<Verdict> accepted(Round round) {
    if (answers.size() < round.keyMap().ranges().size()) {
      return null;
    }
    List<Verdict> accepted = new ArrayList<>();
    long rows = 0;
    for (KeyMap.Range range : round.keyMap().ranges()) {
      Verdict verdict = majority(range.from());
      if (verdict == null || verdict.hashTo() != range.to()) {
        return null;
      }
      accepted.add(verdict);
      rows += verdict.rows();
    }
    return rows == round.rows() ? accepted : null;
  }

  /** Once the round is covered, keeps only what a later answer could still be compared with. */
  void forgetAgreed(Round round) {
    losers = null;
    round.keyMap().ranges().forEach(this::forgetIfAgreed);
  }

  /** The same for one range. */
  void forgetIfAgreed(KeyMap.Range range) {
    List<Verdict> ofRange = answers.getOrDefault(range.from(), List.of());
    Verdict committed = proposed.get(range.from());
    if (committed != null
        && ofRange.size() >= range.copies().size()
        && ofRange.stream().allMatch(answer -> agree(answer, committed))) {
      answers.remove(range.from());
      proposed.remove(range.from());
    }
  }

  boolean isAnswered(long hashFrom) {
    return majority(hashFrom) != null;
  }

  /** The ranges without an undisputed answer. */
  List<KeyMap.Range> unanswered(Round round) {
    return round.keyMap().ranges().stream().filter(r -> majority(r.from()) == null).toList();
  }

  /** Removes and returns the answers for this range that most of its copies contradict. */
  List<Verdict> takeOutvoted(long hashFrom) {
    Verdict majority = majority(hashFrom);
    List<Verdict> ofRange = answers.get(hashFrom);
    if (majority == null || ofRange == null) {
      return List.of();
    }
    List<Verdict> outvoted = ofRange.stream().filter(other -> !agree(other, majority)).toList();
    ofRange.removeAll(outvoted);
    return outvoted;
  }

  /** Removes and returns the answers of ranges whose copies disagree without a majority. */
  List<Verdict> takeTied() {
    List<Verdict> tied = new ArrayList<>();
    answers.forEach(
        (hashFrom, ofRange) -> {
          if (majority(hashFrom) == null) {
            tied.addAll(ofRange);
            ofRange.clear();
          }
        });
    return tied;
  }

  /** The rows, as positions in the round, on which the proposal differs from the majority. */
  RoaringBitmap misjudged(long hashFrom) {
    Verdict majority = majority(hashFrom);
    Verdict committed = proposed.get(hashFrom);
    return majority == null || committed == null
        ? new RoaringBitmap()
        : RoaringBitmap.xor(majority.losers(), committed.losers());
  }

  private @Nullable Verdict majority(long hashFrom) {
    List<Verdict> ofRange = answers.getOrDefault(hashFrom, List.of());
    for (Verdict candidate : ofRange) {
      int votes = 0;
      for (Verdict other : ofRange) {
        votes += agree(candidate, other) ? 1 : 0;
      }
      if (2 * votes > ofRange.size()) {
        return candidate;
      }
    }
    return null;
  }

  private static boolean agree(Verdict a, Verdict b) {
    return a == b
        || (a.hashTo() == b.hashTo()
            && a.rows() == b.rows()
            && a.supersessions() == b.supersessions()
            && a.losers().equals(b.losers()));
  }
}
