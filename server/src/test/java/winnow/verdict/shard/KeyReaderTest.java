package winnow.verdict.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.roaringbitmap.RoaringBitmap;
import winnow.base.host.DiskClaim;
import winnow.base.host.DiskFile;
import winnow.base.host.LocalDisk;
import winnow.base.row.Batch;
import winnow.base.row.BytesColumn;
import winnow.base.row.KeyEncoding;
import winnow.base.row.SeqMap;
import winnow.base.row.SqlState;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Extent;
import winnow.cluster.ledger.KeyMap;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Round;
import winnow.rows.segment.Rows;
import winnow.rows.segment.Segment;
import winnow.rows.segment.SegmentWriter;
import winnow.rows.store.Copy;
import winnow.rows.store.Store;
import winnow.verdict.index.HashRange;
import winnow.verdict.index.KeyPiece;
import winnow.verdict.index.Stretch;
import winnow.verdict.shard.Messages.Span;

class KeyReaderTest {
  private static final int LONG_ROWS = 1_500;
  private static final int LONG_BYTES = 8_000;

  @TempDir Path folder;
  private long largestReadBytes;

  @ParameterizedTest
  @CsvSource({"0,1024", "0,250000", "5000,250000", "5000,2000000"})
  void longKeysAreReadInStepsOfAboutTheBytesAskedFor(int shortRows, long maxBytes) {
    int rows = shortRows + LONG_ROWS;
    String[] keys =
        IntStream.range(0, rows)
            .mapToObj(row -> row + "x".repeat(row < shortRows ? 1 : LONG_BYTES))
            .toArray(String[]::new);
    List<String> found = new ArrayList<>();
    try (Segment segment = freeze(keys)) {
      KeyReader reader = new KeyReader(new OneCopy(segment));
      for (long seq = 0; seq < rows; ) {
        Span rest = new Span(1, 1, List.of(0), false, seq, rows);
        Stretch step =
            reader.read(
                LedgerState.EMPTY,
                rest,
                new HashRange(0, KeyMap.HASH_SPACE),
                maxBytes,
                new SharedKeys(0));
        assertThat(step.endSeq()).isGreaterThan(seq);
        assertThat(step.pieces().stream().mapToLong(KeyPiece::sizeBytes).sum())
            .isLessThan(3 * maxBytes + KeyEncoding.MAX_KEY_BYTES);
        for (KeyPiece piece : step.pieces()) {
          for (int row = 0; row < piece.rows(); row++) {
            assertThat(piece.seq(row)).isEqualTo(found.size());
            found.add(piece.keys().string(row));
          }
        }
        seq = step.endSeq();
      }
    }
    assertThat(found.equals(List.of(keys))).as("every key is read once, in order").isTrue();
    assertThat(largestReadBytes).isLessThan(2 << 20);
  }

  @Test
  void rowsThatWentAsTheirExtentClosedAreNeitherReadNorTakenForDamage() {
    Extent extent =
        new Extent(
            1, 1, List.of(0), 1, List.of(1), false, SeqMap.EMPTY, new RoaringBitmap(), 0, false);
    KeyLayout layout =
        new KeyLayout(
            new KeyMap(1, List.of(new KeyMap.Range(0, KeyMap.HASH_SPACE, List.of(1))), List.of()));
    Round.Slice unnumbered = new Round.Slice(1, 1, 2, 5, 2);
    try (Segment segment = freeze(new String[] {"a", "b"})) {
      KeyReader reader = new KeyReader(new OneCopy(segment));

      assertThatThrownBy(
              () -> reader.split(LedgerState.EMPTY, unnumbered, 2, 5, extent, layout, _ -> {}))
          .isInstanceOfSatisfying(
              WinnowException.class,
              refusal -> assertThat(refusal.state()).isEqualTo(SqlState.UNAVAILABLE));
    }
  }

  private Segment freeze(String[] keys) {
    Batch batch = Batch.of(BytesColumn.of(keys));
    DiskFile file = new LocalDisk(folder).create("segment", DiskClaim.UNLIMITED);
    SegmentWriter.write(
        new OneColumn() {
          @Override
          public Batch read(int[] columns, int from, int to) {
            return batch.slice(from, to);
          }
        },
        keys.length,
        List.of(Type.TEXT),
        List.of(0),
        SeqMap.EMPTY.plus(keys.length, 0),
        new RoaringBitmap(),
        file);
    return Segment.open(file);
  }

  private abstract static class OneColumn implements Rows {
    @Override
    public int rows() {
      return Integer.MAX_VALUE;
    }

    @Override
    public int columnCount() {
      return 1;
    }

    @Override
    public Batch fetch(int[] columns, int[] offsets, int count) {
      throw new AssertionError("keys are read in ranges");
    }
  }

  /** A store of one segment, which notes how much is read at once. */
  private final class OneCopy implements Store, Copy {
    private final Segment segment;

    OneCopy(Segment segment) {
      this.segment = segment;
    }

    @Override
    public Copy open(LedgerState state, long table, long extent) {
      return this;
    }

    @Override
    public void reportDamage(long table, long extent) {
      throw new AssertionError("these rows are never damaged");
    }

    @Override
    public Rows rows() {
      return new OneColumn() {
        @Override
        public int rows() {
          return segment.rows();
        }

        @Override
        public Batch read(int[] columns, int from, int to) {
          return noted(segment.read(columns, from, to));
        }

        @Override
        public Batch readWithin(int[] columns, int from, int to, long bytes) {
          return noted(segment.readWithin(columns, from, to, bytes));
        }
      };
    }

    private Batch noted(Batch batch) {
      largestReadBytes = Math.max(largestReadBytes, batch.sizeBytes());
      return batch;
    }

    @Override
    public SeqMap seqs() {
      return segment.seqs();
    }

    @Override
    public RoaringBitmap losers() {
      return segment.losers();
    }

    @Override
    public void close() {}
  }
}
