/** Turns closed logs into segments, which every holder builds alike. */
package winnow.rows.freeze;
