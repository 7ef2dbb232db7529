/* The loops of packing.c for words of BITS bits. Those that take `end` give NULL rather than pass it. */

#define JOIN_(a, b, c) a##b##c
#define JOIN(a, b, c) JOIN_(a, b, c)
#define F(name) JOIN(name, BITS, )
#define Word JOIN(uint, BITS, _t)
#define Signed JOIN(int, BITS, _t)
#define Stored F(Unaligned)
#define AT_ONCE (64 / BITS)

/* Small numbers of either sign become small words. */
INLINE Word F(zigzag)(Word value) { return value << 1 ^ (Word)((Signed)value >> (BITS - 1)); }

INLINE Word F(unzigzag)(Word value) { return value >> 1 ^ -(value & 1); }

/* AT_ONCE words and the odd bits before them have to fit in 64 bits, so the widest are not packed at all. */
INLINE int F(usable)(int width) { return width > (BITS == 32 ? 30 : 57) ? BITS : width; }

INLINE int F(width_of)(Word any) { return F(usable)(any ? 64 - __builtin_clzll(any) : 0); }

/* A group takes `width` bytes. */
INLINE void F(put_group)(const Word *group, long stride, int width, uint8_t *p) {
    uint64_t odd_bits = 0;
    _Pragma("GCC unroll 8") for (int k = 0; k < 8; k += AT_ONCE) {
        uint64_t bits = group[k * stride];
        if (AT_ONCE == 2)
            bits |= (uint64_t)group[(k + 1) * stride] << width;
        int at = k * width, half = (((at & 7) + AT_ONCE * width) & ~7) / 2;
        *(Unaligned64 *)(p + (at >> 3)) = bits = odd_bits | bits << (at & 7);
        odd_bits = bits >> half >> half;
    }
}

INLINE void F(get_group)(Word *group, long stride, int width, const uint8_t *p) {
    uint64_t mask = ((uint64_t)1 << width / 2 << (width - width / 2)) - 1;
    _Pragma("GCC unroll 8") for (int k = 0; k < 8; k += AT_ONCE) {
        uint64_t bits = *(const Unaligned64 *)(p + (k * width >> 3)) >> (k * width & 7);
        group[k * stride] = bits & mask;
        if (AT_ONCE == 2)
            group[(k + 1) * stride] = bits >> width & mask;
    }
}

/* Returns their sum, and counts those that are not 0. */
INLINE long F(find_widths)(const Word *z, long groups, long stride, Word *restrict any, uint8_t *widths, long *used) {
    if (stride == 1)
        EACH(g, groups) any[g] = z[8 * g] | z[8 * g + 1] | z[8 * g + 2] | z[8 * g + 3] | z[8 * g + 4] | z[8 * g + 5] |
                                 z[8 * g + 6] | z[8 * g + 7];
    else
        for (long first = 0; first < groups; first += stride, z += 8 * stride)
            EACH(j, stride) any[first + j] = z[j] | z[j + stride] | z[j + 2 * stride] | z[j + 3 * stride] |
                                             z[j + 4 * stride] | z[j + 5 * stride] | z[j + 6 * stride] |
                                             z[j + 7 * stride];
    long sum = 0, count = 0;
    EACH(g, groups) sum += widths[g] = F(width_of)(any[g]), count += any[g] != 0;
    *used = count;
    return sum;
}

INLINE uint8_t *F(put_batches)(const Word *z, long groups, long stride, const uint8_t *widths, uint8_t *p,
                               const uint8_t *end) {
    for (long first = 0, column = 0, before = 0; first < groups; first += 8) {
        long count = LESSER(groups - first, 8), nbytes = 1;
        Word changes[8] = {0}, any = 0;
        EACH(g, count) {
            any |= changes[g] = F(zigzag)(widths[first + g] - before);
            nbytes += before = widths[first + g];
        }
        int width = F(width_of)(any);
        if (end - p < nbytes + width)
            return NULL;
        *p++ = width;
        F(put_group)(changes, 1, width, p);
        p += width;
        EACH(g, count) {
            F(put_group)(z + column, stride, width = widths[first + g], p);
            p += width;
            if (++column == stride)
                column = 0, z += 8 * stride;
        }
    }
    return p;
}

