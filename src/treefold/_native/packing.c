/* Lossless compression of arrays of numbers, at several GB/s. `_engine/wire/codec.py` uses it.

   The bytes are taken as integers of 4 or 8 bytes, since near floats have near bit patterns. Each is replaced by its
   residual: a difference of some order across rows, and then of some order along the row. Eight residuals make a
   group, which is stored with as many bits each as the largest needs. Any plan gives back any bytes exactly.

   payload = Plan, tiles, the bytes after the last whole word, PADDING
   tile    = a byte (SPARSE, and the count of low bits that are 0), a bitmap if it is sparse, widths, groups
   group   = a byte for each bit of its residuals, from the lowest up to its width
   widths  = for each eight, a byte that is a width, and a group of their changes */

#include "kernels.h"

#if __BYTE_ORDER__ != __ORDER_LITTLE_ENDIAN__
#error "the format is little-endian"
#endif

typedef struct {
    uint8_t word_bytes, along, across, in_columns; /* a group is eight neighbours in a row, or else in a column */
    uint32_t row, nbytes;
} Plan;

#define MOST_ALONG 2
#define MOST_ACROSS 3
#define LONGEST_ROW 32768
#define LONGEST_ROW_IN_COLUMNS 4096 /* eight of them have to stay in the cache */
#define SHORTEST_ROW_IN_COLUMNS 32 /* for vector instructions */
#define TILE_WORDS 4096
#define SPARSE 0x80
#define PADDING 64 /* a group is read and written as if it had the greatest width */
#define SLACK_WORDS 64
#define ROW_SAMPLES 32
#define GROUP_SAMPLES 128

#define INLINE static inline __attribute__((always_inline))
#define EACH(i, n) for (long i = 0; i < (n); i++)
#define UNROLLED(i, n) _Pragma("GCC unroll 8") EACH(i, n)
#define APART _Pragma("GCC ivdep") /* the next loop's turns do not depend on each other */
#ifdef __clang__
#define SHUFFLE __builtin_shufflevector
#else
#define SHUFFLE(a, b, ...) __builtin_shuffle(a, b, (__typeof__(a)){__VA_ARGS__})
#endif

typedef uint64_t Unaligned64 __attribute__((aligned(1), may_alias));
typedef uint32_t Unaligned32 __attribute__((aligned(1), may_alias));

static long stride_of(Plan plan) { return plan.in_columns ? plan.row : 1; }

static long tile_words(Plan plan) { return 8 * stride_of(plan) * GREATER(TILE_WORDS / 8 / stride_of(plan), 1); }

static int is_valid(Plan plan) {
    return (plan.word_bytes == 4 || plan.word_bytes == 8) && plan.along <= MOST_ALONG && plan.across <= MOST_ACROSS &&
           plan.row >= (plan.in_columns ? SHORTEST_ROW_IN_COLUMNS : 1) &&
           plan.row <= (plan.in_columns ? LONGEST_ROW_IN_COLUMNS : LONGEST_ROW);
}

/* Three tiles, and a word and a byte for each group. */
static void *new_scratch(Plan plan) { return aligned_alloc(64, 32 * (tile_words(plan) + SLACK_WORDS)); }

static const uint8_t ONES_THEN_ZEROS[128] = {[0 ... 63] = 255};

/* Bit j of byte k changes places with bit k of byte j. */
INLINE uint64_t transpose_bytes(uint64_t bits) {
    static const uint64_t masks[] = {0x00AA00AA00AA00AA, 0x0000CCCC0000CCCC, 0x00000000F0F0F0F0};
    UNROLLED(stage, 3) {
        uint64_t swapped = (bits ^ bits >> (7 << stage)) & masks[stage];
        bits ^= swapped ^ swapped << (7 << stage);
    }
    return bits;
}

INLINE uint8_t *put_widths(uint8_t *widths, long count, uint8_t *changes, uint8_t *p, const uint8_t *end) {
    long groups = (count + 7) / 8;
    widths[-1] = 0;
    APART EACH(i, 8 * groups) {
        int8_t change = widths[i] - widths[i - 1];
        changes[i] = (uint8_t)change << 1 ^ -(change < 0);
    }
    EACH(g, groups) ((Unaligned64 *)changes)[g] = transpose_bytes(((Unaligned64 *)changes)[g]);
    EACH(g, groups) {
        uint64_t planes = ((Unaligned64 *)changes)[g];
        int width = planes ? 8 - __builtin_clzll(planes) / 8 : 0;
        if (end - p <= width)
            return NULL;
        *p = width, *(Unaligned64 *)(p + 1) = planes;
        p += 1 + width;
    }
    return p;
}

