package winnow.door.session;

import static com.ongres.scram.common.ScramMechanism.SCRAM_SHA_256;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.ongres.scram.common.ScramFunctions;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.EnumSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Catalog;
import winnow.cluster.ledger.CatalogCommand.SetProperty;
import winnow.cluster.ledger.CatalogCommit;
import winnow.cluster.ledger.Command;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Premise;
import winnow.cluster.ledger.Relations;

/**
 * Who may log in, and do what. A role is the catalog property {@code role/NAME}, holding {@code
 * 1;ID;RIGHT,...}: the form's version, a number that tells it from earlier roles of that name, and
 * its rights. Its {@link Verifier} is apart, in {@code password/ID/NAME}, so that a user who
 * changes a password can never write back rights that were revoked meanwhile. So are the roles that
 * it is in, as {@code member/ID/"NAME"/GROUP} holding that group's id, and its settings, as {@code
 * setting/ID/"NAME"/VARIABLE}.
 */
public final class Roles {
  public static final String FIRST_ADMIN = "winnow";
  private static final String PREFIX = "role/";
  private static final String MEMBER = "member/";
  private static final String SETTING = "setting/";
  private static final String VERSION = "1";

  /** An admin also has the other two. */
  public enum Right {
    FEED,
    READER,
    ADMIN;

    String word() {
      return name().toLowerCase(Locale.ROOT);
    }

    static @Nullable Right named(String word) {
      return Arrays.stream(values())
          .filter(right -> right.word().equals(word))
          .findFirst()
          .orElse(null);
    }
  }

  /**
   * @param rights its own
   * @param groups the roles that it is in, also through others
   */
  record Role(String name, long id, Set<Right> rights, List<Role> groups) {
    Role(String name, long id, Set<Right> rights) {
      this(name, id, rights, List.of());
    }

    /** Tells it from all other roles, and is the start of no other's. */
    String key() {
      return id + "/\"" + name.replace("\"", "\"\"") + "\"/";
    }

    /** What the names of the properties that hold its groups begin with. */
    String groupsPrefix() {
      return MEMBER + key();
    }

    String settingsPrefix() {
      return SETTING + key();
    }

    SetProperty storeGroup(Role group, boolean member) {
      return new SetProperty(groupsPrefix() + group.name, member ? Long.toString(group.id) : null);
    }

    /** Null removes the setting. */
    SetProperty storeSetting(String variable, @Nullable String value) {
      return new SetProperty(settingsPrefix() + variable, value);
    }

    /** Its own name, and those of its groups. */
    boolean isIn(String group) {
      return name.equals(group) || groups.stream().anyMatch(each -> each.name.equals(group));
    }

    String words() {
      return rights.stream().map(Right::word).collect(Collectors.joining(","));
    }

    SetProperty store() {
      return new SetProperty(PREFIX + name, VERSION + ";" + id + ";" + words());
    }

    SetProperty remove() {
      return new SetProperty(PREFIX + name, null);
    }

    /** Null removes the password. */
    SetProperty storePassword(@Nullable String password) {
      return new SetProperty(
          passwordProperty(), password == null ? null : Verifier.of(password).text());
    }

    private String passwordProperty() {
      return "password/" + id + "/" + name;
    }

    /** As PostgreSQL's superuser, an admin does not make its members admins. */
    boolean may(Right right) {
      return rights.contains(right)
          || rights.contains(Right.ADMIN)
          || (right != Right.ADMIN && groups.stream().anyMatch(group -> group.may(right)));
    }
  }

  private Roles() {}

