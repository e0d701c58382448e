package winnow.door.definition;

import static winnow.door.definition.Subscription.require;

import com.google.common.collect.Maps;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import winnow.base.bucket.BucketAddress;
import winnow.base.host.Request;
import winnow.base.row.SqlState;
import winnow.base.row.Table;
import winnow.base.row.WinnowException;
import winnow.base.value.Identifiers;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Restoration;
import winnow.cluster.ledger.SinkCommand;
import winnow.cluster.ledger.Storage;
import winnow.cluster.ledger.StoredSink;
import winnow.door.message.AvroRows;
import winnow.door.message.MessageFormat;
import winnow.door.session.Sessions;
import winnow.door.session.syntax.Statement;

/** CREATE, ALTER and DROP SINK. Each is committed at once, by itself. */
public final class SinkDefinitions {
  private static final long SEAL_MILLIS = 30_000;

  /** The options of every sink, and the form of each one's value. */
  private static final Map<String, String> COMMON_OPTIONS =
      Map.of(
          "enabled", "true|false",
          "start", "earliest|latest|[0-9]{1,18}",
          "hold_expiry", ".{1,100}");

  private static final Map<String, String> TOPIC_OPTIONS =
      Map.of(
          "format", "json|avro",
          "compression", "none|gzip|snappy|lz4|zstd",
          "registry", ".{1,1000}",
          "registry_username", ".{1,1000}",
          "registry_password", ".{1,1000}",
          "registry_ca_certificate", "(?s).{1,100000}");

  private static final Map<String, String> LAKE_OPTIONS =
      Map.of("every", ".{1,100}", "keep_snapshots", "[1-9][0-9]{0,3}");

  /** {@link StorageDefinition} checks their values. */
  private static final Map<String, String> BUCKET_OPTIONS =
      Maps.toMap(
          Identifiers.words(
              "endpoint region access_key secret_key session_token keys_from encryption kms_key_id"),
          _ -> "(?s).*");

  /** Has this node encrypt a password. */
  public record SealSecret(String secret) implements Request<Storage.Keys> {
    @Override
    public String toString() {
      return "a password";
    }
  }

  private final Sessions node;
  private final CatalogEdit edit;
  private final Consumer<SinkCommand> commit;

  SinkDefinitions(Sessions node, CatalogEdit edit, Consumer<SinkCommand> commit) {
    this.node = node;
    this.edit = edit;
    this.commit = commit;
  }

  /** Returns the statement's tag. */
  String run(Statement.SinkChange change) {
    edit.session().transaction().refuseBlock(change.tag());
    if (edit.state().releases().level() < StoredSink.LEVEL) {
      throw new WinnowException(
          SqlState.WRONG_STATE,
          "a sink needs the upgrade to be finalized",
          "Run ALTER CLUSTER FINALIZE UPGRADE.");
    }
    Optional<StoredSink> existing =
        node.ledger().state().sinks().values().stream()
            .filter(sink -> sink.name().equals(change.name()))
            .findAny();
    String missing = "sink \"" + change.name() + "\" does not exist";
    switch (change) {
      case Statement.CreateSink create when existing.isEmpty() -> commit.accept(create(create));
      case Statement.CreateSink create ->
          edit.skipOrFail(
              create.ifNotExists(),
              SqlState.DUPLICATE_OBJECT,
              "sink \"" + change.name() + "\" already exists");
      case Statement.EnableSink enable ->
          commit.accept(
              new SinkCommand.SwitchSink(
                  existing
                      .orElseThrow(() -> new WinnowException(SqlState.UNDEFINED_OBJECT, missing))
                      .id(),
                  enable.enabled()));
      case Statement.DropSink drop ->
          existing.ifPresentOrElse(
              sink -> {
                SinkHolds.requireNoneHeld(node.ledger().state(), sink);
                commit.accept(new SinkCommand.RemoveSink(sink.id()));
              },
              () -> edit.skipOrFail(drop.ifExists(), SqlState.UNDEFINED_OBJECT, missing));
    }
    return change.tag();
  }

