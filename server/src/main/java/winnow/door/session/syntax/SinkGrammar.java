package winnow.door.session.syntax;

import java.util.Map;
import java.util.Set;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.query.sql.syntax.Tokens;

/** CREATE, ALTER and DROP SINK, after their first two words. */
record SinkGrammar(Tokens in) {
  Statement.SinkChange parse(String verb) {
    if (verb.equals("create")) {
      return create();
    }
    if (verb.equals("drop")) {
      boolean ifExists = in.accept("if", "exists");
      return new Statement.DropSink(in.identifier(), ifExists);
    }
    String name = in.identifier();
    if (in.sees("set") || in.sees("reset") || in.sees("rename")) {
      throw Tokens.unsupported(
          "ALTER SINK other than ENABLE and DISABLE",
          "Drop it and create it again under its name. It then goes on where it was.");
    }
    boolean enable = in.accept("enable");
    in.require(enable || in.accept("disable"));
    return new Statement.EnableSink(name, enable);
  }

  private Statement.SinkChange create() {
    boolean ifNotExists = in.accept("if", "not", "exists");
    String name = in.identifier();
    in.expect("from");
    String table = in.relation();
    in.expect("into");
    if (in.accept("iceberg")) {
      return new Statement.CreateSink(name, ifNotExists, table, in.string(), null, options());
    }
    in.expect("kafka");
    in.expect("connection");
    String brokers = in.string();
    in.expect("topic");
    return new Statement.CreateSink(name, ifNotExists, table, brokers, in.string(), options());
  }

  /** The usual error would quote what may be a password. */
  private Map<String, String> options() {
    try {
      Map<String, String> options =
          in.accept("with")
              ? DefinitionGrammar.options(in, Set.of("tls", "enabled")::contains)
              : Map.of();
      in.require(in.atEnd());
      return options;
    } catch (WinnowException _) {
      throw new WinnowException(
          SqlState.SYNTAX_ERROR,
          "syntax error in the options of CREATE SINK",
          "Write WITH (name 'value', ...), with each option once.");
    }
  }
}
