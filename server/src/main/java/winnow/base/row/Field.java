package winnow.base.row;

/** A named column of a table or a result. */
public record Field(String name, Type type, boolean notNull) {}
