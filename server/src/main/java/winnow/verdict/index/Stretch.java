package winnow.verdict.index;

import java.util.List;

/**
 * Keys from a stretch of the sequence: at least every winner, in the hash interval asked for, from
 * the number asked for up to {@code endSeq}.
 *
 * @param pieces in sequence order
 */
public record Stretch(List<KeyPiece> pieces, long endSeq) {
  /** Whether two readings of the same keys found the same. */
  boolean addsUpLike(Stretch other) {
    return endSeq == other.endSeq && sum() == other.sum();
  }

  private int sum() {
    return pieces.stream().mapToInt(KeyPiece::sum).sum();
  }
}
