/* A page that is absent has never been written to. Nor has one that is still write-protected: from Linux 6.7 on, the
   kernel lifts that protection by itself at the first write, and lists where it has. */

#include "pages.h"
#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#define PRESENT_OR_SWAPPED (3ull << 62)

/* Older systems' headers lack these. */
#define USER_MODE_ONLY 1
#define WP_UNPOPULATED_AND_ASYNC (1 << 13 | 1 << 15)
#define IS_WRITTEN (1 << 1)
#define CHECK_WP_ASYNC (1 << 1)
typedef struct {
    uint64_t start, nbytes, mode;
} Protection;
typedef struct {
    uint64_t size, flags, start, end, walk_end, regions, most_regions, most_pages, inverted, all_of, any_of, reported;
} Scan;
#define WRITE_PROTECT _IOWR(0xAA, 6, Protection)
#define SCAN _IOWR('f', 16, Scan)

static int watcher = -1;
static pid_t watching_process;

int begin_watching(void) {
    struct uffdio_api api = {.api = UFFD_API, .features = WP_UNPOPULATED_AND_ASYNC};
    watcher = syscall(SYS_userfaultfd, O_CLOEXEC | USER_MODE_ONLY);
    if (watcher >= 0 && ioctl(watcher, UFFDIO_API, &api)) {
        close(watcher);
        watcher = -1;
    }
    watching_process = getpid();
    return watcher;
}

/* In a fork, the descriptor would act on the parent's memory. */
bool can_watch(void) { return watcher >= 0 && getpid() == watching_process; }

bool watch(char *start, size_t nbytes, bool is_first_time) {
    struct uffdio_register whole = {.range = {(uintptr_t)start, nbytes}, .mode = UFFDIO_REGISTER_MODE_WP};
    Protection protection = {(uintptr_t)start, nbytes, 1};
    return can_watch() && !(is_first_time && ioctl(watcher, UFFDIO_REGISTER, &whole)) &&
           !ioctl(watcher, WRITE_PROTECT, &protection);
}

void begin_walk(Walk *walk, const char *stop, bool is_private, bool is_watched) {
    walk->pagemap = is_private ? open("/proc/self/pagemap", O_RDONLY | O_CLOEXEC) : -1;
    walk->is_watched = is_watched;
    walk->stop = (uintptr_t)stop;
    walk->read_to = walk->count = walk->next = 0;
}

void end_walk(Walk *walk) {
    if (walk->pagemap >= 0)
        close(walk->pagemap);
    walk->pagemap = -1;
}

static uintptr_t skip_unwritten(Walk *walk, uintptr_t at, uintptr_t page) {
    if (at >= walk->read_to) {
        Scan scan = {sizeof scan, CHECK_WP_ASYNC, at - at % page, walk->stop, .regions = (uintptr_t)walk->written,
                     .most_regions = ENTRIES_A_READ, .all_of = IS_WRITTEN, .reported = IS_WRITTEN};
        walk->next = 0;
        if ((walk->count = ioctl(walk->pagemap, SCAN, &scan)) < 0) {
            end_walk(walk);
            return at;
        }
        walk->read_to = scan.walk_end;
    }
    while (walk->next < walk->count && walk->written[walk->next].stop <= at)
        walk->next++;
    uintptr_t found = walk->next < walk->count ? walk->written[walk->next].start : walk->read_to;
    return found > at ? found : at;
}

static uintptr_t skip_absent(Walk *walk, uintptr_t at, uintptr_t page) {
    if (at >= walk->read_to) {
        ssize_t nbytes = pread(walk->pagemap, walk->entries, sizeof walk->entries, at / page * sizeof(uint64_t));
        walk->read_from = at - at % page;
        walk->read_to = walk->read_from + (nbytes > 0 ? nbytes / sizeof(uint64_t) * page : 0);
    }
    while (at < walk->read_to && !(walk->entries[(at - walk->read_from) / page] & PRESENT_OR_SWAPPED))
        at += page - at % page;
    return at;
}

char *skip_zeros(Walk *walk, char *from) {
    uintptr_t at = (uintptr_t)from, page = getpagesize();
    for (uintptr_t before = 0; at != before && at < walk->stop && walk->pagemap >= 0;) {
        before = at;
        at = walk->is_watched ? skip_unwritten(walk, at, page) : skip_absent(walk, at, page);
    }
    return (char *)(at < walk->stop ? at : walk->stop);
}
