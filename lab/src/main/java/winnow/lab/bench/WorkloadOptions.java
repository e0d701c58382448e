package winnow.lab.bench;

import java.util.concurrent.ThreadLocalRandom;
import picocli.CommandLine.Option;
import winnow.lab.cluster.Count;
import winnow.lab.larchmere.Shape;

/** Which rows a benchmark sends. */
final class WorkloadOptions {

  @Option(names = "--rows", converter = Count.class, description = "Rows to send, such as 400M.")
  long rows = 20_000_000;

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

  Shape shape() {
    return new Shape(seed, rows, keys, feeds, skew, hogShare, resendEvery, tables, padBytes);
  }
}
