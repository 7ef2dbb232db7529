"""The global random generators."""

import pickle
import random
import sys

import numpy as np


def states() -> dict[str, object]:
    found = {"random": random.getstate(), "numpy.random": pickle.dumps(np.random.get_state(legacy=False))}
    return found | ({"torch": torch.get_rng_state().numpy().tobytes()} if (torch := sys.modules.get("torch")) else {})


def seed_all(seed: int) -> None:
    for function in (random.seed, np.random.seed, getattr(sys.modules.get("torch"), "manual_seed", int)):
        function(seed)
