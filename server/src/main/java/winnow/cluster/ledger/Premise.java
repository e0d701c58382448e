package winnow.cluster.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Field;
import winnow.base.row.Table;
import winnow.base.row.WinnowException;
import winnow.base.wire.Envelope;
import winnow.cluster.ledger.catalog.Catalog;
import winnow.cluster.ledger.catalog.CatalogObject;
import winnow.cluster.ledger.catalog.Conflicts;
import winnow.cluster.ledger.catalog.Grant;
import winnow.cluster.ledger.catalog.ObjectSet;
import winnow.cluster.ledger.catalog.OldField;
import winnow.cluster.ledger.catalog.OldTableMarks;
import winnow.cluster.ledger.catalog.OldView;
import winnow.cluster.ledger.catalog.Relations;
import winnow.cluster.ledger.catalog.Revision;
import winnow.cluster.ledger.catalog.Right;
import winnow.cluster.ledger.catalog.StoredRole;
import winnow.cluster.ledger.catalog.View;

/**
 * Something that was read in the catalog, and must still be so when a change that follows from it
 * is made.
 */
public sealed interface Premise {
  /** Logged digests are of these very bytes. */
  Envelope<OldField> FIELD_BYTES = new Envelope<>("field", 1, OldField.class);

  boolean holds(Catalog catalog);

  /** What it is about, for an error message. */
  String subject();

  /** Throws {@link Conflicts#CONFLICT} unless all hold. */
  static void require(Collection<Premise> premises, Catalog catalog) {
    for (Premise premise : premises) {
      if (!premise.holds(catalog)) {
        throw new WinnowException(
            Conflicts.CONFLICT,
            "another connection changed " + premise.subject() + " meanwhile",
            "Try again.");
      }
    }
  }

  /** What a name stands for, which may be nothing. See {@link SameTable#orDropped}. */
  static Premise relation(Catalog catalog, String name, boolean orDropped) {
    Table table = catalog.tables().get(name);
    if (table != null) {
      return table(table, orDropped);
    }
    return catalog.views().get(name) == null
        ? new Free(name)
        : object(catalog, Kind.VIEW, name, orDropped);
  }

  /**
   * That a name keeps standing for the same revision of the same object, or for none.
   *
   * @param orDropped whether it also holds once both the object and its name are gone
   */
  static Premise object(Catalog catalog, Kind kind, String name, boolean orDropped) {
    CatalogObject found = kind.in(catalog).get(name);
    return found == null
        ? new NoObject(kind, name)
        : new SameObject(kind, name, found.id(), found.revision().version(), orDropped);
  }

  /** As {@link #object} for a role, but its password and settings may change. */
  static Premise rights(Catalog catalog, String name, boolean orDropped) {
    StoredRole role = catalog.roles().get(name);
    return role == null
        ? new NoObject(Kind.ROLE, name)
        : new SameRights(name, role.id(), role.rights(), orDropped);
  }

  static Premise subscriptions(Catalog catalog) {
    return new NoOtherSubscription(List.copyOf(catalog.subscriptions().byId().keySet()));
  }

  static Premise readers(Catalog catalog, Table table) {
    List<Long> views = Relations.readers(catalog, table.id()).stream().map(View::id).toList();
    return new NoOtherReader(table.name(), table.id(), views);
  }

  static Premise table(Table table, boolean orDropped) {
    List<Field> fields = table.fields();
    return new SameTable(table.name(), table.id(), fields.size(), digest(fields), orDropped);
  }

  /** That a property has one of these values, among which null stands for none. */
  static Premise property(String subject, String name, @Nullable String... values) {
    return new Property(subject, name, Arrays.stream(values).map(Premise::digest).toList());
  }

  enum Kind {
    VIEW,
    ROLE,
    SUBSCRIPTION;

    ObjectSet<?> in(Catalog catalog) {
      return switch (this) {
        case VIEW -> catalog.views();
        case ROLE -> catalog.roles();
        case SUBSCRIPTION -> catalog.subscriptions();
      };
    }
  }

  record NoObject(Kind kind, String name) implements Premise {
    @Override
    public boolean holds(Catalog catalog) {
      return kind == Kind.VIEW ? new Free(name).holds(catalog) : kind.in(catalog).get(name) == null;
    }

    @Override
    public String subject() {
      return kind.name().toLowerCase(Locale.ROOT) + " \"" + name + "\"";
    }
  }

