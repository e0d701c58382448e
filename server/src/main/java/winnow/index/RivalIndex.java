package winnow.index;

import java.util.Map;
import org.jspecify.annotations.Nullable;
import winnow.row.WinnowException;

/** What the rival designs' indexes share. Each method is as {@link KeyIndex} describes it. */
public sealed interface RivalIndex extends AutoCloseable permits FingerprintIndex, FollowingIndex {
  long judged();

  long keys();

  Map<Long, Long> keysByTable();

  long logBytes();

  void limitMemory(long bytes);

  @Nullable WinnowException failure();

  void advance(long seq);

  boolean isUntidy();

  boolean isAheadOfCheckpoint();

  void tidy();

  void scrub();

  void checkpoint();

  @Override
  void close();
}
