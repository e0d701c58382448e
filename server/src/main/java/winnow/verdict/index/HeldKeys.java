package winnow.verdict.index;

/**
 * The keys of one or more rows of one extent, which one round numbered. They wait to be judged,
 * perhaps in the form in which they travelled.
 */
public interface HeldKeys {
  long table();

  long extent();

  /** A row's sequence number less its offset. */
  long seqBase();

  /** Puts pieces in sequence order. It is no more than the number of the first row. */
  long position();

  int rows();

  /** As {@link KeySums} takes it, from where the keys were last under a checksum. */
  int sum();

  /** The keys' total length. */
  int keyBytes();

  /** About how much heap it takes as it is. */
  long sizeBytes();

  /** Writes its rows from {@code firstRow} on, after those that are there. */
  void unpack(KeyRows into, int firstRow);
}
