package winnow.node;

import java.util.List;
import java.util.Optional;
import winnow.base.host.Host;
import winnow.cluster.ledger.AwaitedFolder;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Storage;
import winnow.query.sql.catalog.SystemTable;

/** {@code sys.storage}: one row while a storage is set, and never its keys. */
final class StorageTable {
  private record Row(Storage storage, boolean isAwaited) {
    Optional<Storage.Trouble> trouble() {
      return Optional.ofNullable(storage.trouble());
    }
  }

  private StorageTable() {}

  static SystemTable of(Host host) {
    return new Listing<>("storage", StorageTable::rows)
        .text("url", row -> row.storage.address().url())
        .text("endpoint", row -> row.storage.address().endpoint())
        .text("region", row -> row.storage.address().region())
        .text("encryption", row -> row.storage.address().encryption())
        .text("keys_from", row -> row.storage.keys() == null ? "environment" : "statement")
        .number("checkpoint", row -> row.storage.last().number())
        .number("checkpoint_watermark", row -> row.storage.last().watermark())
        .number("checkpoint_age_ms", row -> row.storage.ageMillis(host.wallMillis()))
        .flag(
            "lets_rows_expire",
            row -> row.isAwaited && row.trouble().filter(Storage.Trouble::isLoss).isEmpty())
        .text(
            "moving_from",
            row -> row.storage.former() == null ? "" : row.storage.coldSource().address().url())
        .text("problem", row -> row.trouble().map(Storage.Trouble::text).orElse(""));
  }

  private static List<Row> rows(LedgerState state) {
    Storage storage = state.storage();
    return storage == null
        ? List.of()
        : List.of(new Row(storage, AwaitedFolder.counts(state.catalog(), AwaitedFolder.BUCKET)));
  }
}
