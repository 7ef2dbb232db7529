/* The loops of packing.c for words of BITS bits. Those that take `end` give NULL rather than pass it. */

#define JOIN_(a, b, c) a##b##c
#define JOIN(a, b, c) JOIN_(a, b, c)
#define F(name) JOIN(name, BITS, )
#define Word JOIN(uint, BITS, _t)
#define Signed JOIN(int, BITS, _t)
#define Stored F(Unaligned)

typedef uint8_t F(Planes) __attribute__((vector_size(BITS), aligned(1), may_alias));

/* Small numbers of either sign become small words. */
INLINE Word F(zigzag)(Word value) { return value << 1 ^ (Word)((Signed)value >> (BITS - 1)); }

INLINE Word F(unzigzag)(Word value) { return value >> 1 ^ -(value & 1); }

INLINE int F(width_of)(Word any) { return any ? 64 - __builtin_clzll(any) : 0; }

/* In each byte, bit j of word k changes places with bit k of word j. Returns the bits that any word had. */
INLINE Word F(transpose_column)(Word *z, long stride) {
    Word v[8], any = 0;
    UNROLLED(k, 8) any |= v[k] = z[k * stride];
    UNROLLED(stage, 3) UNROLLED(k, 8) {
        int step = 1 << stage;
        if (!(k & step)) {
            Word swapped = (v[k] >> step ^ v[k + step]) & (Word)-1 / ((1 << step) + 1);
            v[k + step] ^= swapped, v[k] ^= swapped << step;
        }
    }
    UNROLLED(k, 8) z[k * stride] = v[k];
    return any;
}

/* Makes each group BITS bytes, one for each bit from the lowest up. It uses up z, and `spare` holds a tile. */
INLINE void F(to_planes)(Word *z, long groups, long stride, uint8_t *planes, Word *any, Word *spare) {
    if (stride == 1) {
        APART EACH(g, groups) UNROLLED(k, 8) spare[k * groups + g] = z[8 * g + k];
        z = spare, stride = groups;
    }
    for (; groups > 0; groups -= stride, z += 8 * stride, any += stride, planes += BITS * stride) {
        long row_bytes = stride * sizeof(Word);
        APART EACH(j, stride) any[j] = F(transpose_column)(z + j, stride);
        APART EACH(j, row_bytes) UNROLLED(k, 8) planes[8 * j + k] = ((uint8_t *)z)[k * row_bytes + j];
    }
}

INLINE void F(from_planes)(Word *out, long groups, long stride, const uint8_t *planes, Word *spare) {
    Word *z = stride == 1 ? spare : out;
    long row = stride == 1 ? groups : stride, row_bytes = row * sizeof(Word);
    for (long left = groups; left > 0; left -= row, z += 8 * row, planes += BITS * row) {
        APART EACH(j, row_bytes) UNROLLED(k, 8) ((uint8_t *)z)[k * row_bytes + j] = planes[8 * j + k];
        APART EACH(j, row) F(transpose_column)(z + j, row);
    }
    if (stride == 1) {
        APART EACH(g, groups) UNROLLED(k, 8) out[8 * g + k] = spare[k * groups + g];
    }
}

/* Returns their sum. */
INLINE long F(find_widths)(const Word *any, long groups, uint8_t *widths) {
    long sum = 0;
    _Pragma("GCC unroll 4") EACH(g, groups) sum += widths[g] = F(width_of)(any[g]);
    memset(widths + groups, 0, 8);
    return sum;
}

/* Each group without its top planes. Meanwhile it has the memory at `soon` brought into the cache. */
INLINE uint8_t *F(put_groups)(const uint8_t *planes, const uint8_t *widths, long groups, uint8_t *p, const char *soon) {
    _Pragma("GCC unroll 4") EACH(g, groups) {
        __builtin_prefetch(soon + BITS * g, 0, 2);
        *(F(Planes) *)p = ((const F(Planes) *)planes)[g];
        p += widths[g];
    }
    return p;
}

INLINE void F(get_groups)(uint8_t *planes, const uint8_t *widths, long groups, const uint8_t *p) {
    _Pragma("GCC unroll 4") EACH(g, groups) {
        long width = widths[g];
        ((F(Planes) *)planes)[g] = *(const F(Planes) *)p & *(const F(Planes) *)(ONES_THEN_ZEROS + 64 - width);
        p += width;
    }
}

