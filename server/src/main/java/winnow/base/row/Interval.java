package winnow.base.row;

/** A span of time in PostgreSQL's three independent parts. */
public record Interval(int months, int days, long micros) {}
