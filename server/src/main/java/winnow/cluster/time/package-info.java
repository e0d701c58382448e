/** The time of day as the cluster agrees on it, and the time at which each row was numbered. */
package winnow.cluster.time;
