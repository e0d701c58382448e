/** Routes messages in a large cluster, so that a node has links to few others. */
package winnow.cluster.overlay;
