package winnow.door.definition;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Request;
import winnow.base.row.Field;
import winnow.base.row.SqlState;
import winnow.base.row.Table;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.base.wire.ClusterLevel;
import winnow.cluster.ledger.Premise;
import winnow.cluster.ledger.SubscriptionCommand;
import winnow.cluster.ledger.catalog.Catalog;
import winnow.cluster.ledger.catalog.StoredSubscription;
import winnow.door.copy.Target;
import winnow.door.message.ColumnNames;
import winnow.door.message.FieldPath;
import winnow.door.message.Mapping;
import winnow.door.message.MessageFormat;
import winnow.door.session.Session;
import winnow.door.session.Sessions;
import winnow.door.session.role.Login;
import winnow.door.session.setting.Variables;
import winnow.door.session.syntax.Statement;

/**
 * A Kafka topic that feeds a table: what a {@link StoredSubscription} means to the Kafka door.
 *
 * @param group the consumer group; a new subscription has a new one, and so starts from the start
 * @param columns what a CSV message holds, fixed so that adding a column breaks no producer
 * @param zone of timestamps that name none
 */
public record Subscription(
    long id,
    String name,
    String group,
    String brokers,
    String topic,
    String table,
    List<String> columns,
    String zone,
    Map<String, String> options) {
  /** The options that are stored only sealed, under their names with the next two endings. */
  public static final List<String> PASSWORDS =
      List.of(StoredSubscription.CLEAR_PASSWORD, "registry_password");

  public static final String SEALED = "_sealed";
  public static final String KEY_NAME = "_key";

  private static final String RETRY = "retry";
  private static final String ROUND = "round";

  /** Marks one that doubts unfed columns and padded keys by default. No statement can set it. */
  private static final String STRICT = "strict";

  private static final Map<String, String> OTHER_OPTIONS =
      Map.of(
          "enabled", "true|false",
          "start_offset", StartPoint.OFFSET_FORM,
          "start_time", ".{1,100}",
          "consumers", "[1-9][0-9]{0,2}");

  /**
   * Asks a node's Kafka door to look at the topic, and answers with the subscription as it is to be
   * stored: with where it starts, and with its password sealed.
   */
  public record Admit(Subscription subscription) implements Request<Subscription> {}

  /** Asks a node's Kafka door only to seal the passwords. */
  public record Seal(Subscription subscription) implements Request<Subscription> {}

  static Subscription of(
      Statement.CreateSubscription create,
      long id,
      String group,
      Target target,
      Variables variables) {
    create.options().forEach(Subscription::requireValid);
    Map<String, String> options = new HashMap<>(create.options());
    options.putIfAbsent(ROUND, "false");
    options.put(STRICT, "true");
    require(
        !(options.containsKey("start_offset") && options.containsKey("start_time")),
        "give either start_offset or start_time");
    Long startMillis =
        StartPoint.of("", options.getOrDefault("start_time", ""), variables.zone()).timeMillis();
    if (startMillis != null) {
      require(startMillis <= System.currentTimeMillis(), "start_time lies in the future");
      options.put("start_time", Instant.ofEpochMilli(startMillis).toString());
    }
    Subscription made =
        new Subscription(
            id,
            create.name(),
            group,
            create.brokers(),
            create.topic(),
            create.table(),
            create.columns().isEmpty()
                ? columnsInValue(target.table(), Mapping.of(options))
                : target.names(),
            variables.get("timezone"),
            Map.copyOf(options));
    made.connection().checkNames();
    require(
        made.format().isCsv() || create.columns().isEmpty(),
        "only CSV takes a list: other messages name their own columns");
    made.check(target.table());
    return made;
  }

  private static List<String> columnsInValue(Table table, Mapping mapping) {
    ColumnNames names = new ColumnNames(table);
    List<Integer> outside =
        Maps.filterValues(mapping.columns(), FieldPath::outside).keySet().stream()
            .map(names::find)
            .toList();
    return table.visible().fields().stream()
        .map(Field::name)
        .filter(name -> !outside.contains(table.indexOf(name)))
        .toList();
  }

  /** With these options set, and those at their defaults. */
  Subscription altered(Map<String, String> set, List<String> reset, Table into) {
    set.forEach(Subscription::requireValid);
    Map<String, String> changed = new HashMap<>(options);
    for (String option : Iterables.concat(set.keySet(), reset)) {
      require(formOf(option) != null, "option \"" + option + "\" is unknown");
      require(!option.startsWith("start_"), option + " is fixed at CREATE SUBSCRIPTION");
      changed.keySet().removeAll(Set.of(option, option + SEALED, option + KEY_NAME));
    }
    changed.putAll(set);
    if (reset.contains(ROUND)) {
      changed.put(ROUND, "false");
    }
    Subscription altered = withOptions(changed);
    altered.check(withDroppedColumns(into));
    return altered;
  }

  /**
   * The table as its messages know it. A column that is dropped must break no producer, so it is
   * still known, unless a newer one has its name. It is text, so that any value fits.
   */
  public static Table withDroppedColumns(Table table) {
    Table known = table;
    for (int at = table.fields().size() - 1; at >= 0; at--) {
      Field field = table.fields().get(at);
      if (field.isDropped() && !field.name().isEmpty() && known.indexOf(field.name()) < 0) {
        known = known.withField(at, new Field(field.name(), Type.TEXT, false));
      }
    }
    return known;
  }

  private static @Nullable String formOf(String option) {
    if (Mapping.OPTIONS.contains(option) || MessageFormat.CSV_OPTIONS.contains(option)) {
      return "(?s).*";
    }
    return OTHER_OPTIONS.containsKey(option)
        ? OTHER_OPTIONS.get(option)
        : KafkaConnection.OPTIONS.getOrDefault(option, MessageFormat.OPTIONS.get(option));
  }

  private static void requireValid(String option, String value) {
    String form = formOf(option);
    require(
        form != null && value.matches(form),
        "option \"" + option + "\" is unknown, or has an invalid value");
  }

  /** Checks that the options go together, and with the table. */
  private void check(Table into) {
    Map<String, String> given = new HashMap<>(options);
    PASSWORDS.stream()
        .filter(each -> options.containsKey(each + SEALED))
        .forEach(each -> given.put(each, SEALED));
    for (String option : MessageFormat.CSV_OPTIONS) {
      require(
          format().isCsv() || !given.containsKey(option),
          "option \"" + option + "\" is only for format csv");
    }
    connection().checkLogin(given::containsKey);
    if (mapping().fields().stream().anyMatch(FieldPath::isComputed)) {
      ClusterLevel.require(FieldPath.COMPUTED_LEVEL, "a map with $const or $deleted");
    }
    new MessageFormat(given).check(mapping(), into, columns);
  }

  static void require(boolean condition, String message) {
    if (!condition) {
      throw new WinnowException(SqlState.INVALID_PARAMETER, message);
    }
  }

  public static List<Subscription> all(Catalog catalog) {
    return catalog.subscriptions().all().stream().map(Subscription::from).toList();
  }

  static Subscription from(StoredSubscription stored) {
    StoredSubscription.Settings its = stored.settings();
    return new Subscription(
        stored.id(),
        its.name(),
        its.group(),
        its.brokers(),
        its.topic(),
        its.table(),
        its.columns(),
        its.zone(),
        its.options());
  }

  /**
   * A session for its messages, which stores nothing once it is dropped or altered. Until then its
   * tables keep their names, so the rows reach no others. A delivery with too many rows to show at
   * once is stored whole, and shows in parts.
   */
  public Session open(Sessions node) {
    return open(node, Map.of("timezone", zone, "winnow.atomic", "off"));
  }

  /** As {@link #open(Sessions)}, with other settings. */
  public Session open(Sessions node, Map<String, String> settings) {
    Premise stands = stands(node.ledger().state().catalog());
    // No role can have an empty name, so nothing limits this login.
    Session session = node.open(new Login("", null), settings, _ -> {});
    session.actOnlyWhile(stands);
    return session;
  }

  private Premise stands(Catalog catalog) {
    StoredSubscription stored = catalog.subscriptions().get(id);
    if (stored == null || !from(stored).equals(this)) {
      throw new WinnowException(SqlState.UNDEFINED_OBJECT, this + " has been dropped or altered");
    }
    return Premise.object(catalog, Premise.Kind.SUBSCRIPTION, name, false);
  }

  SubscriptionCommand store() {
    return new SubscriptionCommand.AddSubscription(id, settings());
  }

  /** Stores these options, unless the subscription has been dropped or made again meanwhile. */
  public SubscriptionCommand storeOptions() {
    return new SubscriptionCommand.AlterSubscription(id, settings());
  }

  private StoredSubscription.Settings settings() {
    return new StoredSubscription.Settings(
        name, group, brokers, topic, table, columns, zone, options);
  }

  public String option(String option, String fallback) {
    return options.getOrDefault(option, fallback);
  }

  /** With an option set, or removed if the value is null. */
  public Subscription with(String option, @Nullable String value) {
    Map<String, String> changed = new HashMap<>(options);
    changed.compute(option, (_, _) -> value);
    return withOptions(changed);
  }

  private Subscription withOptions(Map<String, String> changed) {
    return new Subscription(
        id, name, group, brokers, topic, table, columns, zone, Map.copyOf(changed));
  }

  public MessageFormat format() {
    return new MessageFormat(options);
  }

  public Mapping mapping() {
    Map<String, String> given = new HashMap<>(options);
    // Only one that 0.5.0 or an earlier release made lacks the option, and it keeps their rules.
    if (given.putIfAbsent(ROUND, "true") == null && !given.containsKey("map")) {
      given.putIfAbsent("unknown_fields", "reject");
      given.putIfAbsent("decimal_strings", "true");
    }
    if (predatesStrictness()) {
      given.putIfAbsent("keys_are_numbers", "true");
      given.putIfAbsent("decimal_mark", ".");
    }
    return Mapping.of(given);
  }

  /**
   * Whether 0.6.0 may have run it. Its feed may be sound although today's defaults doubt it, so
   * they must not begin to reject every message.
   */
  public boolean predatesStrictness() {
    return !options.containsKey(STRICT);
  }

  public StartPoint startPoint() {
    return StartPoint.of(option("start_offset", ""), option("start_time", ""), ZoneOffset.UTC);
  }

  public boolean enabled() {
    return option("enabled", "true").equals("true");
  }

  Subscription withEnabled(boolean enabled) {
    return with("enabled", String.valueOf(enabled));
  }

  /** When RETRY REJECTED was last asked for, or 0. Each request has a later time. */
  public long retryMicros() {
    return Long.parseLong(option(RETRY, "0"));
  }

  Subscription withRetry(long nowMicros) {
    return with(RETRY, String.valueOf(Math.max(nowMicros, retryMicros() + 1)));
  }

  public KafkaConnection connection() {
    return new KafkaConnection(brokers, topic, options);
  }

  /** How many nodes consume it. */
  public int consumers() {
    return Integer.parseInt(option("consumers", "8"));
  }

  public String rejectedTable() {
    return name + "_rejected";
  }

  public String retriedTable() {
    return name + "_retried";
  }

  boolean writesTo(String other) {
    return other.equals(table)
        || other.equals(rejectedTable())
        || (retryMicros() > 0 && other.equals(retriedTable()));
  }

  /** Without the options, which may hold a password. */
  @Override
  public String toString() {
    return "subscription " + name;
  }
}
