/** Reads what the releases up to 0.5.0 wrote, whose fields had no numbers. */
package winnow.base.wire.old;
