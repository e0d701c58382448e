package winnow.lab.index;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Arrays;
import java.util.SplittableRandom;
import winnow.base.row.BytesColumn;
import winnow.lab.larchmere.Shape;
import winnow.verdict.index.KeyPiece;

/** Pieces of keys, as a shard would get them, with the rows that have to lose. */
final class KeyStream {
  static final int PIECE_ROWS = 2000;

  private static final long TABLE = 1;
  private static final int FEEDS = 200;
  private static final int STATEMENT_ROWS = 200;
  private static final int EXTENT_ROWS = 1_000_000;
  private static final int RESEND_EVERY = 200;
  private static final int RECENT_KEYS = 10_000;
  private static final int MAX_KEY_BYTES = 80;
  private static final byte[] DATE = "-20260105-".getBytes(US_ASCII);
  private static final byte[] DIGITS = "0123456789abcdef".getBytes(US_ASCII);

  /** Which keys are sent. */
  enum Traffic {
    /** New keys, and one resend in 200: half of them recent, half from any time. */
    FRESH,
    /** Old keys, in the order in which they first came. */
    REPLAY,
    /** Old keys from any time, in no order. */
    SCATTERED,
    /** One old key, again and again. */
    HOT
  }

  /** A piece, and the sum of the numbers, each plus one, of the rows that lose. */
  record Batch(KeyPiece piece, long loserSum) {}

  private final Shape.Keys shape;
  private final long seed;
  private final SplittableRandom random;
  private final byte[] data = new byte[PIECE_ROWS * MAX_KEY_BYTES];
  private long seq;
  private long keys;
  private long replayed;

  KeyStream(Shape.Keys shape, long seed) {
    this.shape = shape;
    this.seed = seed;
    this.random = new SplittableRandom(seed);
  }

  long keys() {
    return keys;
  }

  Batch next(Traffic traffic) {
    int[] starts = new int[PIECE_ROWS + 1];
    int[] offsets = new int[PIECE_ROWS];
    long extent = seq / EXTENT_ROWS;
    long loserSum = 0;
    for (int row = 0; row < PIECE_ROWS; row++) {
      long ordinal = ordinal(traffic);
      if (ordinal == keys) {
        keys++;
      } else {
        loserSum += seq + 1;
      }
      starts[row + 1] = spell(ordinal, data, starts[row]);
      offsets[row] = (int) (seq++ % EXTENT_ROWS);
    }
    BytesColumn column =
        new BytesColumn(Arrays.copyOf(data, starts[PIECE_ROWS]), starts, null, PIECE_ROWS);
    return new Batch(new KeyPiece(TABLE, extent, extent * EXTENT_ROWS, offsets, column), loserSum);
  }

  private long ordinal(Traffic traffic) {
    return switch (traffic) {
      case FRESH -> {
        if (keys == 0 || random.nextInt(RESEND_EVERY) != 0) {
          yield keys;
        }
        yield keys - 1 - random.nextLong(random.nextBoolean() ? keys : Math.min(keys, RECENT_KEYS));
      }
      case REPLAY -> replayed++ % keys;
      case SCATTERED -> random.nextLong(keys);
      case HOT -> keys / 2;
    };
  }

  /** Feeds take turns, a statement each. */
  private int spell(long ordinal, byte[] into, int from) {
    int at = from;
    if (shape != Shape.Keys.RANDOM) {
      long statement = ordinal / STATEMENT_ROWS;
      long counter = statement / FEEDS * STATEMENT_ROWS + ordinal % STATEMENT_ROWS;
      at = digits(statement % FEEDS * 311, 16, 4, into, at);
      System.arraycopy(DATE, 0, into, at, DATE.length);
      at = digits(counter, 10, 10, into, at + DATE.length);
    }
    int words = shape == Shape.Keys.VENUE ? 0 : shape == Shape.Keys.RANDOM ? 2 : 3;
    for (int word = 0; word < words; word++) {
      long bits = Hashing.komihash5_0().hashLongLongToLong(seed + word, ordinal);
      at = digits(bits >>> 32, 16, 8, into, digits(bits & 0xFFFFFFFFL, 16, 8, into, at));
    }
    return at;
  }

  private static int digits(long value, int base, int count, byte[] into, int at) {
    long rest = value;
    for (int i = count - 1; i >= 0; i--) {
      into[at + i] = DIGITS[(int) (base == 16 ? rest & 15 : rest % 10)];
      rest = base == 16 ? rest >>> 4 : rest / 10;
    }
    return at + count;
  }
}
