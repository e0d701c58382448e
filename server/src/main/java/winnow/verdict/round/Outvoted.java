package winnow.verdict.round;

import winnow.base.host.Message;

/** Tells a copy of a key shard that its siblings outvoted it, so it has to be rebuilt. */
public record Outvoted(long round, long hashFrom, long hashTo) implements Message {}
