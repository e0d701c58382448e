/** Wires the parts into one process, and shows their state. It holds no protocol logic. */
package winnow.node;
