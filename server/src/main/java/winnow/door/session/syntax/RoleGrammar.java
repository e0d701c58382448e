package winnow.door.session.syntax;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.door.session.syntax.Statement.Definition;
import winnow.query.sql.syntax.Tokens;

/** The statements that define roles and their rights. */
record RoleGrammar(Tokens in) {
  private static final Set<String> PRIVILEGES = Set.of("SELECT", "INSERT");

  /** After CREATE, ALTER or DROP ROLE. */
  Definition role(String verb) {
    if (verb.equals("drop")) {
      boolean ifExists = in.accept("if", "exists");
      return new Statement.DropRoles(in.identifiers(), ifExists);
    }
    String name = in.identifier();
    in.accept("with");
    return verb.equals("create") ? create(name) : alter(name);
  }

  private Definition create(String name) {
    List<String> rights = new ArrayList<>();
    return new Statement.CreateRole(options(name, () -> acceptsRights(rights)), rights);
  }

  private boolean acceptsRights(List<String> rights) {
    if (in.accept("in", "role")) {
      return rights.addAll(in.identifiers());
    }
    return in.accept("superuser")
        ? rights.add("admin")
        : in.acceptAny("inherit", "nosuperuser", "nocreatedb", "nocreaterole");
  }

  private Statement.RoleOptions options(String name, BooleanSupplier acceptsOther) {
    Statement.SetPassword password = null;
    Integer limit = null;
    Boolean login = null;
    String validUntil = null;
    while (!in.atEnd()) {
      if (in.accept("connection", "limit")) {
        limit = connectionLimit();
      } else if (in.sees("login") || in.sees("nologin")) {
        login = in.take().is("login");
      } else if (in.accept("valid", "until")) {
        validUntil = in.string();
      } else if (!acceptsOther.getAsBoolean()) {
        password = new Statement.SetPassword(name, password());
      }
    }
    return new Statement.RoleOptions(name, password, limit, login, validUntil);
  }

  private int connectionLimit() {
    String number = (in.accept("-") ? "-" : "") + in.take().text();
    if (!number.matches("-1|[0-9]{1,9}")) {
      throw new WinnowException(
          SqlState.INVALID_PARAMETER,
          "invalid connection limit: " + number,
          "Give a count, or -1 for no limit.");
    }
    return Integer.parseInt(number);
  }

  private Definition alter(String name) {
    Statement.Assign setting =
        in.accept("set")
            ? SessionGrammar.assignment(in, false)
            : in.accept("reset") ? SessionGrammar.reset(in) : null;
    if (setting != null) {
      return new Statement.SetForRole(name, setting.name(), setting.value());
    }
    in.require(!in.atEnd());
    Statement.RoleOptions options = options(name, () -> false);
    Statement.SetPassword password = options.password();
    return password != null
            && options.equals(new Statement.RoleOptions(name, password, null, null, null))
        ? password
        : options;
  }

  private @Nullable String password() {
    in.accept("encrypted");
    if (!in.accept("password")) {
      throw in.unsupportedHere(
          "the role option ",
          "A role has a PASSWORD, VALID UNTIL, LOGIN or NOLOGIN, a CONNECTION LIMIT, and rights from GRANT.");
    }
    return in.accept("null") ? null : in.string();
  }

  Definition grant(boolean granted) {
    in.refuse("the grant option", "grant", "option");
    boolean all = in.accept("all", "privileges") || in.accept("all");
    List<String> named = all ? List.of() : in.identifiers();
    if (in.sees("(")) {
      throw Tokens.unsupported("a privilege on some columns", "Grant it on a view of them.");
    }
    if (!in.accept("on")) {
      in.require(!all);
      return new Statement.Grant(named, grantees(granted), granted);
    }
    List<String> privileges = named.stream().map(name -> name.toUpperCase(Locale.ROOT)).toList();
    if (granted && acceptsWhatAllHave(privileges)) {
      return new Statement.GrantOn(List.of(), List.of(), grantees(true), true);
    }
    for (String privilege : privileges) {
      if (!PRIVILEGES.contains(privilege)) {
        throw Tokens.unsupported(
            (granted ? "granting " : "revoking ") + privilege,
            "The privileges are SELECT and INSERT.");
      }
    }
    return new Statement.GrantOn(privileges, relations(), grantees(granted), granted);
  }

  /** Scripts for PostgreSQL begin with these. */
  private boolean acceptsWhatAllHave(List<String> privileges) {
    return (privileges.equals(List.of("USAGE")) && in.accept("schema", "public"))
        || (privileges.equals(List.of("CONNECT")) && in.accept("database", "winnow"));
  }

  private @Nullable List<String> relations() {
    if (in.accept("all", "tables", "in", "schema", "public")) {
      return null;
    }
    if (!in.accept("table")
        && in.peek(1).isName()
        && !in.peek(1).is("to")
        && !in.peek(1).is("from")) {
      throw in.unsupportedHere("a privilege ON ", "Privileges are on tables and views.");
    }
    if ((in.sees("raw") || in.sees("excluded") || in.sees("latest")) && in.peek(1).is(".")) {
      throw Tokens.unsupported(
          "a privilege on raw, excluded or latest rows alone",
          "SELECT on a table includes them. Otherwise, grant it on a view of them.");
    }
    return in.shortList(in::relation);
  }

  private List<String> grantees(boolean granted) {
    in.expect(granted ? "to" : "from");
    List<String> roles = in.identifiers();
    if (in.accept("with")) {
      throw Tokens.unsupported(
          "WITH GRANT OPTION or WITH ADMIN OPTION", "Only admins grant rights.");
    }
    in.require(granted || in.acceptAny("cascade", "restrict") || in.atEnd());
    return roles;
  }
}
