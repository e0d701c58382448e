package winnow.query.exec.memory;

import java.util.ArrayList;
import java.util.List;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.Type;
import winnow.query.exec.vector.HeldVectors;
import winnow.query.exec.vector.Partitioner;

/** Rows on disk, split by a hash of their first columns. */
public final class SpilledParts implements AutoCloseable {
  public static final int PARTS = 16;

  /** Splitting a part again more often than this will not shrink it: its keys are equal. */
  public static final int MAX_DEPTH = 4;

  private static final int BLOCK_BYTES = 32 << 10;

  private final SpillFile file;
  private final Partitioner partitioner;
  private final List<HeldVectors> waiting = new ArrayList<>();
  private final List<List<SpillFile.Block>> blocks = new ArrayList<>();

  public SpilledParts(Scratch scratch, List<Type> types, int keys, int depth) {
    this.file = scratch.spillFile();
    this.partitioner = new Partitioner(types.subList(0, keys), PARTS, depth);
    for (int part = 0; part < PARTS; part++) {
      waiting.add(new HeldVectors(types));
      blocks.add(new ArrayList<>());
    }
  }

  public void add(Batch batch) {
    int[][] rows = partitioner.split(batch);
    for (int part = 0; part < PARTS; part++) {
      if (rows[part].length > 0) {
        waiting.get(part).add(batch.gather(rows[part], rows[part].length));
        if (waiting.get(part).sizeBytes() >= BLOCK_BYTES) {
          flush(part);
        }
      }
    }
  }

  private void flush(int part) {
    if (waiting.get(part).rows() > 0) {
      blocks.get(part).add(file.write(waiting.get(part).take()));
    }
  }

  public Batches read(int part) {
    flush(part);
    return file.read(blocks.get(part));
  }

  @Override
  public void close() {
    file.close();
  }
}
