/** Object storage that speaks S3, behind an interface that the simulator can stand in for. */
package winnow.base.bucket;
