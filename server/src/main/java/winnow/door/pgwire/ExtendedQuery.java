package winnow.door.pgwire;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.base.host.MemoryPool;
import winnow.base.row.Field;
import winnow.base.row.SqlState;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.door.copy.ClientMemory;
import winnow.door.session.Argument;
import winnow.door.session.Portal;
import winnow.door.session.Prepared;
import winnow.door.session.PreparedStatements;
import winnow.door.session.Result;
import winnow.door.session.Session;
import winnow.door.session.backend.Backend;
import winnow.door.session.syntax.Script;
import winnow.door.session.syntax.Statement;
import winnow.query.sql.syntax.Sql;

/** The messages of the extended query protocol, up to Sync. */
final class ExtendedQuery {
  private static final int MAX_NAME_BYTES = 256;
  private static final int BYTES_PER_PARAMETER = 64;
  private static final int STATEMENT_BYTES = 512;

  /** The text is kept as bytes, as a string and as what is shown. */
  private static final int BYTES_PER_CHARACTER = 3;

  private static final int FREE_STATEMENTS = 4;
  private static final int FREE_STATEMENT_BYTES = 2 << 10;
  private static final boolean[] TEXT = {};

  private final Session session;
  private final Backend backend;
  private final Inbox in;
  private final Outbox out;
  private final Answers answers;
  private boolean unnamedIsLargeInsert;

  ExtendedQuery(Session session, Backend backend, Inbox in, Outbox out, Answers answers) {
    this.backend = backend;
    this.session = session;
    this.in = in;
    this.out = out;
    this.answers = answers;
  }

  void handle(int type, Body body) {
    switch (type) {
      case 'P' -> parse(body);
      case 'B' -> bind(body);
      case 'D' -> describe(body);
      case 'E' -> execute(body);
      default -> close(body);
    }
  }

  private void parse(Body body) {
    String name = name(body);
    Sql sql = body.text();
    int[] given = new int[body.count()];
    List<@Nullable Type> declared = new ArrayList<>(given.length);
    for (int i = 0; i < given.length; i++) {
      given[i] = body.int32();
      declared.add(Oids.declared(given[i]));
    }
    body.finish();
    if (name.isEmpty()) {
      session.preparedStatements().remove(name);
    }
    byte[] shown = Backend.shown(sql);
    backend.begin(shown);
    Statement statement = Script.single(sql);
    boolean feeds = statement instanceof Statement.Insert;
    if (!feeds) {
      in.moveBodyToQueries();
    }
    Prepared prepared = session.prepare(statement, declared);
    List<Type> types = prepared.parameters();
    int[] oids = Arrays.copyOf(given, Math.max(given.length, types.size()));
    for (int i = 0; i < oids.length; i++) {
      if (Oids.declared(oids[i]) == null) {
        Type type = i < types.size() ? types.get(i) : Type.TEXT;
        oids[i] = prepared.arrayOids().getOrDefault(i, type.kind().oid());
      }
    }
    List<Field> fields = prepared.fields();
    long keptBytes =
        STATEMENT_BYTES
            + (long) BYTES_PER_CHARACTER * sql.length()
            + (long) BYTES_PER_PARAMETER * oids.length
            + (long) Long.BYTES * (fields == null ? 0 : fields.size());
    session
        .preparedStatements()
        .add(
            name,
            new PreparedStatements.Entry(prepared, oids, shown, keep(name, keptBytes, feeds)));
    if (name.isEmpty()) {
      unnamedIsLargeInsert =
          sql.length() > Inbox.SMALL_BYTES
              && oids.length == 0
              && prepared.statement() instanceof Statement.Insert;
    }
    out.signal('1');
  }

  /** Memory for a statement. The first few of each connection are never refused. */
  private MemoryPool.Claim keep(String name, long bytes, boolean feeds) {
    int others = session.preparedStatements().size();
    boolean free = name.isEmpty() || (others < FREE_STATEMENTS && bytes <= FREE_STATEMENT_BYTES);
    return in.keepBody(free ? 0 : bytes, feeds);
  }

