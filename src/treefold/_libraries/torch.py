"""torch's settings and tensors."""

import importlib
import pickle
import sys
from typing import Any

import numpy as np

from treefold._libraries.row import GlobalGenerator

_SAME_WIDTH = {1: "uint8", 2: "int16", 4: "int32", 8: "int64", 16: "complex128"}
_DTYPES = {f"torch.{name}" for name in ("float32", "float64", "uint8", "int8", "int16", "int32", "int64")}


def get_torch(torch: Any) -> tuple[Any, ...]:
    if hasattr(torch, "get_autocast_dtype"):
        autocast = {each: (torch.is_autocast_enabled(each), torch.get_autocast_dtype(each)) for each in ("cpu", "cuda")}
    else:  # Before 2.4, each device has functions of its own.
        autocast = {
            "cpu": (torch.is_autocast_cpu_enabled(), torch.get_autocast_cpu_dtype()),
            "cuda": (torch.is_autocast_enabled(), torch.get_autocast_gpu_dtype()),
        }
    return torch.get_default_dtype(), torch.is_grad_enabled(), torch.get_float32_matmul_precision(), autocast


def set_torch(torch: Any, state: tuple[Any, ...]) -> None:
    torch.set_default_dtype(state[0])
    torch.set_grad_enabled(state[1])
    torch.set_float32_matmul_precision(state[2])
    if hasattr(torch, "get_autocast_dtype"):
        for device, (enabled, dtype) in state[3].items():
            torch.set_autocast_enabled(device, enabled)
            torch.set_autocast_dtype(device, dtype)
    else:
        torch.set_autocast_cpu_enabled(state[3]["cpu"][0])
        torch.set_autocast_cpu_dtype(state[3]["cpu"][1])
        torch.set_autocast_enabled(state[3]["cuda"][0])
        torch.set_autocast_gpu_dtype(state[3]["cuda"][1])
    torch.clear_autocast_cache()


def reduce_tensor(tensor: Any) -> Any:
    """As an array of integers of the same width, since numpy lacks some of torch's types."""
    if tensor.grad_fn is not None:
        raise pickle.PicklingError(
            "it would lose the graph that leads to its parameters. Use `.detach()`, or compute it and its gradient "
            "inside fn."
        )
    if tensor._backward_hooks or getattr(tensor, "_post_accumulate_grad_hooks", None):
        raise pickle.PicklingError("it would lose its gradient hooks. Apply them inside fn, or to the result.")
    torch = sys.modules["torch"]
    is_plain = type(tensor) in (torch.Tensor, torch.nn.Parameter) and tensor.device.type == "cpu" and tensor.numel()
    is_odd = tensor.is_quantized or tensor.is_nested or tensor.is_conj() or tensor.is_neg()
    if not is_plain or is_odd or tensor.layout is not torch.strided:
        return NotImplemented
    array = tensor.detach().view(getattr(torch, _SAME_WIDTH[tensor.element_size()])).numpy()
    state = vars(tensor) | {"grad": tensor.grad if tensor.is_leaf else None}
    return _tensor, (array, type(tensor), tensor.dtype, tensor.requires_grad), state, None, None, _set_attributes


def _tensor(array: np.ndarray, kind: Any, dtype: Any, requires_grad: bool) -> Any:
    tensor = sys.modules["torch"].from_numpy(array).view(dtype)
    return tensor.requires_grad_(requires_grad) if type(tensor) is kind else kind(tensor, requires_grad)


def _set_attributes(obj: Any, state: dict[str, Any]) -> None:
    for name, value in state.items():
        setattr(obj, name, value)


def is_tensor(value: Any) -> bool:
    return issubclass(type(value), getattr(sys.modules.get("torch"), "Tensor", ()))


def array_of(value: Any) -> np.ndarray | None:
    """The memory of a tensor that is nothing but its numbers, and whose sum has numpy's bits. Or None."""
    torch = sys.modules.get("torch")
    if not torch or type(value) is not getattr(torch, "Tensor", None) or str(value.dtype) not in _DTYPES:
        return None
    is_dense = value.layout is torch.strided and value.device.type == "cpu" and not value.is_nested
    if not is_dense or value.requires_grad or vars(value) or not value.is_contiguous() or value.is_neg():
        return None
    if any(getattr(value, "names", ())):
        return None
    array: np.ndarray = value.numpy()
    # Of two different NaNs, torch and numpy may keep different ones.
    return None if array.dtype.kind == "f" and np.isnan(array.max(initial=0)) else array


def tensor_over(array: Any) -> Any:
    return importlib.import_module("torch").from_numpy(array)


def numbers_of(tensor: Any) -> tuple[np.ndarray, bool]:
    """Any tensor's values, and whether they were widened from short floats, most of which numpy lacks."""
    dense = tensor.detach().cpu().to_dense()
    is_short = dense.is_floating_point() and dense.itemsize < 4
    return (dense.float() if is_short else dense).numpy(), is_short


def plain_copy(tensor: Any) -> Any:
    """None if `deepcopy` is needed. That would take all the storage behind a view, and fail on a loss's graph."""
    return None if vars(tensor) or (tensor.is_leaf and tensor.requires_grad) else tensor.detach().clone()


def filled_with_first(tensor: Any) -> Any:
    """One like it that takes the memory of one element."""
    return tensor[(0,) * tensor.ndim].detach().clone().expand(tensor.shape)


def numpy_type(tensor: Any) -> np.dtype[Any] | None:
    name = str(tensor.dtype).removeprefix("torch.")
    return np.dtype(name) if name in np.sctypeDict else None


def type_of_sum(start: Any, tensor: Any) -> Any:
    return sys.modules["torch"].result_type(start, tensor)


def is_torch_generator(kind: type) -> bool:
    return kind is getattr(sys.modules.get("torch"), "Generator", None)


def torchs_generator(torch: Any) -> GlobalGenerator:
    return GlobalGenerator([torch, torch.random], "manual_seed", lambda: torch.get_rng_state().numpy().tobytes())
