package winnow.exec;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.exec.memory.Reservation;
import winnow.exec.memory.Scratch;
import winnow.exec.memory.SpillFile;
import winnow.exec.vector.Held;
import winnow.row.Batch;
import winnow.row.Batches;
import winnow.row.Type;

/** Rows that are kept for reading more than once: in memory while it lasts, then on disk. */
public final class Spool implements AutoCloseable {
  private final Scratch scratch;
  private final Reservation memory;
  private final Held held;
  private final List<SpillFile.Block> blocks = new ArrayList<>();
  private @Nullable SpillFile file;

  public Spool(List<Type> types, Scratch scratch) {
    this.scratch = scratch;
    this.memory = scratch.reserve();
    this.held = new Held(types);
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
