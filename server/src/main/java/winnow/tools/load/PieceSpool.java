package winnow.tools.load;

import com.google.common.io.ByteStreams;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Field;
import winnow.base.value.ByteSink;
import winnow.tools.files.Input;
import winnow.tools.files.Piece;
import winnow.tools.files.PieceSource;

/**
 * Keeps the rows that a load has checked in a temporary file, so that they are sent without being
 * decoded again. A file whose rows find no room here is read a second time.
 */
public final class PieceSpool implements Closeable {
  private static final long MAX_BYTES = 8L << 30;
  private static final int PARTS_OF_FREE_SPACE = 4;

  private record Kept(long position, int bytes, int rows) {}

  private final FileChannel file;
  private final long roomBytes;
  private final Map<Input, KeptFile> whole = new HashMap<>();
  private long end;

  /** It takes a part of the temporary folder's free space. Null if that cannot be written. */
  static @Nullable PieceSpool open() {
    try {
      Path path = Files.createTempFile("winnow-load", null);
      return new PieceSpool(
          path, Math.min(MAX_BYTES, path.toFile().getUsableSpace() / PARTS_OF_FREE_SPACE));
    } catch (IOException noFolder) {
      return null;
    }
  }

  public PieceSpool(Path empty, long roomBytes) throws IOException {
    this.file =
        FileChannel.open(
            empty,
            StandardOpenOption.READ,
            StandardOpenOption.WRITE,
            StandardOpenOption.DELETE_ON_CLOSE);
    this.roomBytes = roomBytes;
  }

  /** Begins a file, all of whose pieces must then be added. */
  KeptFile begin(Input input, List<Field> fields) {
    KeptFile kept = new KeptFile(input, fields);
    whole.put(input, kept);
    return kept;
  }

  /** Null unless all its rows are here. */
  public @Nullable KeptFile find(Input input) {
    return whole.get(input);
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  /** One file's pieces. */
  public final class KeptFile implements PieceSource {
    private final List<Field> fields;
    private final Input input;
    private final List<Kept> pieces = new ArrayList<>();
    private int next;

    private KeptFile(Input input, List<Field> fields) {
      this.input = input;
      this.fields = fields;
    }

    void add(Piece piece) {
      if (whole.containsKey(input) && !write(piece)) {
        whole.remove(input);
      }
    }

    private boolean write(Piece piece) {
      ByteBuffer lines = ByteBuffer.allocate(Long.BYTES * piece.lines().length);
      lines.asLongBuffer().put(piece.lines());
      if (end + lines.capacity() + piece.text().size() > roomBytes) {
        return false;
      }
      try {
        OutputStream out = Channels.newOutputStream(file.position(end));
        out.write(lines.array());
        out.write(piece.text().array(), 0, piece.text().size());
        pieces.add(new Kept(end, piece.text().size(), piece.lines().length));
        end = file.position();
        return true;
      } catch (IOException full) {
        return false;
      }
    }

    @Override
    public List<Field> fields() {
      return fields;
    }

    @Override
    public void forEachPiece(int bytes, Consumer<Piece> receiver) throws IOException {
      for (next = 0; next < pieces.size(); ) {
        ByteSink text =
            new ByteSink(
                Math.min(
                    bytes + bytes / 4,
                    Ints.saturatedCast((long) pieces.size() * pieces.get(next).bytes)));
        List<long[]> lines = new ArrayList<>();
        while (next < pieces.size() && text.size() < bytes) {
          Kept kept = pieces.get(next++);
          byte[] stored = new byte[Long.BYTES * kept.rows + kept.bytes];
          ByteStreams.readFully(Channels.newInputStream(file.position(kept.position)), stored);
          lines.add(new long[kept.rows]);
          ByteBuffer.wrap(stored).asLongBuffer().get(lines.getLast());
          text.put(stored, Long.BYTES * kept.rows, kept.bytes);
        }
        receiver.accept(new Piece(text, Longs.concat(lines.toArray(long[][]::new))));
      }
    }

    @Override
    public double progress() {
      return (double) next / pieces.size();
    }
  }
}
