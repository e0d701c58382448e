package winnow.node.rehearsal;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import winnow.base.host.Disk;
import winnow.base.row.BytesColumn;
import winnow.verdict.index.HeldKeys;
import winnow.verdict.index.IndexFiles;
import winnow.verdict.index.KeyHash;
import winnow.verdict.index.KeyIndex;
import winnow.verdict.index.KeyPack;
import winnow.verdict.index.KeySums;
import winnow.verdict.index.PackedKeys;

/** Takes made-up keys through the loops of a large round: packing, judging and merging. */
public final class KeysDrill implements AutoCloseable {
  private static final int ROWS = 4096;
  private static final int RESEND_EVERY = 64;
  private static final long MEMORY_BYTES = 2 << 20;
  private static final KeyHash HASH = new KeyHash(0);

  private final SplittableRandom random = new SplittableRandom(0);
  private final int[] rows = IntStream.range(0, ROWS).toArray();
  private final String[][] sent = new String[KeyShape.values().length][ROWS];
  private final KeyIndex index;
  private int steps;

  public KeysDrill(Disk disk) {
    index = KeyIndex.open(new IndexFiles(disk, "drill"), HASH, Long.SIZE, MEMORY_BYTES, 1);
  }

  /** Judges one round, and returns how many of its rows lost. */
  public long step() {
    long firstSeq = (long) steps * ROWS;
    int table = steps++ % sent.length;
    String[] texts = sent[table];
    for (int row = 0; row < ROWS; row++) {
      if (texts[row] == null || random.nextInt(RESEND_EVERY) > 0) {
        texts[row] = KeyShape.values()[table].key(firstSeq + row, random);
      }
    }
    BytesColumn keys = PackedKeys.of(BytesColumn.of(texts));
    int sum = ROWS * KeySums.origin(steps, firstSeq);
    for (long tag : KeySums.tags(HASH, table, keys, 0)) {
      sum += KeySums.term(tag);
    }
    KeyPack.Writer writer = new KeyPack.Writer(keys, rows);
    writer.add(0, rows, 0, ROWS);
    List<HeldKeys> pieces = new ArrayList<>();
    KeyPack.open(
        writer.finish(), new int[] {sum}, table, steps, firstSeq, (held, _) -> pieces.add(held));
    long[] losers = {0};
    var _ = index.judge(pieces, _ -> losers[0]++);
    index.tidy();
    return losers[0];
  }

  @Override
  public void close() {
    index.close();
  }
}
