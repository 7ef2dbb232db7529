"""Genomics: the distinct minimizers in long reads, some parts of the genome being read far more often. Sets."""

import operator

import numpy as np

K, WINDOW = 21, 24
CODES = {"A": 0, "C": 1, "G": 2, "T": 3}
MASK = (1 << 2 * K) - 1


def minimizers(read):
    forward = backward = 0
    hashes = []
    for base in read:
        code = CODES[base]
        forward = (forward << 2 | code) & MASK
        backward = backward >> 2 | (3 - code) << 2 * (K - 1)
        hashes.append(min(forward, backward) * 0x9E3779B1 & MASK)
    return {min(hashes[at : at + WINDOW]) for at in range(K - 1, len(hashes) - WINDOW + 1)}


def job():
    rng = np.random.default_rng(0)
    genome = "".join(rng.choice(list("ACGT"), 1_000_000))
    starts = (rng.beta(0.7, 2.0, 2500) * len(genome)).astype(int)
    lengths = rng.lognormal(8.0, 0.8, len(starts)).astype(int)
    return minimizers, operator.or_, [genome[at : at + length] for at, length in zip(starts, lengths, strict=True)]
