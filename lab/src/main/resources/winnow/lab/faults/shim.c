/*
 * Preloaded into the nodes of a promise check, so that faults need neither root nor any help from
 * the node. Shim.java builds it and describes the files that the two share.
 */
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

enum { MAX_NODES = 128, FIRST_PEER_PORT = 1000, END_PEER_PORT = 4000, BLOCK_BYTES = 4096 };

struct switches {
  volatile int64_t disk_delay_millis, disk_full, sync_fails, clock_shift_seconds, spills_hang;
  volatile int64_t free_space_hangs, keys_hang, read_delay_millis;
};

static struct switches all_off;
static struct switches *faults = &all_off;
static int node = -1, journal = -1, base_port, proxy_port;
static char folder[PATH_MAX];

/* Declares `real`, the C library's function of this name. */
#define REAL(name)                                                                                 \
  static __typeof__(name) *real;                                                                   \
  if (!real) real = (__typeof__(name) *)dlsym(RTLD_NEXT, #name)

/* A process is node i when its command line names the folder DIR/node-i. */
static int find_node(const char *dir) {
  static char line[1 << 17];
  char prefix[PATH_MAX];
  int prefix_length = snprintf(prefix, sizeof prefix, "%s/node-", dir);
  int file = open("/proc/self/cmdline", O_RDONLY);
  ssize_t length = read(file, line, sizeof line - 1);
  close(file);
  char *match = length > 0 ? memmem(line, length, prefix, prefix_length) : NULL;
  return match ? atoi(match + prefix_length) : -1;
}

__attribute__((constructor)) static void start(void) {
  const char *dir = getenv("SHIM_DIR"), *ports = getenv("SHIM_PORTS");
  if (!dir || !ports || sscanf(ports, "%d %d", &base_port, &proxy_port) != 2) return;
  int index = find_node(dir);
  if (index < 0) return;
  char path[PATH_MAX];
  snprintf(folder, sizeof folder, "%s/node-%d/", dir, index);
  snprintf(path, sizeof path, "%s/shim/switches", dir);
  int file = open(path, O_RDONLY);
  struct switches *all = mmap(NULL, MAX_NODES * sizeof *all, PROT_READ, MAP_SHARED, file, 0);
  close(file);
  snprintf(path, sizeof path, "%s/shim/durable-%d", dir, index);
  journal = open(path, O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600);
  if (index >= MAX_NODES || all == MAP_FAILED || journal < 0) abort();
  faults = all + index;
  node = index;
}

/* Whether the file's name in the node's folder begins so. */
static int is_under(int file, const char *prefix) {
  char link[32], path[PATH_MAX];
  snprintf(link, sizeof link, "/proc/self/fd/%d", file);
  ssize_t length = readlink(link, path, sizeof path);
  size_t outer = strlen(folder), inner = strlen(prefix);
  return node >= 0 && length > (ssize_t)(outer + inner) && !strncmp(path, folder, outer) &&
         !strncmp(path + outer, prefix, inner);
}

static int is_data(int file) { return is_under(file, ""); }

static int fail(int error) {
  errno = error;
  return -1;
}

/* With the switch at 1 every write fails. At 2, blocks that a file has already can be written. */
static int is_full(int file, off64_t position, size_t length) {
  struct stat status;
  if (!faults->disk_full || !is_data(file)) return 0;
  if (faults->disk_full == 1 || fstat(file, &status)) return 1;
  if (position < 0) position = lseek64(file, 0, fcntl(file, F_GETFL) & O_APPEND ? SEEK_END : SEEK_CUR);
  return position + (off64_t)length > (status.st_size + BLOCK_BYTES - 1) / BLOCK_BYTES * BLOCK_BYTES;
}

ssize_t write(int file, const void *bytes, size_t length) {
  REAL(write);
  return is_full(file, -1, length) ? fail(ENOSPC) : real(file, bytes, length);
}

ssize_t writev(int file, const struct iovec *parts, int count) {
  REAL(writev);
  size_t length = 0;
  for (int i = 0; i < count; i++) length += parts[i].iov_len;
  return is_full(file, -1, length) ? fail(ENOSPC) : real(file, parts, count);
}

ssize_t pwrite64(int file, const void *bytes, size_t length, off64_t position) {
  REAL(pwrite64);
  while (faults->spills_hang && (is_under(file, "spill/") || is_under(file, "spool/")))
    usleep(10000);
  while (faults->keys_hang && is_under(file, "keys/")) usleep(10000);
  return is_full(file, position, length) ? fail(ENOSPC) : real(file, bytes, length, position);
}

ssize_t pread64(int file, void *bytes, size_t length, off64_t position) {
  REAL(pread64);
  struct iovec first = {bytes, length > 0};
  if (faults->read_delay_millis && preadv2(file, &first, 1, position, RWF_NOWAIT) < 0)
    usleep(faults->read_delay_millis * 1000);
  return real(file, bytes, length, position);
}

int statvfs64(const char *path, struct statvfs64 *space) {
  REAL(statvfs64);
  while (faults->free_space_hangs) usleep(10000);
  int result = real(path, space);
  if (result == 0 && faults->disk_full) space->f_bavail = space->f_bfree = 0;
  return result;
}

static void note_durable(const struct stat *status, int64_t opened) {
  int64_t entry[] = {(int64_t)status->st_ino, status->st_size, opened};
  if (node >= 0 && S_ISREG(status->st_mode) && write(journal, entry, sizeof entry) < 0) abort();
}

int open64(const char *path, int flags, ...) {
  REAL(open64);
  va_list rest;
  va_start(rest, flags);
  int file = real(path, flags, va_arg(rest, int));
  va_end(rest);
  struct stat status;
  if (file >= 0 && (flags & O_ACCMODE) != O_RDONLY && !fstat(file, &status)) {
    note_durable(&status, 1);
    status.st_size = INT64_MAX;
    if (flags & O_DSYNC) note_durable(&status, 0);
  }
  return file;
}

static int sync_file(int (*real)(int), int file) {
  struct stat status;
  if (fstat(file, &status)) return -1;
  if (faults->sync_fails && is_data(file)) return fail(EIO);
  if (faults->disk_delay_millis) usleep(faults->disk_delay_millis * 1000);
  int result = real(file);
  if (result == 0) note_durable(&status, 0);
  return result;
}

int fsync(int file) {
  REAL(fsync);
  return sync_file(real, file);
}

int fdatasync(int file) {
  REAL(fdatasync);
  return sync_file(real, file);
}

int clock_gettime(clockid_t clock, struct timespec *now) {
  REAL(clock_gettime);
  int result = real(clock, now);
  if (result == 0 && clock == CLOCK_REALTIME) now->tv_sec += faults->clock_shift_seconds;
  return result;
}

/*
 * A connection to a peer goes to the switchboard instead, from 127.NODE+1.HIGH.LOW. That address
 * tells it who calls, and the port that was wanted.
 */
int connect(int socket, __CONST_SOCKADDR_ARG address, socklen_t length) {
  REAL(connect);
  int family = address.__sockaddr__->sa_family;
  if (node < 0 || (family != AF_INET && family != AF_INET6)) return real(socket, address, length);
  union {
    struct sockaddr any;
    struct sockaddr_in four;
    struct sockaddr_in6 six;
  } route;
  memcpy(&route, address.__sockaddr__, length < sizeof route ? length : sizeof route);
  in_port_t *port = family == AF_INET ? &route.four.sin_port : &route.six.sin6_port;
  uint32_t *host =
      family == AF_INET ? &route.four.sin_addr.s_addr : &route.six.sin6_addr.s6_addr32[3];
  int wanted = ntohs(*port);
  if (*host != htonl(INADDR_LOOPBACK) || wanted < base_port + FIRST_PEER_PORT ||
      wanted >= base_port + END_PEER_PORT)
    return real(socket, address, length);
  *port = 0;
  *host = htonl(127u << 24 | (node + 1) << 16 | wanted);
  if (bind(socket, &route.any, length)) return -1;
  *port = htons(proxy_port);
  *host = htonl(INADDR_LOOPBACK);
  return real(socket, &route.any, length);
}
