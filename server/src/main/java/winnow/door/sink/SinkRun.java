package winnow.door.sink;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.SinkCommand;
import winnow.cluster.ledger.SinkHistory;
import winnow.cluster.ledger.StoredSink;
import winnow.cluster.ledger.StoredSink.Progress;
import winnow.door.sink.SinkOutlet.Impasse;
import winnow.door.sink.SinkOutlet.Mark;

/**
 * The steps by which one writer gives each winner to a target once, until its first failure. No
 * step depends on a clock, or on being the only writer that runs.
 *
 * <p>It claims the sink in the ledger, shuts other writers out of the target, and goes on from the
 * target's position. Before each commit the ledger notes where that will end, and refuses if
 * another writer has made a claim. So the target's position is always one of the two in the ledger,
 * and any other shows that one of them has lost something.
 */
final class SinkRun {
  private final Ledger ledger;
  private final long id;
  private final StoredSink.Settings settings;
  private final SinkOutlet outlet;
  private final SinkRows.Source source;
  private final long writer;
  private Progress noted;
  private long position;

  /** Whether the ledger may take a commit for pending that is known to be done, and the last. */
  private boolean owesNote;

  /** The writer's number is not 0, and no other run has it. */
  SinkRun(Ledger ledger, StoredSink sink, SinkOutlet outlet, SinkRows.Source source, long writer) {
    this.ledger = ledger;
    this.outlet = outlet;
    this.source = source;
    this.writer = writer;
    id = sink.id();
    settings = sink.settings();
    noted = sink.progress();
  }

  long position() {
    return position;
  }

  void begin() throws IOException {
    propose(new SinkCommand.ClaimSink(id, noted.writer(), writer));
    Mark found = outlet.takeOver();
    LedgerState state = WinnowException.await(ledger.read());
    StoredSink sink = state.sinks().get(id);
    if (sink == null || sink.progress().writer() != writer) {
      throw new WinnowException(SqlState.WRONG_STATE, "another writer has taken the sink over");
    }
    noted = sink.progress();
    String target = outlet.targetId();
    requireSame(target);
    position = noted.targetId().isEmpty() ? first(found, target, state) : resumed(found);
    note(position, noted.targetId());
    outlet.commit(mark(position));
    note(position, target);
  }

  private long first(@Nullable Mark found, String target, LedgerState state) throws IOException {
    if (found == null && settings.resumes() && outlet.mayHaveForgotten()) {
      throw new Impasse(
          "its target has had rows, but has no position, which may have expired. Create it again"
              + " with the option start: earliest if none of them is in this table, or has a copy there");
    }
    if (found != null && found.cluster() == mark(0).cluster() && !found.isOfTableOf(mark(0))) {
      return new InheritedTarget(ledger, source, settings, found).start(state, noted.position());
    }
    if (found == null || !settings.resumes()) {
      return noted.position();
    }
    if (!found.isOfTableOf(mark(0))) {
      throw new Impasse(
          ("its target has the rows below %d of another table, or of this one before a restore."
                  + " Create it again with the option start, or under another name")
              .formatted(found.seq()));
    }
    long known = SinkHistory.highestGiven(state.catalog(), settings.table(), target);
    if (found.seq() > known && found.seq() != noted.position()) {
      throw new Impasse(
          ("its target has the rows below %d, but no sink of this cluster is known to have got so far."
                  + " If the nodes were put back to copies, do as after a restore")
              .formatted(found.seq()));
    }
    return found.seq();
  }

  private long resumed(@Nullable Mark found) {
    if (found == null && noted.position() != noted.pending()) {
      throw new Impasse(
          "its target has forgotten whether it got the rows from %d to %d"
              .formatted(noted.position(), noted.pending()));
    }
    if (found != null
        && !found.equals(mark(noted.position()))
        && !found.equals(mark(noted.pending()))) {
      throw new Impasse(
          "its target has the rows below %d%s, but was given those below %d"
              .formatted(
                  found.seq(),
                  found.isOfTableOf(mark(0)) ? "" : " of another table",
                  noted.position()));
    }
    return found == null ? noted.position() : found.seq();
  }

  /** Reads what follows its position, up to a higher watermark at most. */
  SinkRows read(long upTo, long mostRows) {
    return source.read(settings.table(), position, upTo, mostRows, outlet.pace().inOrder());
  }

  /**
   * Commits what it has read, and returns how many rows that were.
   *
   * @param evenNone whether to commit also if only the position moves
   */
  long write(SinkRows rows, boolean evenNone) throws IOException {
    Counted counted;
    try (var _ = outlet.reserveFor(rows.table())) {
      counted = new Counted(rows.batches());
      if (counted.first != null) {
        outlet.stage(new SinkRows(rows.table(), rows.end(), counted));
      } else if (!evenNone) {
        return 0;
      }
    }
    commit(rows.end());
    return counted.rows;
  }

  /** Commits no rows, so that the target does not forget the position. */
  void refresh() throws IOException {
    commit(position);
  }

  private void commit(long end) throws IOException {
    requireSame(outlet.targetId());
    note(end, noted.targetId());
    outlet.commit(mark(end));
    position = end;
    owesNote = true;
  }

  /** Tells the ledger of the last commit, which the next one would do too. Also after a failure. */
  void settle() {
    if (owesNote) {
      note(position, noted.targetId());
    }
  }

  private void requireSame(String target) {
    if (!noted.targetId().isEmpty() && !noted.targetId().equals(target)) {
      throw new Impasse("its target has been deleted and made again");
    }
  }

  private Mark mark(long seq) {
    return new Mark(ledger.state().cluster().id(), settings.table(), seq);
  }

  private void note(long pending, String target) {
    noted = noted.next(position, pending, target);
    propose(new SinkCommand.NoteProgress(id, noted));
    owesNote = false;
  }

  private void propose(SinkCommand command) {
    WinnowException.await(ledger.propose(command));
  }

  /** It looks ahead for the first row. */
  private static final class Counted implements Batches {
    private final Batches rest;
    private @Nullable Batch first;
    private long rows;

    Counted(Batches all) {
      rest = all;
      do {
        first = all.next();
      } while (first != null && first.rows() == 0);
    }

    @Override
    public @Nullable Batch next() {
      Batch batch = first == null ? rest.next() : first;
      first = null;
      rows += batch == null ? 0 : batch.rows();
      return batch;
    }
  }
}
