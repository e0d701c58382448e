package winnow.cluster.ledger;

import java.util.List;

/**
 * A ledger entry. Applying one is a pure function of the state. A proposal may be committed more
 * than once, and long after it timed out, so each command checks what it assumed.
 */
public sealed interface Command
    permits MemberCommand,
        ArchiveCommand,
        CatalogCommand,
        CatalogCommit,
        ExtentCommand,
        LockCommand,
        OrderCommand,
        ProjectionCommand,
        ReleaseCommand,
        ShardCommand,
        SinkCommand,
        StorageCommand,
        TimelineCommand,
        Command.Logged,
        Command.Provided,
        Command.Restore {
  /** A command that is rejected unless all the premises hold. */
  record Provided(List<Premise> premises, Command command) implements Command {
    @Override
    public LedgerState apply(LedgerState state) {
      Premise.require(premises, state.catalog());
      return Restoration.apply(command, state);
    }
  }

  /** A change to the cluster, with the line that says who made it. */
  record Logged(Command change, RelationCommand.Log line) implements Command {
    @Override
    public LedgerState apply(LedgerState state) {
      return line.apply(change.apply(state));
    }
  }

  /** One step of a restore. */
  record Restore(RestorationCommand step) implements Command {
    @Override
    public LedgerState apply(LedgerState state) {
      return step.apply(state);
    }
  }

  /**
   * The next state.
   *
   * @param state the state before this entry, but already carrying this entry's index
   * @throws winnow.row.WinnowException to reject the command, which then changes nothing
   */
  LedgerState apply(LedgerState state);
}
