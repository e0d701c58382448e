/** The sink into an Iceberg table in a bucket. */
package winnow.door.lake;
