/* Which pages of private memory can be known to hold zeros without reading them. */

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#define ENTRIES_A_READ 512

/* A walk over some memory in rising order. It is *watched* if it was all zeros when `watch` was last called. */
typedef struct {
    int pagemap; /* negative if nothing is known */
    bool is_watched;
    uintptr_t stop, read_from, read_to;
    long count, next;
    union {
        uint64_t entries[ENTRIES_A_READ];
        struct {
            uint64_t start, stop, categories;
        } written[ENTRIES_A_READ];
    };
} Walk;

void begin_walk(Walk *walk, const char *stop, bool is_private, bool is_watched);
/* `at` itself, or a later address before which all is known to be zero. */
char *skip_zeros(Walk *walk, char *at);
void end_walk(Walk *walk);

/* The descriptor that watching needs, or -1 where the system has no such thing. */
int begin_watching(void);
bool can_watch(void);
bool watch(char *start, size_t nbytes, bool is_first_time);
