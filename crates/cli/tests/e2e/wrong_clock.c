// Preloaded into a process, this adds to its wall clock the seconds in the file $CLOCK_ERROR_FILE:
// one 64-bit number, which may change at any time. Monotonic clocks are left alone.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

static int (*real_clock_gettime)(clockid_t, struct timespec *);
static const volatile int64_t *error_s;

__attribute__((constructor)) static void load(void) {
    real_clock_gettime = dlsym(RTLD_NEXT, "clock_gettime");
    int file = open(getenv("CLOCK_ERROR_FILE"), O_RDONLY);
    error_s = mmap(NULL, sizeof *error_s, PROT_READ, MAP_SHARED, file, 0);
    if (error_s == MAP_FAILED) abort();
    close(file);
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = real_clock_gettime(clock, time);
    if (result == 0 && clock == CLOCK_REALTIME) time->tv_sec += *error_s;
    return result;
}
