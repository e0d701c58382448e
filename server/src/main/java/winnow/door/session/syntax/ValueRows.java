package winnow.door.session.syntax;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Kind;
import winnow.base.row.SqlState;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.query.sql.Types;
import winnow.query.sql.syntax.Lexer;
import winnow.query.sql.syntax.Sql;
import winnow.query.sql.syntax.Token.Sort;
import winnow.query.sql.syntax.Tokens;
import winnow.query.sql.syntax.TypeParser;

/** Parses the rows after VALUES one at a time, so that a huge INSERT needs no syntax tree. */
public final class ValueRows {
  private static final Cell NULL = new Cell.Null();
  private static final Cell DEFAULT = new Cell.Default();
  private static final int MAX_PARENTHESES = 2;

  private final Tokens in;
  private final Lexer lexer;
  private final int maxWidth;
  private final @Nullable Spelling[] spellings;
  private int width = -1;
  private int column;

  private record Spelling(Sql text, Type type) {}

  public ValueRows(Sql rows, int maxWidth) {
    this(new Tokens(rows), maxWidth);
  }

  private ValueRows(Tokens in, int maxWidth) {
    this.in = in;
    lexer = in.lexer();
    this.maxWidth = maxWidth;
    spellings = new Spelling[maxWidth];
  }

  /** For what follows some rows of the full width. */
  public static ValueRows after(Sql rest, int width) {
    ValueRows rows = new ValueRows(rest, width);
    rows.width = width;
    return rows;
  }

  /** Takes one constant or NULL. Gives null if something else comes. */
  static @Nullable Cell constant(Tokens in) {
    Cell cell = new ValueRows(in, 1).simple(0);
    return cell instanceof Cell.Parameter ? null : cell;
  }

  /** The next row, or null after the last. All rows are equally long. */
  public @Nullable List<Cell> next() {
    if (width >= 0) {
      if (in.atEnd()) {
        return null;
      }
      in.expect(',');
    }
    in.expect('(');
    List<Cell> row = new ArrayList<>(maxWidth);
    do {
      if (row.size() == maxWidth) {
        throw new WinnowException(
            SqlState.SYNTAX_ERROR, "INSERT has more expressions than target columns");
      }
      column = row.size();
      row.add(cell());
    } while (in.accept(','));
    in.expect(')');
    if (width >= 0 && row.size() != width) {
      throw new WinnowException(SqlState.SYNTAX_ERROR, "VALUES lists must all be the same length");
    }
    width = row.size();
    return row;
  }

  private Cell cell() {
    int start = lexer.start();
    Cell simple = in.accept("default") ? DEFAULT : simple(0);
    if (simple != null && atCellEnd()) {
      return simple;
    }
    lexer.moveTo(start);
    return expression();
  }

  private boolean atCellEnd() {
    return lexer.is(',') || lexer.is(')');
  }

  /** A constant or parameter, perhaps with one cast and in parentheses, as drivers write them. */
  private @Nullable Cell simple(int depth) {
    Cell cell;
    if (depth < MAX_PARENTHESES && in.accept('(')) {
      cell = simple(depth + 1);
      if (!in.accept(')')) {
        return null;
      }
    } else if (depth < MAX_PARENTHESES && in.accept("cast")) {
      cell = in.accept('(') ? simple(depth + 1) : null;
      cell = cell != null && in.accept("as") ? cast(cell, type(false)) : null;
      if (!in.accept(')')) {
        return null;
      }
    } else {
      cell = atom();
    }
    if (cell == null || !lexer.isCast()) {
      return cell;
    }
    lexer.advance();
    return cast(cell, type(false));
  }

  /** Takes a type that a column may have, or gives null. Each row mostly repeats the one before. */
  private @Nullable Type type(boolean beforeString) {
    int start = lexer.start();
    Spelling last = spellings[column];
    if (last != null && lexer.startsWith(last.text)) {
      lexer.moveTo(start + last.text.length());
      if (beforeString ? lexer.sort() == Sort.STRING : atCellEnd()) {
        return last.type;
      }
      lexer.moveTo(start);
    }
    try {
      Type type = Types.resolve(beforeString ? TypeParser.element(in, true) : TypeParser.type(in));
      if (type.kind() == Kind.CHAR || type.kind() == Kind.INTERVAL) {
        return null;
      }
      spellings[column] = new Spelling(lexer.since(start), type);
      return type;
    } catch (WinnowException leftToThePlanner) {
      return null;
    }
  }

  private static @Nullable Cell cast(Cell cell, @Nullable Type type) {
    // A cast to a length cuts text short, where reading it would refuse it.
    if (type == null || (type.kind().isText() && type.precision() != Type.ANY)) {
      return null;
    }
    return switch (cell) {
      case Cell.Null none -> none;
      case Cell.Literal literal when literal.type() == null ->
          new Cell.Literal(literal.text(), type);
      case Cell.Parameter parameter when parameter.cast() == null ->
          new Cell.Parameter(parameter.index(), type);
      default -> null;
    };
  }

  private @Nullable Cell atom() {
    int start = lexer.start();
    if (lexer.sort() == Sort.STRING) {
      Sql content = lexer.content();
      lexer.advance();
      return new Cell.Literal(content, null);
    }
    if (lexer.sort() == Sort.PARAMETER) {
      int number = lexer.parameter();
      lexer.advance();
      return new Cell.Parameter(number - 1, null);
    }
    if (lexer.sort() == Sort.NUMBER
        || (in.accept('-') && lexer.sort() == Sort.NUMBER && lexer.start() == start + 1)) {
      lexer.advance();
      return new Cell.Literal(lexer.since(start), Type.NUMERIC);
    }
    if (lexer.start() != start) {
      return null;
    }
    if (in.accept("null")) {
      return NULL;
    }
    if (in.accept("true") || in.accept("false")) {
      return new Cell.Literal(lexer.since(start), Type.BOOL);
    }
    Type type = lexer.sort() == Sort.WORD && !in.peek(1).is("(") ? type(true) : null;
    if (type == null || lexer.sort() != Sort.STRING) {
      return null;
    }
    Cell text = atom();
    return text == null ? null : cast(text, type);
  }

  private Cell expression() {
    in.require(!atCellEnd());
    StringBuilder query = new StringBuilder("SELECT (");
    List<Integer> parameters = new ArrayList<>();
    int start = lexer.start();
    int copied = start;
    for (int depth = 0; depth > 0 || !atCellEnd(); lexer.advance()) {
      in.require(!in.atEnd());
      depth += lexer.is('(') || lexer.is('[') ? 1 : lexer.is(')') || lexer.is(']') ? -1 : 0;
      if (lexer.sort() == Sort.PARAMETER) {
        Sql parameter = lexer.text();
        if (!parameters.contains(lexer.parameter() - 1)) {
          parameters.add(lexer.parameter() - 1);
        }
        query.append(Script.query(new Sql(parameter.bytes(), copied, parameter.from())));
        query.append('$').append(parameters.indexOf(lexer.parameter() - 1) + 1);
        copied = parameter.to();
      }
    }
    query.append(Script.query(lexer.since(copied))).append(')');
    return new Cell.Expression(query.toString(), parameters);
  }
}
