package winnow.verdict.round;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import winnow.cluster.ledger.KeyMap;
import winnow.cluster.ledger.Round;
import winnow.verdict.round.Report.Verdict;

/** The answers for one round: when they cover it, and which of them were outvoted. */
final class VerdictTally {
  /** Decides whether an answer counts although no other copy has confirmed it. */
  interface LoneAnswers {
    boolean counts(Round round, KeyMap.Range range, Verdict answer);
  }

  private record Copy(int node, long hashFrom) {}

  /** The row count of an answer that was given for more rows than its round came to have. */
  private static final int UNCOUNTED = -1;

  private final LoneAnswers lone;

  /** By the start of the range, each copy's latest answer. */
  private final Map<Long, List<Verdict>> answers = new TreeMap<>();

  /** By the start of the range, the answer that was proposed to the ledger. */
  private final Map<Long, Verdict> proposed = new HashMap<>();

  /** The copies whose answers are still those that they gave to a {@link Preview}. */
  private final Set<Copy> previewers = new HashSet<>();

  private boolean previewed;
  private @Nullable RoaringBitmap losers;

  /** The rows of dropped tables, as positions in the round. */
  private RoaringBitmap dropped = new RoaringBitmap();

  VerdictTally(LoneAnswers lone) {
    this.lone = lone;
  }

  /** Copies forget a dropped table's keys at different times, so they may differ on its rows. */
  void disregard(RoaringBitmap droppedRows) {
    dropped = droppedRows;
  }

  /** Removes the answer of the copy that gave another, wrong one. */
  void withdrawCopyOf(Verdict wrong) {
    List<Verdict> ofRange = answers.get(wrong.hashFrom());
    if (ofRange != null) {
      ofRange.removeIf(answer -> answer.node() == wrong.node());
    }
  }

  /** The answers so far were previews. Each copy's own judging is yet to be compared with them. */
  void notePreviewed() {
    previewed = true;
    for (List<Verdict> ofRange : answers.values()) {
      ofRange.forEach(answer -> previewers.add(new Copy(answer.node(), answer.hashFrom())));
    }
  }

  /**
   * Makes it the tally of only the first rows of its round, whose {@link #losers} it must have. The
   * counts have then shown that every row was judged, but not how many of these each range has.
   */
  void keepFirst(int rows) {
    losers = Objects.requireNonNull(losers).selectRange(0, rows);
    answers.values().forEach(ofRange -> ofRange.replaceAll(answer -> first(rows, answer)));
    proposed.replaceAll((_, answer) -> first(rows, answer));
  }

  private static Verdict first(int rows, Verdict of) {
    RoaringBitmap losers = of.losers().selectRange(0, rows);
    return new Verdict(of.node(), of.round(), of.hashFrom(), of.hashTo(), UNCOUNTED, losers);
  }

  void add(Verdict verdict) {
    previewers.remove(new Copy(verdict.node(), verdict.hashFrom()));
    List<Verdict> ofRange = answers.computeIfAbsent(verdict.hashFrom(), _ -> new ArrayList<>());
    ofRange.removeIf(old -> old.node() == verdict.node());
    // Copies that agree share one bitmap, since answers are kept for seconds.
    ofRange.add(
        ofRange.stream()
            .filter(other -> other.rows() == verdict.rows() && agree(other, verdict))
            .findAny()
            .map(other -> other.from(verdict.node()))
            .orElse(verdict));
  }

  /**
   * The round's losers, once every range has an answer that most copies so far gave, two at least
   * unless a lone one counts, and their counts add up to the round's rows. They do not change
   * afterwards.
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
    return rows == round.rows() && areConfirmed(round, accepted) ? accepted : null;
  }

  /** It goes through all, so that the copies of every range are asked about at the same time. */
  private boolean areConfirmed(Round round, List<Verdict> byRange) {
    boolean all = true;
    for (int i = 0; i < byRange.size(); i++) {
      all &= isConfirmed(round, round.keyMap().ranges().get(i), byRange.get(i));
    }
    return all;
  }

  private boolean isConfirmed(Round round, KeyMap.Range range, @Nullable Verdict majority) {
    return majority != null
        && (answers.getOrDefault(range.from(), List.of()).size() > 1
            || lone.counts(round, range, majority));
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
        && range.copies().stream()
            .noneMatch(node -> previewers.contains(new Copy(node, range.from())))
        && ofRange.stream().allMatch(answer -> agree(answer, committed))) {
      answers.remove(range.from());
      proposed.remove(range.from());
    }
  }

  /** The ranges without an answer that counts. */
  List<KeyMap.Range> unanswered(Round round) {
    return round.keyMap().ranges().stream()
        .filter(r -> !isConfirmed(round, r, majority(r.from())))
        .toList();
  }

  /**
   * Removes and returns the answers for this range that most of its copies contradict. Two previews
   * that agreed break a tie, which a copy that goes back on its own has made.
   */
  List<Verdict> takeOutvoted(long hashFrom) {
    Verdict most = majority(hashFrom);
    Verdict majority = most == null && previewed ? proposed.get(hashFrom) : most;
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
        : difference(majority, committed);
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

  private boolean agree(Verdict a, Verdict b) {
    return a == b
        || (a.hashTo() == b.hashTo()
            && (a.rows() == b.rows() || a.rows() == UNCOUNTED || b.rows() == UNCOUNTED)
            && (dropped.isEmpty()
                ? a.supersessions() == b.supersessions() && haveSameLosers(a, b)
                : difference(a, b).isEmpty()));
  }

  /** Most answers share their bitmap, and comparing one with itself would walk all of it. */
  private static boolean haveSameLosers(Verdict a, Verdict b) {
    return a.losers() == b.losers() || a.losers().equals(b.losers());
  }

  private RoaringBitmap difference(Verdict a, Verdict b) {
    return haveSameLosers(a, b)
        ? new RoaringBitmap()
        : RoaringBitmap.andNot(RoaringBitmap.xor(a.losers(), b.losers()), dropped);
  }
}
