"""Record linkage: the hundred names nearest to a query. A sorted register, mostly ruled out at once. Top-k lists."""

import heapq
import random

QUERY = "marianne van der linden"
SYLLABLES = [a + b for a in "bdhjklmnprstv" for b in ("a", "e", "i", "o", "an", "ar", "en", "in")]


def edit_distance(a, b):
    row = list(range(len(b) + 1))
    for i, x in enumerate(a, 1):
        above, row = row, [i]
        for j, y in enumerate(b):
            row.append(min(above[j] + (x != y), above[j + 1] + 1, row[j] + 1))
    return row[-1]


def match(record):
    number, name = record
    return [(edit_distance(QUERY, name), name, number)] if name[0] in "mn" else []


def nearest(a, b):
    return heapq.nsmallest(100, a + b)


def job():
    rng = random.Random(0)
    words = ["".join(rng.choices(SYLLABLES, k=rng.randint(1, 4))) for _ in range(20_000)]
    names = sorted(" ".join(rng.choices(words, k=rng.randint(2, 5))) for _ in range(300_000))
    return match, nearest, list(enumerate(names))
