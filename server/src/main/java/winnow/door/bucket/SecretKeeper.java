package winnow.door.bucket;

import winnow.cluster.ledger.Storage;

/** Encrypts what the ledger's log and snapshots must not hold in clear. Both calls block. */
public interface SecretKeeper {
  Storage.Keys seal(String secret);

  String unseal(Storage.Keys sealed);
}
