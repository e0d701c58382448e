package winnow.door.sink;

import com.google.common.base.Splitter;
import com.google.common.primitives.Longs;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Table;
import winnow.cluster.ledger.StoredSink;

/** One writer's way into a sink's target. Calls block. After any failure it is only closed. */
public interface SinkOutlet extends AutoCloseable {
  /** Reaches the target, and disturbs no other writer. */
  interface Opener {
    SinkOutlet open(StoredSink.Settings settings) throws IOException;
  }

  /** The winners below {@code seq} of a table, in the history of a cluster. */
  record Mark(long cluster, long table, long seq) {
    private static final String WORD = "winnow";

    /** A text that something else has written names no table. */
    public static Mark parse(String text) {
      List<String> parts = Splitter.on(' ').splitToList(text);
      List<Long> numbers = parts.stream().map(Longs::tryParse).filter(Objects::nonNull).toList();
      return parts.getFirst().equals(WORD) && numbers.size() == 3
          ? new Mark(numbers.get(0), numbers.get(1), numbers.get(2))
          : new Mark(0, 0, 0);
    }

    public String text() {
      return WORD + " " + cluster + " " + table + " " + seq;
    }

    public boolean isOfTableOf(Mark other) {
      return cluster == other.cluster && table == other.table;
    }
  }

  /**
   * What commits suit a target.
   *
   * @param stepMillis from one to the next, unless the sink is behind
   * @param leastRows what one may hold after a failure. Quick ones grow up to the most.
   * @param inOrder whether the rows must come in the order of {@code _seq}
   */
  record Pace(long stepMillis, long leastRows, long mostRows, boolean inOrder) {}

  /** Whether a target that has no position could have had one, with rows. */
  default boolean mayHaveForgotten() throws IOException {
    return false;
  }

  /** Says that the sink cannot go on rightly, so that trying again would not help. */
  final class Impasse extends RuntimeException {
    private static final long serialVersionUID = 1;

    public Impasse(String reason) {
      super(reason);
    }
  }

  Pace pace();

  /**
   * Shuts all earlier writers out: what they have not committed, they never will.
   *
   * @return the mark of the target's last commit, or null if it has none or has forgotten it
   */
  @Nullable Mark takeOver() throws IOException;

  /** Tells the target as it is now from any other that has had its name. It is not empty. */
  String targetId() throws IOException;

  /** Memory that is given back by closing. */
  interface Room extends AutoCloseable {
    @Override
    void close();
  }

  /**
   * Takes what {@link #stage} needs. It comes before any row is read, since a scan of huge rows
   * leaves nothing to others.
   */
  default Room reserveFor(Table shape) {
    return () -> {};
  }

  /** Takes rows, which nobody sees before the commit. */
  void stage(SinkRows rows) throws IOException;

  /** Shows all staged rows and stores the mark, or does neither. */
  void commit(Mark mark) throws IOException;

  /** Discards what is staged. */
  @Override
  void close();
}
