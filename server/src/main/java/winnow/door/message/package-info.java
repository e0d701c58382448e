/** Turns messages with named fields into rows: JSON, Avro, Protobuf, FIX and Debezium's events. */
package winnow.door.message;
