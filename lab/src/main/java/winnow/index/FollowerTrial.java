package winnow.index;

import java.util.function.LongConsumer;
import winnow.host.Disk;

/** A copy that takes another's verdicts, and only stores the winners. It has no filter. */
public final class FollowerTrial extends Trial {
  private final KeyLog log;
  private final boolean[] unused = new boolean[KeyIndex.CHUNK_ROWS];
  private boolean[] verdicts = new boolean[0];

  public FollowerTrial(Disk disk, long memoryBytes) {
    super(disk, memoryBytes);
    log = KeyLog.create(disk, files.log(), 1);
  }

  @Override
  public void prepare(Piece piece, boolean[] loses) {
    verdicts = loses;
  }

  @Override
  void judgeChunk(Piece piece, int first, int count, LongConsumer losers) {
    runs.screen(fingerprints, count, unused);
    for (int i = 0; i < count; i++) {
      if (verdicts[first + i]) {
        losers.accept(piece.seq(first + i));
      } else {
        enter(fingerprints[i], log.append(piece, first + i));
      }
    }
  }

  @Override
  boolean probes() {
    return false;
  }

  @Override
  public void sync() {
    super.sync();
    log.flush();
    log.sync();
  }

  @Override
  public void close() {
    super.close();
    log.close();
  }
}
