package winnow.cluster.raft;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.raft.log.Snapshots;

/** Lets tests of other packages look into a voter's files. */
public final class StoredLedger {
  private StoredLedger() {}

  public static LedgerState state(Path snapshot) throws IOException {
    return Snapshots.FORMAT.open(Files.readAllBytes(snapshot)).image().state();
  }
}
