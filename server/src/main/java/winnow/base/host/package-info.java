/**
 * The machine as the rest sees it: clock, loops, disk, memory and settings. The simulator brings
 * its own.
 */
package winnow.base.host;
