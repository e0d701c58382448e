/** The codec of all that is sent or stored, and the level that says what may be written. */
package winnow.base.wire;