  private SinkCommand create(Statement.CreateSink create) {
    Table table = committedTable(create.table());
    Map<String, String> options = new HashMap<>(create.options());
    Map<String, Storage.Keys> passwords = new HashMap<>();
    StoredSink.Destination destination =
        create.topic() == null
            ? lake(create.place(), options, passwords)
            : checked(new StoredSink.Topic(create.place(), create.topic()), options, table);
    String start = options.remove("start");
    long position = position(start == null ? "earliest" : start, table);
    if (start != null && start.matches("[0-9]+") && edit.session().variables().checksCopies()) {
      options.put("start", start);
    }
    long holdMillis = KeptTime.millis("hold_expiry", options.getOrDefault("hold_expiry", "1 day"));
    boolean enabled = !"false".equals(options.remove("enabled"));
    for (String option : Subscription.PASSWORDS) {
      String password = options.remove(option);
      if (password != null) {
        passwords.put(option, seal(password));
      }
    }
    var settings =
        new StoredSink.Settings(
            create.name(),
            table.id(),
            table.name(),
            destination,
            holdMillis,
            start == null,
            Map.copyOf(options),
            Map.copyOf(passwords));
    return new SinkCommand.AddSink(CatalogEdit.uniqueNumber(node), settings, enabled, position);
  }

  private Table committedTable(String name) {
    if (edit.catalog().views().get(name) != null) {
      throw new WinnowException(
          SqlState.NOT_SUPPORTED, "a sink reads a table, and \"" + name + "\" is a view");
    }
    Table table = edit.session().table(name);
    if (!table.equals(edit.state().catalog().tables().get(name))) {
      throw new WinnowException(
          SqlState.WRONG_STATE,
          "table \"" + name + "\" is not committed as it is here",
          "Send CREATE SINK by itself.");
    }
    edit.relyOnRelation(name);
    return table;
  }

  private static StoredSink.Topic checked(
      StoredSink.Topic topic, Map<String, String> options, Table table) {
    requireKnown(options, List.of(COMMON_OPTIONS, TOPIC_OPTIONS, KafkaConnection.OPTIONS));
    KafkaConnection connection = new KafkaConnection(topic.brokers(), topic.topic(), options);
    connection.checkNames();
    connection.checkLogin(options::containsKey);
    MessageFormat format = new MessageFormat(options);
    boolean isAvro = format.name().equals("avro");
    require(isAvro == options.containsKey("registry"), "format avro and registry go together");
    format.checkRegistryLogin();
    if (isAvro) {
      format.registry();
      AvroRows.schema(table.visible().fields());
    }
    return topic;
  }

  /** Takes the bucket's options out, and without any uses those of the cluster's storage. */
  private StoredSink.Lake lake(
      String url, Map<String, String> options, Map<String, Storage.Keys> passwords) {
    requireKnown(options, List.of(COMMON_OPTIONS, LAKE_OPTIONS, BUCKET_OPTIONS));
    Map<String, String> ofBucket = new HashMap<>(options);
    ofBucket.keySet().retainAll(BUCKET_OPTIONS.keySet());
    options.keySet().removeAll(BUCKET_OPTIONS.keySet());
    Storage storage = edit.state().storage();
    BucketAddress address;
    Storage.Keys keys;
    if (ofBucket.isEmpty() && storage != null) {
      BucketAddress own = storage.address();
      address =
          BucketAddress.of(url, own.endpoint(), own.region())
              .encrypted(own.encryption(), own.kmsKeyId());
      keys = storage.keys();
    } else {
      StorageDefinition given = new StorageDefinition(new Statement.SetStorage(url, ofBucket));
      address = given.address();
      keys = Optional.ofNullable(given.givenKeys()).map(some -> seal(some.joined())).orElse(null);
    }
    passwords.compute(StoredSink.Lake.KEYS, (_, _) -> keys);
    for (StoredSink other : edit.state().sinks().values()) {
      require(
          !other.settings().destination().shown().equals(address.url()),
          "sink \"" + other.name() + "\" writes to that URL");
    }
    options.put("format", "iceberg");
    return new StoredSink.Lake(
        address,
        KeptTime.millis("every", options.getOrDefault("every", "1 minute")),
        Integer.parseInt(options.getOrDefault("keep_snapshots", "100")));
  }

  private static void requireKnown(Map<String, String> options, List<Map<String, String>> forms) {
    options.forEach(
        (option, value) ->
            require(
                forms.stream()
                    .flatMap(some -> Stream.ofNullable(some.get(option)))
                    .anyMatch(value::matches),
                "option \"" + option + "\" is unknown, or has an invalid value"));
  }

  private long position(String start, Table table) {
    LedgerState state = edit.state();
    long floor = state.catalog().floorOf(table.id()).seq();
    if (start.matches("earliest|latest")) {
      return start.equals("latest") ? state.watermark() : floor;
    }
    long position = Long.parseLong(start);
    require(position <= state.watermark(), "start lies above the watermark " + state.watermark());
    require(position >= floor, "the rows below " + floor + " have expired, so start is too low");
    Restoration.requireReadable(state.catalog(), position);
    return position;
  }

  private Storage.Keys seal(String password) {
    return WinnowException.await(
        node.host().network().call(node.ledger().self(), new SealSecret(password), SEAL_MILLIS));
  }
}