/* Running sums, from `*sum` on. Meanwhile it has the memory at `soon` brought into the cache. */
INLINE void F(add_up)(Word *z, long n, Word *sum, const char *soon) {
    typedef Word Vector __attribute__((vector_size(16), aligned(1), may_alias));
    Vector before = *sum + (Vector){0}, zeros = {0};
    _Pragma("GCC unroll 4") for (long i = 0; i < n; i += 16 / sizeof(Word)) {
        if (i % (64 / sizeof(Word)) == 0)
            __builtin_prefetch(soon + i * sizeof(Word), 1, 2);
        Vector each = *(Vector *)(z + i);
#if BITS == 32
        each += SHUFFLE(each, zeros, 4, 0, 1, 2);
        each += SHUFFLE(each, zeros, 4, 4, 0, 1);
        *(Vector *)(z + i) = each + before;
        before += SHUFFLE(each, zeros, 3, 3, 3, 3);
#else
        each += SHUFFLE(each, zeros, 2, 0);
        *(Vector *)(z + i) = each + before;
        before += SHUFFLE(each, zeros, 1, 1);
#endif
    }
    *sum = z[n - 1];
}

/* What the rows above say that word i will be. Rows above the first count as zeros. */
INLINE Word F(guess)(const Stored *x, long i, long row, int order, int is_inside) {
#define ABOVE(k) (is_inside || i >= k * row ? x[i - k * row] : 0)
    switch (order) {
    case 0: return 0;
    case 1: return ABOVE(1);
    case 2: return 2 * ABOVE(1) - ABOVE(2);
    default: return 3 * (ABOVE(1) - ABOVE(2)) + ABOVE(3);
    }
}

/* Runs a statement with `i` and `guess` for the n words from `start`, in loops that the compiler can vectorise. */
#define FOR_GUESSES(statement)                                                                                         \
    do {                                                                                                               \
        long i = 0, row = plan.row, edge = LESSER(plan.across * row - start, n);                                       \
        Word guess;                                                                                                    \
        for (; i < edge; i++) guess = F(guess)(x, start + i, row, plan.across, 0), statement;                          \
        switch (plan.across) {                                                                                         \
        case 0: for (; i < n; i++) guess = 0, statement; break;                                                        \
        case 1: for (; i < n; i++) guess = F(guess)(x, start + i, row, 1, 1), statement; break;                        \
        case 2: for (; i < n; i++) guess = F(guess)(x, start + i, row, 2, 1), statement; break;                        \
        default: for (; i < n; i++) guess = F(guess)(x, start + i, row, 3, 1), statement;                              \
        }                                                                                                              \
    } while (0)

#define SCRATCH                                                                                                        \
    long words = plan.nbytes / sizeof(Word), tile = tile_words(plan), room = tile + SLACK_WORDS;                       \
    Word *z = scratch, *v = z + room, *any = v + 2 * room;                                                             \
    uint8_t *planes = (uint8_t *)(v + room), *widths = (uint8_t *)(any + room / 8)

/* Another thread may be writing to x, so no size here depends on reading it twice. */
INLINE uint8_t *F(pack)(Plan plan, const Stored *x, uint8_t *p, const uint8_t *end, Word *scratch) {
    SCRATCH;
    Word last[2] = {0};
    for (long start = 0; start < words; start += tile) {
        long n = LESSER(words - start, tile), stride = n == tile ? stride_of(plan) : 1, groups = (n + 7) / 8;
        v[-2] = last[0], v[-1] = last[1];
        FOR_GUESSES(v[i] = x[start + i] - guess);
        last[0] = v[n - 2], last[1] = v[n - 1];

        Word all = 0, zeros = 0;
#define KEEP(residual) APART EACH(i, n) { Word r = residual; all |= r, zeros += r == 0, z[i] = F(zigzag)(r); }
        if (plan.along == 0) {
            KEEP(v[i])
        } else if (plan.along == 1) {
            KEEP(v[i] - v[i - 1])
        } else {
            KEEP(v[i] - 2 * v[i - 1] + v[i - 2])
        }
        int shift = all ? __builtin_ctzll(all) : 0, is_sparse = all && (long)zeros > n / 2;
        if (shift)
            EACH(i, n) z[i] = F(zigzag)((Signed)F(unzigzag)(z[i]) >> shift);
        memset(z + n, 0, 7 * sizeof(Word));
        if (end - p < 1 + is_sparse * groups)
            return NULL;
        *p++ = shift | is_sparse * SPARSE;
        if (is_sparse) {
            long kept = 0;
            EACH(g, groups) {
                unsigned bitmap = 0;
                UNROLLED(k, 8) {
                    Word each = z[kept] = z[8 * g + k];
                    kept += each != 0, bitmap |= (each != 0) << k;
                }
                *p++ = bitmap;
            }
            memset(z + kept, 0, 7 * sizeof(Word));
            groups = (kept + 7) / 8, stride = 1;
        }

        F(to_planes)(z, groups, stride, planes, any, v);
        long nbytes = F(find_widths)(any, groups, widths);
        if (!(p = put_widths(widths, groups, (uint8_t *)v, p, end)) || end - p < nbytes)
            return NULL;
        p = F(put_groups)(planes, widths, groups, p, (const char *)(x + start + n));
    }
    return p;
}

