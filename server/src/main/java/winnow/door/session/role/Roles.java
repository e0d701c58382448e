package winnow.door.session.role;

import static com.ongres.scram.common.ScramMechanism.SCRAM_SHA_256;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.ongres.scram.common.ScramFunctions;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.RoleCommand;
import winnow.cluster.ledger.catalog.Catalog;
import winnow.cluster.ledger.catalog.Right;
import winnow.cluster.ledger.catalog.StoredRole;

/** Who may log in, and do what. */
public final class Roles {
  public static final String FIRST_ADMIN = "winnow";

  /** A role, with the roles that it is in, also through others. */
  public record Role(StoredRole own, List<StoredRole> groups) {
    public long id() {
      return own.id();
    }

    public String name() {
      return own.name();
    }

    public Stream<StoredRole> withGroups() {
      return Stream.concat(Stream.of(own), groups.stream());
    }

    /** Its own name, and those of its groups. */
    public boolean isIn(String group) {
      return withGroups().anyMatch(each -> each.name().equals(group));
    }

    /** As PostgreSQL's superuser, an admin does not make its members admins. */
    public boolean may(Right right) {
      return has(own, right)
          || (right != Right.ADMIN && groups.stream().anyMatch(group -> has(group, right)));
    }

    private static boolean has(StoredRole role, Right right) {
      return role.rights().contains(right) || role.rights().contains(Right.ADMIN);
    }
  }

  private Roles() {}

  /** Gives a cluster that has no role yet its first admin, and otherwise does nothing. Blocks. */
  public static void ensureAdmin(Ledger ledger, String password) {
    if (ledger.state().catalog().roles().byId().isEmpty()
        && WinnowException.await(ledger.read()).catalog().roles().byId().isEmpty()) {
      StoredRole admin =
          StoredRole.blank(0, FIRST_ADMIN)
              .withRights(Set.of(Right.ADMIN))
              .withVerifier(Verifier.of(password).text());
      WinnowException.await(ledger.propose(new RoleCommand.PutFirstRole(admin)));
    }
  }

  /** What ALTER ROLE ... SET gave a user, by lower-case name. */
  public static Map<String, String> settings(Catalog catalog, String user) {
    StoredRole role = catalog.roles().get(user);
    return role == null ? Map.of() : role.settings();
  }

  /** A user's verifier; for one who cannot log in, a steady decoy that no password matches. */
  public static Verifier verifier(LedgerState state, String user) {
    String text = storedVerifier(state.catalog(), user);
    Verifier verifier = text == null ? null : Verifier.parse(text);
    if (verifier != null) {
      return verifier;
    }
    byte[] seed = (state.cluster().hashSeed() + user).getBytes(UTF_8);
    byte[] salt = Arrays.copyOf(ScramFunctions.hash(SCRAM_SHA_256, seed), Verifier.SALT_BYTES);
    return new Verifier(Verifier.ITERATIONS, salt, new byte[32], new byte[32]);
  }

  static @Nullable String storedVerifier(Catalog catalog, String user) {
    StoredRole role = catalog.roles().get(user);
    return role == null ? null : role.verifier();
  }

  public static boolean hasVerifier(LedgerState state, String user, Verifier verifier) {
    return verifier(state, user).text().equals(verifier.text());
  }

  public static WinnowException wrongPassword(String user) {
    return new WinnowException(
        SqlState.BAD_PASSWORD, "password authentication failed for user \"" + user + "\"");
  }

  public static @Nullable Role find(Catalog catalog, String name) {
    StoredRole own = catalog.roles().get(name);
    return own == null ? null : withGroups(catalog, own);
  }

  static Role withGroups(Catalog catalog, StoredRole own) {
    Set<Long> groups = new LinkedHashSet<>();
    for (Deque<Long> open = new ArrayDeque<>(List.of(own.id())); !open.isEmpty(); ) {
      catalog.grants().groupsOf(open.pop()).stream().filter(groups::add).forEach(open::push);
    }
    return new Role(
        own, groups.stream().map(catalog.roles()::get).filter(Objects::nonNull).toList());
  }
}
