package winnow.verdict.index;

/** Picks keys out of an index. One may keep scratch space, so it belongs to one thread. */
public interface KeyTest {
  /** The key is the first {@code length} bytes, in the form of {@link PackedKeys}. */
  boolean test(long table, byte[] key, int length);
}