INLINE const uint8_t *get_widths(uint8_t *widths, long count, const uint8_t *p, const uint8_t *end) {
    long groups = (count + 7) / 8;
    EACH(g, groups) {
        int width = *p;
        if (width > 8 || end - p <= width)
            return NULL;
        ((Unaligned64 *)widths)[g] = *(const Unaligned64 *)(p + 1) & *(const Unaligned64 *)(ONES_THEN_ZEROS + 64 - width);
        p += 1 + width;
    }
    EACH(g, groups) ((Unaligned64 *)widths)[g] = transpose_bytes(((Unaligned64 *)widths)[g]);
    EACH(i, count) widths[i] = widths[i] >> 1 ^ -(widths[i] & 1);
    uint8_t width = 0;
    _Pragma("GCC unroll 8") EACH(i, count) widths[i] = width += widths[i];
    return p;
}

/* The kth of some places below n, which are spread evenly and in step with no row. */
static long sample(long k, long n) { return (uint64_t)(uint32_t)((k + 1) * 2654435769u) * n >> 32; }

/* The distance at which the curvature repeats best. It reads the top 4 bytes of each of n words. */
INLINE long find_row(const Unaligned32 *top, long step, long n, uint32_t *costs) {
#define CURVATURE(i) (top[(i) * step] - 2 * top[((i) - 1) * step] + top[((i) - 2) * step])
    long longest = LESSER(n / 4, LONGEST_ROW), best = 0;
    if (longest < 2)
        return 1;
    memset(costs, 0, longest * sizeof *costs);
    EACH(k, ROW_SAMPLES) {
        long at = longest + 2 + sample(k, n - longest - 2);
        uint32_t here = CURVATURE(at);
        EACH(j, longest - 1) {
            union { float value; uint32_t bits; } miss = {(float)(int32_t)(here - CURVATURE(at - longest + j))};
            costs[j] += GREATER((int32_t)(miss.bits << 1 >> 21), 126 << 3); /* its logarithm */
        }
    }
    uint32_t least = UINT32_MAX;
    EACH(j, longest - 1) least = LESSER(least, costs[j]);
    for (best = longest - 2; costs[best] != least;)
        best--;
    return longest - best;
}

#define BITS 32
#include "packing_words.h"
#define BITS 64
#include "packing_words.h"

INLINE long any_plan(const uint8_t *in, long nbytes, Plan *plan, uint32_t *costs) {
    Plan wide = {8, .row = find_row((const Unaligned32 *)in + 1, 2, nbytes / 8, costs)};
    *plan = (Plan){4, .row = find_row((const Unaligned32 *)in, 1, nbytes / 4, costs)};
    long narrow_cost = 2 * choose_orders32((const void *)in, nbytes / 4, plan);
    long wide_cost = choose_orders64((const void *)in, nbytes / 8, &wide);
    if (wide_cost < narrow_cost)
        *plan = wide;
    return LESSER(narrow_cost, wide_cost) * nbytes / (GROUP_SAMPLES * 8 * 64);
}

INLINE uint8_t *any_pack(Plan plan, const void *in, uint8_t *p, const uint8_t *end, void *scratch) {
    return plan.word_bytes == 4 ? pack32(plan, in, p, end, scratch) : pack64(plan, in, p, end, scratch);
}

INLINE const uint8_t *any_unpack(Plan plan, void *out, const uint8_t *p, const uint8_t *end, void *scratch) {
    return plan.word_bytes == 4 ? unpack32(plan, out, p, end, scratch) : unpack64(plan, out, p, end, scratch);
}

typedef struct {
    long (*plan)(const uint8_t *, long, Plan *, uint32_t *);
    uint8_t *(*pack)(Plan, const void *, uint8_t *, const uint8_t *, void *);
    const uint8_t *(*unpack)(Plan, void *, const uint8_t *, const uint8_t *, void *);
} Build;

