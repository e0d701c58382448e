/** Subscriptions, which load tables from Kafka's topics. */
package winnow.door.kafka;
