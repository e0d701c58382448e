/** The authenticated links between nodes, and the calls that they carry. */
package winnow.base.net;
