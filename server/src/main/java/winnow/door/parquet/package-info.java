/** Encodes batches of rows as Parquet, for exports and sinks. */
package winnow.door.parquet;
