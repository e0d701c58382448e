/**
 * Continuous backup to a bucket. Holders upload segments and the tails of logs, and the leader adds
 * a checkpoint that lists them to a numbered chain. Nothing else in a node waits for any of it, and
 * nothing here deletes an object.
 */
package winnow.door.bucket;
