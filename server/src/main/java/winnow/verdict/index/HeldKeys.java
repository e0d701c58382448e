package winnow.verdict.index;

/** A {@link KeyPiece} that waits to be judged, perhaps in the form in which it travelled. */
public interface HeldKeys {
  /** Puts pieces in sequence order. It is no more than the number of the first row. */
  long position();

  int rows();

  /** About how much heap it takes as it is. */
  long sizeBytes();

  KeyPiece unpack();
}