INLINE const uint8_t *F(get_batches)(Word *z, long groups, long stride, const uint8_t *p, const uint8_t *end) {
    Word width = 0, changes[8];
    for (long first = 0, column = 0; first < groups; first += 8) {
        if (p == end || *p > 8 || end - p < 1 + *p)
            return NULL;
        F(get_group)(changes, 1, LESSER(*p, 8), p + 1);
        p += 1 + *p;
        EACH(g, LESSER(groups - first, 8)) {
            width += F(unzigzag)(changes[g]);
            if (width > BITS || end - p < (long)width)
                return NULL;
            F(get_group)(z + column, stride, width, p);
            p += width;
            if (++column == stride)
                column = 0, z += 8 * stride;
        }
    }
    return p;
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

/* Another thread may be writing to x, so no size here depends on reading it twice. */
INLINE uint8_t *F(pack)(Plan plan, const Stored *x, uint8_t *p, const uint8_t *end, Word *scratch) {
    long words = plan.nbytes / sizeof(Word), tile = tile_words(plan);
    Word *restrict z = scratch, *restrict v = scratch + tile + 16, last[2] = {0};
    uint8_t *widths = (uint8_t *)(v + tile + 16);
    for (long start = 0; p && start < words; start += tile) {
        long n = LESSER(words - start, tile), stride = n == tile ? stride_of(plan) : 1, groups = (n + 7) / 8, used;
        v[-2] = last[0], v[-1] = last[1];
        FOR_GUESSES(v[i] = x[start + i] - guess);
        last[0] = v[n - 2], last[1] = v[n - 1];

        Word any = 0, nonzero = 0;
#define KEEP(residual) EACH(i, n) { Word r = residual; any |= r, nonzero += r != 0, z[i] = F(zigzag)(r); }
        if (plan.along == 0) KEEP(v[i])
        else if (plan.along == 1) KEEP(v[i] - v[i - 1])
        else KEEP(v[i] - 2 * v[i - 1] + v[i - 2])
        int shift = any ? __builtin_ctzll(any) : 0;
        if (shift)
            EACH(i, n) z[i] = F(zigzag)((Signed)F(unzigzag)(z[i]) >> shift);
        memset(z + n, 0, 7 * sizeof(Word));

        long nbytes = F(find_widths)(z, groups, stride, v, widths, &used);
        int is_sparse = used && groups + (long)nonzero * nbytes / used / 8 < nbytes * 7 / 8;
        if (end - p < 1 + is_sparse * groups)
            return NULL;
        *p++ = shift | is_sparse * SPARSE;
        if (is_sparse) {
            long kept = 0;
            EACH(g, groups) {
                unsigned bitmap = 0;
                EACH(k, 8) { Word each = z[8 * g + k]; z[kept] = each, kept += each != 0, bitmap |= (each != 0) << k; }
                *p++ = bitmap;
            }
            memset(z + kept, 0, 7 * sizeof(Word));
            F(find_widths)(z, groups = (kept + 7) / 8, stride = 1, v, widths, &used);
        }
        p = F(put_batches)(z, groups, stride, widths, p, end);
    }
    return p;
}

INLINE const uint8_t *F(unpack)(Plan plan, Stored *x, const uint8_t *p, const uint8_t *end, Word *scratch) {
    long words = plan.nbytes / sizeof(Word), tile = tile_words(plan);
    Word *restrict z = scratch, *restrict kept = scratch + tile + 16, slope = 0, sum = 0;
    for (long start = 0; start < words; start += tile) {
        long n = LESSER(words - start, tile), stride = n == tile ? stride_of(plan) : 1, groups = (n + 7) / 8, count = 0;
        if (p == end)
            return NULL;
        int is_sparse = *p / SPARSE, shift = *p % BITS;
        const uint8_t *bitmaps = ++p;
        if (is_sparse) {
            if (end - p < groups)
                return NULL;
            EACH(g, groups) count += __builtin_popcount(*p++);
        }
        p = F(get_batches)(is_sparse ? kept : z, is_sparse ? (count + 7) / 8 : groups, is_sparse ? 1 : stride, p, end);
        if (!p)
            return NULL;
        if (is_sparse) {
            kept[count] = 0, count = 0;
            EACH(g, groups) EACH(k, 8) { Word bit = bitmaps[g] >> k & 1; z[8 * g + k] = kept[count] & -bit, count += bit; }
        }

        EACH(i, n) z[i] = F(unzigzag)(z[i]) << shift;
        if (plan.along == 1)
            _Pragma("GCC unroll 8") EACH(i, n) z[i] = sum += z[i];
        else if (plan.along == 2)
            _Pragma("GCC unroll 8") EACH(i, n) z[i] = sum += slope += z[i];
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
    return LESSER(bits, 8 * GROUP_SAMPLES + bits * nonzero / (8 * used));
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