#define BUILD(name, target)                                                                                            \
    target static long name##_plan(const uint8_t *in, long nbytes, Plan *plan, uint32_t *costs) {                      \
        return any_plan(in, nbytes, plan, costs);                                                                      \
    }                                                                                                                  \
    target static uint8_t *name##_pack(Plan plan, const void *in, uint8_t *p, const uint8_t *end, void *scratch) {     \
        return any_pack(plan, in, p, end, scratch);                                                                    \
    }                                                                                                                  \
    target static const uint8_t *name##_unpack(Plan plan, void *out, const uint8_t *p, const uint8_t *end, void *s) {  \
        return any_unpack(plan, out, p, end, s);                                                                       \
    }                                                                                                                  \
    static const Build name = {name##_plan, name##_pack, name##_unpack};

/* The same source is built for any processor, and again for those with AVX2. Both give the same bytes. */
BUILD(portable, )
#ifdef __x86_64__
BUILD(avx2, __attribute__((target("avx2,bmi,bmi2,lzcnt,popcnt"))))
#endif

static const Build *build(int is_portable) {
#ifdef __x86_64__
    if (!is_portable && __builtin_cpu_supports("avx2") && __builtin_cpu_supports("bmi2"))
        return &avx2;
#endif
    return &portable;
}

PyObject *plan_packing(PyObject *module, PyObject *arguments) {
    Py_buffer in;
    if (!PyArg_ParseTuple(arguments, "y*", &in))
        return NULL;
    Plan plan = {4, .row = 1};
    long estimate = in.len;
    uint32_t *costs = malloc(LONGEST_ROW * sizeof *costs);
    if (costs && in.len >= 8 && in.len <= UINT32_MAX) {
        Py_BEGIN_ALLOW_THREADS;
        estimate = build(0)->plan(in.buf, in.len, &plan, costs);
        Py_END_ALLOW_THREADS;
    }
    free(costs);
    PyBuffer_Release(&in);
    return Py_BuildValue("(bbbbI)l", plan.word_bytes, plan.along, plan.across, plan.in_columns, plan.row, estimate);
}

PyObject *pack(PyObject *module, PyObject *arguments) {
    Py_buffer in, out;
    Plan plan;
    int is_portable = 0;
    if (!PyArg_ParseTuple(arguments, "y*(bbbbI)w*|p", &in, &plan.word_bytes, &plan.along, &plan.across,
                          &plan.in_columns, &plan.row, &out, &is_portable))
        return NULL;
    void *scratch = NULL;
    uint8_t *start = out.buf, *stop = NULL;
    if (!is_valid(plan) || in.len > UINT32_MAX)
        PyErr_SetString(PyExc_ValueError, "that is no plan for these bytes");
    else if (!(scratch = new_scratch(plan)))
        PyErr_NoMemory();
    else if (out.len >= (long)sizeof plan + in.len % plan.word_bytes + PADDING) {
        long rest = (plan.nbytes = in.len) % plan.word_bytes;
        memcpy(start, &plan, sizeof plan);
        Py_BEGIN_ALLOW_THREADS;
        stop = build(is_portable)->pack(plan, in.buf, start + sizeof plan, start + out.len - rest - PADDING, scratch);
        Py_END_ALLOW_THREADS;
        if (stop) {
            memcpy(stop, (uint8_t *)in.buf + in.len - rest, rest);
            memset(stop + rest, 0, PADDING);
            stop += rest + PADDING;
        }
    }
    free(scratch);
    PyBuffer_Release(&in);
    PyBuffer_Release(&out);
    return scratch ? PyLong_FromSsize_t(stop ? stop - start : 0) : NULL;
}

enum { NO_MEMORY = -1, MALFORMED, SOUND };

static int unpack_one(const Py_buffer *in, const Py_buffer *out, int is_portable) {
    Plan plan = {0};
    if (in->len >= (long)sizeof plan)
        memcpy(&plan, in->buf, sizeof plan);
    long rest = is_valid(plan) ? out->len % plan.word_bytes : 0;
    if (!is_valid(plan) || plan.nbytes != out->len || in->len < (long)sizeof plan + rest + PADDING)
        return MALFORMED;
    const uint8_t *start = in->buf, *end = start + in->len - rest - PADDING;
    void *scratch = new_scratch(plan);
    if (!scratch)
        return NO_MEMORY;
    int is_sound = build(is_portable)->unpack(plan, out->buf, start + sizeof plan, end, scratch) == end;
    memcpy((uint8_t *)out->buf + out->len - rest, end, rest);
    free(scratch);
    return is_sound ? SOUND : MALFORMED;
}

PyObject *unpack(PyObject *module, PyObject *arguments) {
    Py_buffer in, out;
    int is_portable = 0, outcome;
    if (!PyArg_ParseTuple(arguments, "y*w*|p", &in, &out, &is_portable))
        return NULL;
    Py_BEGIN_ALLOW_THREADS;
    outcome = unpack_one(&in, &out, is_portable);
    Py_END_ALLOW_THREADS;
    PyBuffer_Release(&in);
    PyBuffer_Release(&out);
    return outcome == NO_MEMORY ? PyErr_NoMemory() : PyBool_FromLong(outcome);
}

PyObject *fill_all(PyObject *module, PyObject *list) {
    PyObject *pairs = PySequence_Tuple(list);
    if (!pairs)
        return NULL;
    Py_ssize_t count = PyTuple_Size(pairs), held = 0;
    Py_buffer(*views)[2] = malloc((count + 1) * sizeof *views);
    int outcome = views ? SOUND : NO_MEMORY;
    while (views && held < count &&
           PyArg_ParseTuple(PyTuple_GetItem(pairs, held), "y*w*", &views[held][0], &views[held][1]))
        held++;
    if (held == count) {
        Py_BEGIN_ALLOW_THREADS;
        for (Py_ssize_t i = 0; i < count && outcome == SOUND; i++)
            if (views[i][0].len == views[i][1].len)
                memmove(views[i][1].buf, views[i][0].buf, views[i][0].len);
            else
                outcome = unpack_one(&views[i][0], &views[i][1], 0);
        Py_END_ALLOW_THREADS;
    }
    EACH(i, held) {
        PyBuffer_Release(&views[i][0]);
        PyBuffer_Release(&views[i][1]);
    }
    free(views);
    Py_DECREF(pairs);
    return outcome == NO_MEMORY ? PyErr_NoMemory() : PyErr_Occurred() ? NULL : PyBool_FromLong(outcome);
}
