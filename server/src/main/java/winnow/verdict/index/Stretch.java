package winnow.verdict.index;

import java.util.List;

/**
 * Keys from a stretch of the sequence: at least every winner, in the hash interval asked for, from
 * the number asked for up to {@code endSeq}.
 *
 * @param pieces in sequence order
 */
public record Stretch(List<KeyPiece> pieces, long endSeq) {}