  record SameObject(Kind kind, String name, long id, long version, boolean orDropped)
      implements Premise {
    @Override
    public boolean holds(Catalog catalog) {
      CatalogObject found = kind.in(catalog).get(id);
      return found == null
          ? orDropped && new NoObject(kind, name).holds(catalog)
          : found.revision().version() == version;
    }

    @Override
    public String subject() {
      return new NoObject(kind, name).subject();
    }
  }

  record SameRights(String name, long id, Set<Right> rights, boolean orDropped) implements Premise {
    @Override
    public boolean holds(Catalog catalog) {
      StoredRole role = catalog.roles().get(name);
      return role == null ? orDropped : role.id() == id && role.rights().equals(rights);
    }

    @Override
    public String subject() {
      return "role \"" + name + "\"";
    }
  }

  record SameGroups(String name, long role, List<Long> groups) implements Premise {
    @Override
    public boolean holds(Catalog catalog) {
      return catalog.grants().groupsOf(role).equals(groups);
    }

    @Override
    public String subject() {
      return "the groups of role \"" + name + "\"";
    }
  }

  record SameGrant(String subject, Grant grant, long version) implements Premise {
    @Override
    public boolean holds(Catalog catalog) {
      Revision found = catalog.grants().revision(grant);
      return found != null && found.version() == version;
    }
  }

  record NoOtherSubscription(List<Long> ids) implements Premise {
    @Override
    public boolean holds(Catalog catalog) {
      return Set.copyOf(ids).containsAll(catalog.subscriptions().byId().keySet());
    }

    @Override
    public String subject() {
      return "the subscriptions";
    }
  }

  /** No view reads the table, except perhaps these. */
  record NoOtherReader(String name, long table, List<Long> views) implements Premise {
    @Override
    public boolean holds(Catalog catalog) {
      return Relations.readers(catalog, table).stream().allMatch(one -> views.contains(one.id()));
    }

    @Override
    public String subject() {
      return "the views of table \"" + name + "\"";
    }
  }

  /**
   * A table keeps its name and its first columns. Later ones may be added.
   *
   * @param orDropped whether it also holds once both the table and its name are gone
   */
  record SameTable(String name, long id, int columns, String digest, boolean orDropped)
      implements Premise {
    @Override
    public boolean holds(Catalog catalog) {
      Table table = catalog.table(id);
      return table == null
          ? orDropped && new Free(name).holds(catalog)
          : table.name().equals(name)
              && table.fields().size() >= columns
              && Premise.digest(table.fields().subList(0, columns)).equals(digest);
    }

    @Override
    public String subject() {
      return "table \"" + name + "\"";
    }
  }

  /** Only 0.5.0 wrote it. */
  record SameView(String name, String digest, long since, boolean orDropped) implements Premise {
    @Override
    public boolean holds(Catalog catalog) {
      String view = OldView.text(catalog, name);
      return view == null
          ? orDropped && new Free(name).holds(catalog)
          : Premise.digest(view).equals(digest)
              && OldTableMarks.firstWatermark(catalog, name) == since;
    }

    @Override
    public String subject() {
      return "view \"" + name + "\"";
    }
  }

  /** No table or view has the name. */
  record Free(String name) implements Premise {
    @Override
    public boolean holds(Catalog catalog) {
      return Relations.fields(catalog, name) == null;
    }

    @Override
    public String subject() {
      return "relation \"" + name + "\"";
    }
  }

  record Property(String subject, String name, List<String> digests) implements Premise {
    @Override
    public boolean holds(Catalog catalog) {
      return digests.contains(digest(catalog.properties().get(name)));
    }
  }

  /** Only 0.5.0 wrote it. */
  record Properties(String subject, String prefix, String digest) implements Premise {
    @Override
    public boolean holds(Catalog catalog) {
      return Premise.digest(catalog.properties(prefix)).equals(digest);
    }
  }

  private static String digest(@Nullable String value) {
    return value == null ? "" : finish(put(Hashing.sha256().newHasher(), value));
  }

  private static String digest(Map<String, String> properties) {
    Hasher hasher = Hashing.sha256().newHasher();
    properties.forEach((name, value) -> put(put(hasher, name), value));
    return finish(hasher);
  }

  private static String digest(List<Field> fields) {
    Hasher hasher = Hashing.sha256().newHasher();
    fields.forEach(field -> hasher.putBytes(FIELD_BYTES.content(OldField.of(field))));
    return finish(hasher);
  }

  private static Hasher put(Hasher hasher, String text) {
    return hasher.putInt(text.length()).putString(text, UTF_8);
  }

  private static String finish(Hasher hasher) {
    return Base64.getEncoder().encodeToString(hasher.hash().asBytes());
  }
}
