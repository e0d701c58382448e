package winnow.query.exec;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.Type;
import winnow.query.exec.memory.Reservation;
import winnow.query.exec.memory.Scratch;
import winnow.query.exec.memory.SpillFile;
import winnow.query.exec.vector.HeldVectors;
import winnow.query.exec.vector.Streams;

/** Rows that are kept for reading more than once: in memory while it lasts, then on disk. */
public final class RowSpool implements AutoCloseable {
  private final Scratch scratch;
  private final Reservation memory;
  private final HeldVectors held;
  private final List<SpillFile.Block> blocks = new ArrayList<>();
  private @Nullable SpillFile file;

  public RowSpool(List<Type> types, Scratch scratch) {
    this.scratch = scratch;
    this.memory = scratch.reserve();
    this.held = new HeldVectors(types);
  }

  public void add(Batch batch) {
    held.add(batch);
    if (!memory.tryResize(held.sizeBytes())) {
      if (file == null) {
        file = scratch.spillFile();
      }
      for (Batch kept : held.takeEach()) {
        blocks.add(file.write(kept));
      }
      memory.tryResize(0);
    }
  }

  /** The rows so far, in order. */
  public Batches read() {
    List<Batches> pieces =
        List.of(
            file == null ? Batches.of(List.of()) : file.read(List.copyOf(blocks)),
            Batches.of(held.batches()));
    return Streams.concat(pieces.size(), pieces::get);
  }

  @Override
  public void close() {
    held.takeEach();
    memory.close();
    if (file != null) {
      file.close();
    }
  }
}
