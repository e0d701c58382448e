/** The codec's smallest pieces: numbers and byte strings in a buffer. */
package winnow.base.wire.bytes;
