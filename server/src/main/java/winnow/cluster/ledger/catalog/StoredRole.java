package winnow.cluster.ledger.catalog;

import com.google.common.collect.Sets;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/**
 * A role. The groups that it is in are among the {@link GrantSet}.
 *
 * @param rights its own, without those of its groups
 * @param verifier what is kept of its password; null if it cannot log in with one
 * @param settings what its sessions start with, by lower-case name
 * @param connectionLimit on each node, or {@link #UNLIMITED}
 * @param barred whether it may not log in at all
 * @param validUntilMicros the time at which its password expires, if it does
 */
public record StoredRole(
    long id,
    String name,
    Revision revision,
    Set<Right> rights,
    @Nullable String verifier,
    TreePMap<String, String> settings,
    int connectionLimit,
    boolean barred,
    @Nullable Long validUntilMicros)
    implements CatalogObject {
  public static final int UNLIMITED = -1;

  /** From it on, a role can be barred, and its password can expire. */
  public static final int LOGINS_LEVEL = 4;

  public StoredRole {
    rights = Sets.immutableEnumSet(rights);
  }

  /** One that has nothing yet. */
  public static StoredRole blank(long id, String name) {
    return new StoredRole(
        id, name, Revision.NONE, Set.of(), null, TreePMap.empty(), UNLIMITED, false, null);
  }

  public StoredRole as(long newId, Revision changed) {
    return new StoredRole(
        newId,
        name,
        changed,
        rights,
        verifier,
        settings,
        connectionLimit,
        barred,
        validUntilMicros);
  }

  public StoredRole withRights(Set<Right> changed) {
    return new StoredRole(
        id, name, revision, changed, verifier, settings, connectionLimit, barred, validUntilMicros);
  }

  public StoredRole withVerifier(@Nullable String changed) {
    return new StoredRole(
        id, name, revision, rights, changed, settings, connectionLimit, barred, validUntilMicros);
  }

  public StoredRole withSettings(TreePMap<String, String> changed) {
    return new StoredRole(
        id, name, revision, rights, verifier, changed, connectionLimit, barred, validUntilMicros);
  }

  public StoredRole withConnectionLimit(int changed) {
    return new StoredRole(
        id, name, revision, rights, verifier, settings, changed, barred, validUntilMicros);
  }

  public StoredRole withBarred(boolean changed) {
    return new StoredRole(
        id, name, revision, rights, verifier, settings, connectionLimit, changed, validUntilMicros);
  }

  public StoredRole withValidUntil(@Nullable Long micros) {
    return new StoredRole(
        id, name, revision, rights, verifier, settings, connectionLimit, barred, micros);
  }
}
