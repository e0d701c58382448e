package winnow.cluster.ledger;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import winnow.base.wire.ClusterLevel;
import winnow.cluster.ledger.catalog.Catalog;

/**
 * The one folder that expire_after_backup waits for, or the bucket. If any backup counted, rows
 * would expire that only a test's folder has.
 */
public final class AwaitedFolder {
  public static final String PROPERTY = "backup/folder";

  /** In place of a folder's name: whichever is the cluster's {@link Storage}. */
  public static final String BUCKET = "the bucket";

  private AwaitedFolder() {}

  public static @Nullable String in(Catalog catalog) {
    return catalog.properties().get(PROPERTY);
  }

  /** Whether a backup there lets rows expire without taking over. */
  public static boolean counts(Catalog catalog, String folder) {
    return in(catalog) == null || folder.equals(in(catalog));
  }

  /**
   * Notes a finished backup if its folder is the awaited one, or becomes that as the first or by
   * taking over. Gives the awaited folder's name, which is empty if there is none.
   */
  public static CompletableFuture<String> note(
      Ledger ledger, Command backup, String folder, boolean takeOver) {
    String awaited = in(ledger.state().catalog());
    if (folder.equals(awaited)) {
      return proposeIf(ledger, awaited, backup);
    }
    if (awaited != null && !takeOver) {
      return completedFuture(awaited);
    }
    return proposeIf(ledger, awaited, awaited == null ? await(folder) : takingOver(folder))
        .thenCompose(_ -> proposeIf(ledger, folder, backup));
  }

  private static Command takingOver(String folder) {
    ClusterLevel.require(Storage.LEVEL, "winnow backup --take-over");
    return new StorageCommand.TakeOver(folder);
  }

  static Command await(String folder) {
    return new CatalogCommand.SetProperty(PROPERTY, folder);
  }

  private static CompletableFuture<String> proposeIf(
      Ledger ledger, @Nullable String awaited, Command command) {
    Premise same = Premise.property("the folder that expiry waits for", PROPERTY, awaited);
    return ledger
        .propose(new Command.Provided(List.of(same), command))
        .thenApply(_ -> awaited == null ? "" : awaited);
  }
}
