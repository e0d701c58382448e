package winnow.lab.index;

import java.util.function.LongConsumer;
import winnow.verdict.index.KeyPiece;

/** A store that tells which rows repeat a key. */
interface Contender extends AutoCloseable {
  void judge(KeyPiece piece, LongConsumer losers) throws Exception;

  /** Finishes the work that it has put off, so that its CPU is counted. */
  void settle() throws Exception;

  /** Lets go of its mapped pages, so that the kernel can drop them. */
  default void unmap() {}

  @Override
  void close();
}