  private void bind(Body body) {
    int bodyBytes = body.remaining();
    String name = name(body);
    String statementName = name(body);
    PreparedStatements.Entry statement = session.preparedStatements().get(statementName);
    backend.begin(statement.shown());
    boolean feeds = statement.prepared().statement() instanceof Statement.Insert;
    if (!feeds) {
      in.moveBodyToQueries();
    }
    List<Argument> arguments = arguments(body, statement.oids());
    boolean[] formats = body.formats();
    body.finish();
    Portal portal = session.bind(statement.prepared(), arguments, formats);
    List<Field> fields = portal.fields();
    if (fields != null && formats.length > 1 && formats.length != fields.size()) {
      throw Body.violation(
          "bind message has %d result formats but query has %d columns"
              .formatted(formats.length, fields.size()));
    }
    if (statementName.isEmpty() && unnamedIsLargeInsert) {
      // Drivers send such rows once. Its memory goes with the portal, not with the next Parse.
      unnamedIsLargeInsert = false;
      session.portals().add(name, portal, session.preparedStatements().take("").memory());
    } else {
      session
          .portals()
          .add(
              name,
              portal,
              in.keepBody(name.isEmpty() ? 0 : ClientMemory.CURSOR_BYTES + bodyBytes, feeds));
    }
    out.signal('2');
  }

  private static List<Argument> arguments(Body body, int[] oids) {
    boolean[] formats = body.formats();
    int count = body.count();
    if (count != oids.length || (formats.length > 1 && formats.length != count)) {
      throw Body.violation(
          "bind message supplies %d parameters in %d formats, but the statement requires %d"
              .formatted(count, formats.length, oids.length));
    }
    List<Argument> arguments = new ArrayList<>(count);
    for (int i = 0; i < count; i++) {
      Argument argument = body.argument(Body.isBinary(formats, i));
      arguments.add(argument.binary() ? Oids.readable(oids[i], argument) : argument);
    }
    return arguments;
  }

  private void describe(Body body) {
    boolean statement = isStatement(body);
    String name = name(body);
    body.finish();
    if (statement) {
      PreparedStatements.Entry entry = session.preparedStatements().get(name);
      List<Field> fields = session.fields(entry.prepared());
      out.parameterDescription(entry.oids());
      out.rowDescription(fields, TEXT);
    } else {
      Portal portal = session.portals().get(name);
      out.rowDescription(portal.fields(), portal.formats());
    }
  }

  private void execute(Body body) {
    String name = name(body);
    int maxRows = body.int32();
    body.finish();
    Portal portal = session.portal(name);
    if (portal.started() && !(portal.result() instanceof Result.Rows)) {
      throw new WinnowException(SqlState.WRONG_STATE, "portal \"" + name + "\" cannot be run");
    }
    if (portal.fields() != null) {
      out.releaseAll();
    }
    String tag = answers.carry(portal, maxRows > 0 ? maxRows : Long.MAX_VALUE);
    if (tag == null) {
      out.signal('s');
      return;
    }
    if (name.isEmpty() && portal.fields() == null) {
      session.portals().close(name);
    }
    out.complete(tag);
  }

  private void close(Body body) {
    if (isStatement(body)) {
      session.preparedStatements().remove(name(body));
    } else {
      session.portals().close(name(body));
    }
    body.finish();
    out.signal('3');
  }

  private static boolean isStatement(Body body) {
    int kind = body.int8();
    if (kind != 'S' && kind != 'P') {
      throw Body.violation("invalid message subtype " + kind);
    }
    return kind == 'S';
  }

  private static String name(Body body) {
    String name = body.string();
    if (name.length() > MAX_NAME_BYTES) {
      throw new WinnowException(SqlState.NAME_TOO_LONG, "statement or portal name is too long");
    }
    return name;
  }
}
