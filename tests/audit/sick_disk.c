// Preloaded into a node, this makes its disk hang or fail on demand. It harms no byte.
// $SICK_DISK names a file of two words: the ailment, which the audit sets, and how many calls have met it.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/random.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

enum { WELL, HANGS, FAILS, READS_FAIL, FLAKY };
static volatile unsigned *state;

__attribute__((constructor)) static void begin(void) {
    int fd = open(getenv("SICK_DISK"), O_RDWR);
    state = mmap(0, 8, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
    close(fd);
}

static long fail(void) {
    state[1]++;
    errno = EIO;
    return -1;
}

static long sync_by(long call, int fd) {
    unsigned dice;
    if (state[0] == HANGS) state[1]++;
    while (state[0] == HANGS) usleep(50000);
    long done = syscall(call, fd);
    getrandom(&dice, sizeof dice, 0);
    return state[0] == FAILS || (state[0] == FLAKY && dice % 20 == 0) ? fail() : done;
}

int fsync(int fd) { return sync_by(SYS_fsync, fd); }
int fdatasync(int fd) { return sync_by(SYS_fdatasync, fd); }

ssize_t pread64(int fd, void *bytes, size_t count, off64_t at) {
    return state[0] == FAILS || state[0] == READS_FAIL ? fail() : syscall(SYS_pread64, fd, bytes, count, at);
}

ssize_t preadv2(int fd, const struct iovec *parts, int count, off_t at, int flags) {
    return state[0] == FAILS || state[0] == READS_FAIL ? fail() : syscall(SYS_preadv2, fd, parts, count, at, 0, flags);
}
