/** The copies of the key ranges: they receive each round's keys, judge them and answer look-ups. */
package winnow.verdict.shard;
