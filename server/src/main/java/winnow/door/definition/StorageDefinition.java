package winnow.door.definition;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import winnow.base.bucket.BucketAddress;
import winnow.base.bucket.BucketKeys;
import winnow.base.host.Request;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Storage;
import winnow.cluster.ledger.StorageCommand;
import winnow.door.session.Sessions;
import winnow.door.session.syntax.Statement;

/** Checks ALTER CLUSTER SET STORAGE, and makes its command. */
public final class StorageDefinition {
  private static final long ADMIT_MILLIS = 90_000;
  private static final List<String> KEY_OPTIONS =
      List.of("access_key", "secret_key", "session_token");
  private static final List<String> OTHER_OPTIONS =
      List.of("endpoint", "region", "keys_from", "encryption", "kms_key_id", "take_over");

  /**
   * Has this node try a bucket, and seal its keys.
   *
   * @param keys null for those in the environment
   */
  public record Admit(long id, BucketAddress address, @Nullable BucketKeys keys)
      implements Request<Storage> {}

  private final Map<String, String> options;
  private final BucketAddress address;
  private final @Nullable BucketKeys keys;
  private final boolean takeOver;

  StorageDefinition(Statement.SetStorage statement) {
    options = statement.options();
    if (options.keySet().stream()
        .anyMatch(name -> !KEY_OPTIONS.contains(name) && !OTHER_OPTIONS.contains(name))) {
      throw invalid(
          "storage has no such option",
          "It has %s, %s."
              .formatted(String.join(", ", KEY_OPTIONS), String.join(", ", OTHER_OPTIONS)));
    }
    address =
        BucketAddress.of(statement.url(), required("endpoint"), required("region"))
            .encrypted(optional("encryption"), optional("kms_key_id"));
    keys = keys();
    takeOver = flag("take_over");
  }

  BucketAddress address() {
    return address;
  }

  /** Null for those in the environment. */
  @Nullable BucketKeys givenKeys() {
    return keys;
  }

  /** The statement without its keys, for the log of changes. */
  String action() {
    return "SET STORAGE '%s' WITH (endpoint '%s', region '%s'%s)"
        .formatted(
            address.url(), address.endpoint(), address.region(), takeOver ? ", take_over" : "");
  }

  /** Blocks while the bucket is tried. */
  StorageCommand command(Sessions node) {
    requireLevel(node);
    Admit admit = new Admit(CatalogEdit.uniqueNumber(node), address, keys);
    long replaced = Storage.idIn(node.ledger().state());
    Storage admitted =
        WinnowException.await(
            node.host().network().call(node.ledger().self(), admit, ADMIT_MILLIS));
    return new StorageCommand.SetStorage(replaced, admitted, takeOver);
  }

  /** The command of RESET STORAGE. */
  static StorageCommand reset(Sessions node) {
    requireLevel(node);
    long present = Storage.idIn(WinnowException.await(node.ledger().read()));
    return new StorageCommand.SetStorage(present, null, false);
  }

  private static void requireLevel(Sessions node) {
    if (node.ledger().state().releases().level() < Storage.LEVEL) {
      throw new WinnowException(
          SqlState.WRONG_STATE,
          "a storage needs the upgrade to be finalized",
          "Run ALTER CLUSTER FINALIZE UPGRADE.");
    }
  }

  private @Nullable BucketKeys keys() {
    if (!options.containsKey("keys_from")) {
      return new BucketKeys(
          required("access_key"), required("secret_key"), optional("session_token"));
    }
    if (!optional("keys_from").equals("environment")
        || KEY_OPTIONS.stream().anyMatch(options::containsKey)) {
      throw invalid("keys_from can only be 'environment', and takes the place of the keys", null);
    }
    return null;
  }

  private boolean flag(String name) {
    String value = options.getOrDefault(name, "false");
    if (!value.matches("(?i)true|on|false|off")) {
      throw invalid(name + " must be true or false", null);
    }
    return value.matches("(?i)true|on");
  }

  private String optional(String name) {
    return options.getOrDefault(name, "");
  }

  private String required(String name) {
    if (optional(name).isEmpty()) {
      throw invalid(
          "storage needs the option " + name,
          "Write WITH (endpoint 'https://...', region '...', access_key '...', secret_key '...'),"
              + " or keys_from 'environment' in place of the keys.");
    }
    return optional(name);
  }

  private static WinnowException invalid(String message, @Nullable String hint) {
    return new WinnowException(SqlState.INVALID_PARAMETER, message, hint);
  }
}
