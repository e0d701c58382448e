package winnow.lab.bench;

import java.sql.SQLException;
import java.util.List;
import winnow.lab.cluster.Client;
import winnow.lab.cluster.Pause;
import winnow.lab.cluster.Sql;

/** The load machines of a run, which meet through the table {@code bench_shape}. */
final class Parts implements AutoCloseable {
  private static final int POLL_MILLIS = 100;

  /**
   * @param texts what each part brought
   * @param lateNanos the most by which this part left the meeting after its last member came
   */
  record Meeting(List<String> texts, long lateNanos) {}

  private final Client client;
  private final int parts;
  private final int part;
  private int meetings;

  Parts(Client client, int parts, int part) {
    this.client = client;
    this.parts = parts;
    this.part = part;
  }

  /** Returns when every part has called this as often. The text must have no quote. */
  Meeting meet(String text) throws SQLException {
    if (parts == 1) {
      return new Meeting(List.of(text), 0);
    }
    String name = "meeting " + meetings++ + " of ";
    String post = "INSERT INTO bench_shape VALUES ('" + name + part + "', '" + text + "')";
    String read = "SELECT setting FROM bench_shape WHERE name LIKE '" + name + "%'";
    long incomplete = System.nanoTime();
    client.insisting(
        connection -> {
          Sql.execute(connection, post);
          return post;
        });
    while (true) {
      long asked = System.nanoTime();
      List<String> texts = client.insisting(connection -> Sql.rows(connection, read));
      if (texts.size() == parts) {
        return new Meeting(texts, System.nanoTime() - incomplete);
      }
      incomplete = asked;
      Pause.millis(POLL_MILLIS);
    }
  }

  /** Adds up the parts' numbers, place by place. */
  long[] sum(long... numbers) throws SQLException {
    long[] sums = new long[numbers.length];
    for (String text : meet(Tables.toText(numbers)).texts()) {
      long[] theirs = Tables.numbers(text);
      for (int i = 0; i < sums.length; i++) {
        sums[i] += theirs[i];
      }
    }
    return sums;
  }

  @Override
  public void close() {
    client.close();
  }
}
