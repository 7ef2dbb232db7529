"""Linguistics: how often each word stem occurs. Documents of very different lengths give Counters with Zipf keys."""

import operator
import re
from collections import Counter

import numpy as np

SYLLABLES = [a + b for a in "bdfgklmnprstv" for b in ("a", "e", "i", "o", "u", "an", "er")]
ENDINGS = ["ational", "fulness", "ization", "ements", "ingly", "ation", "ness", "ing", "ies", "est", "ed", "ly", "s"]
WORD = re.compile(r"[a-z]+")


def stem(word):
    for ending in ENDINGS:
        if word.endswith(ending) and len(re.findall("[aeiou]+", word[: -len(ending)])) > 1:
            return word[: -len(ending)]
    return word


def count_stems(document):
    return Counter(stem(word) for word in WORD.findall(document.lower()))


def job():
    rng = np.random.default_rng(0)
    roots = ["".join(SYLLABLES[k] for k in row) for row in rng.integers(len(SYLLABLES), size=(30_000, 3))]
    words = np.array([root + ending for root in roots for ending in ("", *rng.choice(ENDINGS, 2))], object)
    lengths = rng.lognormal(6.6, 1.0, 4000).astype(int) + 1
    documents = [" ".join(words[rng.zipf(1.2, length) % len(words)]).capitalize() + "." for length in lengths]
    return count_stems, operator.add, documents