  /** Gives a cluster that has no role yet its first admin, and otherwise does nothing. Blocks. */
  public static void ensureAdmin(Ledger ledger, String password) {
    if (list(ledger.state().catalog()).isEmpty()
        && list(WinnowException.await(ledger.read()).catalog()).isEmpty()) {
      Role admin = new Role(FIRST_ADMIN, 0, EnumSet.of(Right.ADMIN));
      List<Premise> noRoles =
          List.of(Premise.properties("the roles", LedgerState.EMPTY.catalog(), PREFIX));
      try {
        for (SetProperty step : List.of(admin.storePassword(password), admin.store())) {
          WinnowException.await(ledger.propose(new Command.Provided(noRoles, step)));
        }
      } catch (WinnowException failure) {
        // Otherwise another node was first, and its admin may have a new password by now.
        if (!failure.state().equals(CatalogCommit.CONFLICT)) {
          throw failure;
        }
      }
    }
  }

  /** The name of the property that holds a role. */
  static String property(String role) {
    return PREFIX + role;
  }

  /** Each role's rights, separated by commas. */
  public static SortedMap<String, String> list(Catalog catalog) {
    SortedMap<String, String> roles = new TreeMap<>();
    all(catalog).forEach(role -> roles.put(role.name(), role.words()));
    return roles;
  }

  static List<Role> all(Catalog catalog) {
    return under(catalog, PREFIX).keySet().stream()
        .map(name -> Objects.requireNonNull(find(catalog, name)))
        .toList();
  }

  /** What ALTER ROLE ... SET gave a user, by lower-case name. */
  public static Map<String, String> settings(Catalog catalog, String user) {
    Role role = alone(catalog, user);
    return role == null ? Map.of() : under(catalog, role.settingsPrefix());
  }

  /** The roles that were granted to this one itself. */
  static List<Role> groupsOf(Catalog catalog, Role member) {
    List<Role> groups = new ArrayList<>();
    under(catalog, member.groupsPrefix())
        .forEach(
            (name, id) -> {
              Role group = alone(catalog, name);
              if (group != null && group.id() == Long.parseLong(id)) {
                groups.add(group);
              }
            });
    return groups;
  }

  /** Some properties, by the rest of their names. */
  private static Map<String, String> under(Catalog catalog, String prefix) {
    Map<String, String> found = new TreeMap<>();
    Relations.properties(catalog, prefix)
        .forEach((name, value) -> found.put(name.substring(prefix.length()), value));
    return found;
  }

  /** A user's verifier; for one who cannot log in, a steady decoy that no password matches. */
  static Verifier verifier(LedgerState state, String user) {
    Role role = find(state.catalog(), user);
    String text = role == null ? null : state.catalog().properties().get(role.passwordProperty());
    Verifier verifier = text == null ? null : Verifier.parse(text);
    if (verifier != null) {
      return verifier;
    }
    byte[] seed = (state.cluster().hashSeed() + user).getBytes(UTF_8);
    byte[] salt = Arrays.copyOf(ScramFunctions.hash(SCRAM_SHA_256, seed), Verifier.SALT_BYTES);
    return new Verifier(Verifier.ITERATIONS, salt, new byte[32], new byte[32]);
  }

  static @Nullable Role find(Catalog catalog, String name) {
    Role own = alone(catalog, name);
    if (own == null) {
      return null;
    }
    Set<Role> groups = new LinkedHashSet<>();
    for (Deque<Role> open = new ArrayDeque<>(List.of(own)); !open.isEmpty(); ) {
      groupsOf(catalog, open.pop()).stream().filter(groups::add).forEach(open::push);
    }
    return new Role(name, own.id(), own.rights(), List.copyOf(groups));
  }

  private static @Nullable Role alone(Catalog catalog, String name) {
    String text = catalog.properties().get(PREFIX + name);
    if (text == null) {
      return null;
    }
    String[] parts = text.split(";", -1);
    if (parts.length != 3 || !parts[0].equals(VERSION)) {
      throw new WinnowException(SqlState.DATA_CORRUPTED, "role \"" + name + "\" is unreadable");
    }
    Set<Right> rights = EnumSet.allOf(Right.class);
    rights.removeIf(right -> !List.of(parts[2].split(",")).contains(right.word()));
    return new Role(name, Long.parseLong(parts[1]), rights);
  }
}
