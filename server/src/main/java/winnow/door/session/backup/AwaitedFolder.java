package winnow.door.session.backup;

import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.CatalogCommand;
import winnow.cluster.ledger.Command;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LifetimeCommand;
import winnow.cluster.ledger.Premise;

/**
 * The one folder that expire_after_backup waits for. If any backup counted, rows would expire that
 * only a test's folder has.
 */
final class AwaitedFolder {
  static final String PROPERTY = "backup/folder";

  private AwaitedFolder() {}

  /**
   * Notes a finished backup if its folder is the awaited one, or becomes that as the first or by
   * taking over. Returns the awaited folder's name.
   *
   * @param folder null for a command of 0.6.0, which counts until some folder is awaited
   */
  static @Nullable String note(
      Ledger ledger, LifetimeCommand.NoteBackup backup, @Nullable String folder, boolean takeOver) {
    String awaited = ledger.state().catalog().properties().get(PROPERTY);
    if (folder != null && (awaited == null || takeOver)) {
      proposeIf(ledger, awaited, new CatalogCommand.SetProperty(PROPERTY, folder));
      awaited = folder;
    }
    if (awaited == null || awaited.equals(folder)) {
      proposeIf(ledger, awaited, backup);
    }
    return awaited;
  }

  private static void proposeIf(Ledger ledger, @Nullable String awaited, Command command) {
    Premise same = Premise.property("the folder that expiry waits for", PROPERTY, awaited);
    WinnowException.await(ledger.propose(new Command.Provided(List.of(same), command)));
  }
}