INLINE const uint8_t *F(unpack)(Plan plan, Stored *x, const uint8_t *p, const uint8_t *end, Word *scratch) {
    SCRATCH;
    Word sums[MOST_ALONG] = {0};
    for (long start = 0; start < words; start += tile) {
        long n = LESSER(words - start, tile), stride = n == tile ? stride_of(plan) : 1, groups = (n + 7) / 8, kept = 0;
        if (p == end)
            return NULL;
        int is_sparse = *p / SPARSE, shift = *p % BITS;
        const uint8_t *bitmaps = ++p;
        if (is_sparse) {
            if (end - p < groups)
                return NULL;
            EACH(g, groups) kept += __builtin_popcount(*p++);
            groups = (kept + 7) / 8, stride = 1;
        }

        if (!(p = get_widths(widths, groups, p, end)))
            return NULL;
        uint32_t nbytes = 0;
        uint8_t widest = 0;
        EACH(g, groups) nbytes += widths[g], widest = GREATER(widest, widths[g]);
        if (widest > BITS || end - p < nbytes)
            return NULL;
        F(get_groups)(planes, widths, groups, p);
        p += nbytes;
        F(from_planes)(z, groups, stride, planes, v);

        if (is_sparse) /* from the end, so that it can be done in place */
            for (long g = (n + 7) / 8; g--;)
                UNROLLED(k, 8) {
                    Word bit = bitmaps[g] >> (7 - k) & 1;
                    z[8 * g + 7 - k] = z[kept -= bit] & -bit;
                }
        EACH(i, n) z[i] = F(unzigzag)(z[i]) << shift;
        EACH(order, plan.along) F(add_up)(z, n, &sums[order], (const char *)(x + start));
        FOR_GUESSES(x[start + i] = z[i] + guess);
    }
    return p;
}

/* About how many bits the sampled groups take with this plan. */
INLINE long F(estimate)(const Stored *x, long words, Plan plan) {
    long bits = 0, used = 0, nonzero = 0, stride = stride_of(plan);
    Word all = 0;
    EACH(s, GROUP_SAMPLES) {
        long first = sample(s, words / (8 * stride)) * 8 * stride + s * 40503 % stride;
        Word any = 0;
        EACH(k, 8) {
            Word v[MOST_ALONG + 1] = {0};
            long i = first + k * stride;
            EACH(j, LESSER(plan.along, i) + 1) v[j] = x[i - j] - F(guess)(x, i - j, plan.row, plan.across, 0);
            Word residual = v[0] - plan.along * v[1] + v[2];
            all |= residual, any |= F(zigzag)(residual), nonzero += residual != 0;
        }
        bits += 8 * F(width_of)(any), used += any != 0;
    }
    if (!all)
        return 0;
    bits -= 8 * used * __builtin_ctzll(all);
    return nonzero < 4 * GROUP_SAMPLES ? 8 * GROUP_SAMPLES + bits * nonzero / (8 * used) : bits;
}

/* Completes a plan that has its row, and returns its estimate. */
static long F(choose_orders)(const Stored *x, long words, Plan *best) {
    long least = GROUP_SAMPLES * 8 * BITS;
    for (Plan plan = *best; plan.in_columns < 2 && is_valid(plan) && 8 * stride_of(plan) <= words; plan.in_columns++)
        EACH(along, MOST_ALONG + 1) EACH(across, MOST_ACROSS + 1) {
            plan.along = along, plan.across = across;
            long bits = F(estimate)(x, words, plan);
            if (bits < least)
                least = bits, *best = plan;
        }
    return least;
}

#undef BITS
