"""A tensor of a type that numpy lacks, such as bfloat16, as integers of the same width."""

import sys
from typing import Any

import numpy as np

from treefold._libraries.torch import tensor_over


def bits_of(tensor: Any) -> tuple[np.ndarray, str]:
    """With the name of its type."""
    integers = getattr(sys.modules["torch"], f"int{8 * tensor.element_size()}")
    return tensor.view(integers).numpy(), str(tensor.dtype).removeprefix("torch.")


def tensor_of_bits(array: np.ndarray, name: str) -> Any:
    return tensor_over(array).view(vars(sys.modules["torch"])[name])
