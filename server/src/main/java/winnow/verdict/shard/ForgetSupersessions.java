package winnow.verdict.shard;

import winnow.base.host.Message;

/** Tells holders that a copy of a key shard was outvoted, so what they took from it is in doubt. */
public record ForgetSupersessions() implements Message {}
