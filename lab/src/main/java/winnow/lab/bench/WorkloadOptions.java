package winnow.lab.bench;

import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import winnow.lab.cluster.Count;
import winnow.lab.larchmere.Shape;

/** Which rows a benchmark sends. */
final class WorkloadOptions {

  private static final long USUAL_ROWS = 20_000_000;

  @Option(
      names = "--rows",
      converter = Count.class,
      description =
          "The table's size, such as 400M; 20M if not given. A day is an eightieth of it, and at"
              + " least 5M. A timed run takes only that from it.")
  @Nullable Long rows;

  @Option(names = "--keys", description = "The key's shape: venue, random or long.")
  Shape.Keys keys = Shape.Keys.RANDOM;

  @Option(names = "--seed", description = "Repeats a run's rows. New for each run.")
  long seed = ThreadLocalRandom.current().nextLong(1_000_000_000);

  @Option(names = "--feeds", description = "Connections that send rows.")
  int feeds = 200;

  @Option(names = "--skew", description = "The feeds' Zipf exponent; 0 makes them equal.")
  double skew = 1;

  @Option(names = "--hog", description = "The share of all rows that one feed sends, such as 0.5.")
  double hogShare;

  @Option(names = "--resend-every", description = "One row in this many repeats a key; 0 for none.")
  int resendEvery = 200;

  @Option(names = "--tables", description = "Spreads the feeds over this many tables.")
  int tables = 1;

  @Option(names = "--pad", description = "Widens each row by a text column of this many bytes.")
  int padBytes;

  @Option(
      names = "--connection-share",
      description =
          "A feed with more than this share of the rows sends over several connections to its node.")
  double connectionShare = 1;

  Shape shape() {
    return shape(0, 0, 0);
  }

  /** {@code plannedRows} is what a timed run expects to send, or 0. */
  Shape shape(long plannedRows, long evenRows, int evenFeeds) {
    long size = rows != null ? rows : plannedRows > 0 ? plannedRows : USUAL_ROWS;
    return new Shape(seed, size, keys, feeds, skew, hogShare, resendEvery, tables, padBytes)
        .spread(connectionShare, evenRows, evenFeeds);
  }
}
