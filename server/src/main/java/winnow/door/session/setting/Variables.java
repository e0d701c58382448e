package winnow.door.session.setting;

import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.base.value.Times;
import winnow.query.schedule.Priority;

/** A session's settings by lower-case name. As in PostgreSQL, a rollback undoes a SET. */
public final class Variables {
  private static final int MAX_COUNT = 200;
  private static final int MAX_LENGTH = 1000;
  private static final TreePMap<String, String> DEFAULTS = defaults();

  private final TreePMap<String, String> initial;
  private final Priority highestPriority;
  private TreePMap<String, String> committed;

  /** As {@link #current}, without what SET LOCAL did. */
  private TreePMap<String, String> lasting;

  private TreePMap<String, String> current = TreePMap.empty();
  private ZoneId zone = ZoneOffset.UTC;
  private long timeoutMillis;
  private long idleMillis;
  private @Nullable AsOf asOf;
  private boolean fresh;
  private boolean readOnly;

  public record Mark(TreePMap<String, String> lasting, TreePMap<String, String> current) {}

  /** The {@code given} settings include those of the role that the login has not replaced. */
  public Variables(
      String user,
      boolean admin,
      Priority highestPriority,
      String roleZone,
      Map<String, String> given) {
    this.highestPriority = highestPriority;
    TreePMap<String, String> values =
        DEFAULTS
            .plus(Variable.ROLE_ZONE, roleZone)
            .plus("current_user", user)
            .plus("session_authorization", user)
            .plus("is_superuser", admin ? "on" : "off");
    // Sorted, so that a time for winnow.as_of is read in the given TimeZone.
    Map<String, String> sorted = new TreeMap<>();
    given.forEach((name, value) -> sorted.put(name.toLowerCase(Locale.ROOT), value));
    for (Map.Entry<String, String> setting : sorted.entrySet()) {
      values = with(values, setting.getKey(), setting.getValue());
    }
    initial = startingTransaction(values);
    committed = initial;
    lasting = initial;
    use(initial);
  }

  private static TreePMap<String, String> defaults() {
    TreePMap<String, String> values = TreePMap.empty();
    for (Map.Entry<String, Variable> known : Variable.KNOWN.entrySet()) {
      values = values.plus(known.getKey(), known.getValue().initial());
    }
    return values;
  }

  /** An immutable view, which is the same object for as long as nothing changes. */
  public Map<String, String> all() {
    return current;
  }

  public String get(String name) {
    String value = current.get(name);
    if (value == null) {
      throw unknown(name);
    }
    return value;
  }

  public ZoneId zone() {
    return zone;
  }

  public long timeoutMillis() {
    return timeoutMillis;
  }

  public long idleMillis() {
    return idleMillis;
  }

  /** What reads are pinned to, or null if they are live. */
  public @Nullable AsOf asOf() {
    return asOf;
  }

  /** Whether reads wait for all rows that anyone has had acknowledged. */
  public boolean fresh() {
    return fresh;
  }

  /** Whether a transaction is refused if it would have to commit or show in parts. */
  public boolean atomic() {
    return get("winnow.atomic").equals("on");
  }

  /** Whether a table is kept from giving way to a copy that lacks some of it. */
  public boolean checksCopies() {
    return get("winnow.check_copies").equals("on");
  }

  public boolean readOnly() {
    return readOnly;
  }

  /** Sets a value, or with null the one that the session began with. */
  public void set(String name, @Nullable String value, boolean local) {
    TreePMap<String, String> changed =
        value == null && initial.containsKey(name)
            ? current.plus(name, Objects.requireNonNull(initial.get(name)))
            : with(current, name, value == null ? "" : value);
    use(changed);
    if (!local) {
      lasting = lasting.plus(name, get(name));
    }
  }

  public void resetAll() {
    lasting = initial;
    use(initial.plus("transaction_read_only", get("transaction_read_only")));
  }

  /** Whether the transaction has set something that would outlast it. */
  public boolean haveChanged() {
    return lasting != committed;
  }

  public Mark mark() {
    return new Mark(lasting, current);
  }

  public void restore(Mark mark) {
    lasting = mark.lasting();
    use(mark.current());
  }

  public void endTransaction(boolean keep) {
    if (keep && lasting != committed) {
      committed = startingTransaction(lasting);
    }
    lasting = committed;
    use(committed);
  }

  private static TreePMap<String, String> startingTransaction(TreePMap<String, String> values) {
    return values.plus(
        "transaction_read_only", values.getOrDefault("default_transaction_read_only", "off"));
  }

  private void use(TreePMap<String, String> values) {
    if (values == current) {
      return;
    }
    current = values;
    zone = Objects.requireNonNull(Times.zone(get("timezone")));
    timeoutMillis = Variable.millis(get("statement_timeout"));
    idleMillis = Variable.millis(get("idle_in_transaction_session_timeout"));
    asOf = AsOf.of(get("winnow.as_of"));
    fresh = get("winnow.fresh").equals("on");
    readOnly = get("transaction_read_only").equals("on");
  }

  private TreePMap<String, String> with(
      TreePMap<String, String> values, String name, String value) {
    Variable known = Variable.KNOWN.get(name);
    if (known == null && (!name.contains(".") || name.startsWith("winnow."))) {
      throw unknown(name);
    }
    if (name.length() + value.length() > MAX_LENGTH
        || (values.size() >= MAX_COUNT && !values.containsKey(name))) {
      throw new WinnowException(SqlState.LIMIT_EXCEEDED, "too many or too long settings");
    }
    String checked = known == null ? value : known.check().apply(value);
    if (checked != null && name.equals(AsOf.SETTING)) {
      checked =
          AsOf.canonical(
              checked, Objects.requireNonNull(Times.zone(values.getOrDefault("timezone", "UTC"))));
    }
    // A session keeps the role that logged in.
    boolean otherRole =
        name.equals("role") && !value.equals("none") && !value.equals(values.get("current_user"));
    if (checked == null || otherRole) {
      throw new WinnowException(
          SqlState.INVALID_PARAMETER,
          "invalid or unsupported value for parameter \"" + name + "\": \"" + value + "\"");
    }
    if (name.equals(Priority.SETTING)
        && Priority.of(Map.of(name, checked)).compareTo(highestPriority) > 0) {
      throw new WinnowException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "a session cannot raise its priority above its role's, which is "
              + highestPriority.word(),
          "An admin can ALTER ROLE ... SET winnow.priority.");
    }
    return values.plus(name, checked);
  }

  private static WinnowException unknown(String name) {
    return new WinnowException(
        SqlState.UNDEFINED_OBJECT, "unrecognized configuration parameter \"" + name + "\"");
  }
}
