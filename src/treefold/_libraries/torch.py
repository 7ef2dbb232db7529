"""torch's settings and tensors."""

import contextlib
import importlib
import io
import pickle
import sys
from collections.abc import Iterator
from typing import Any

import numpy as np

from treefold._libraries import autograd, gpu_arrays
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
    state = torch.get_default_dtype(), torch.is_grad_enabled(), torch.get_float32_matmul_precision(), autocast
    return *state, _gpu_settings(torch)


def _gpu_settings(torch: Any) -> dict[str, Any]:
    settings = {
        "device": torch.empty(0).device.type,
        "algorithms": (
            torch.are_deterministic_algorithms_enabled(),
            torch.is_deterministic_algorithms_warn_only_enabled(),
        ),
    }
    for name in ("enabled", "benchmark", "deterministic", "allow_tf32"):
        with contextlib.suppress(RuntimeError):  # The last, once its newer settings have been used.
            settings[name] = getattr(torch.backends.cudnn, name)
    return settings


def _set_gpu_settings(torch: Any, wanted: dict[str, Any]) -> None:
    """Only those that differ, since some slow every operation or import much."""
    for name, value in wanted.items() - _gpu_settings(torch).items():
        if name == "device":
            torch.set_default_device(None if value == "cpu" else value)
        elif name == "algorithms":
            torch.use_deterministic_algorithms(value[0], warn_only=value[1])
        else:
            setattr(torch.backends.cudnn, name, value)


def set_torch(torch: Any, state: tuple[Any, ...]) -> None:
    torch.set_default_dtype(state[0])
    torch.set_float32_matmul_precision(state[2])
    _set_gpu_settings(torch, state[4])
    set_torch_in_thread(torch, state)


def set_torch_in_thread(torch: Any, state: tuple[Any, ...]) -> None:
    torch.set_grad_enabled(state[1])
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
    _set_gpu_settings(torch, {"device": state[4]["device"]})


def reduce_tensor(tensor: Any) -> Any:
    """As an array of integers of the same width, since numpy lacks some of torch's types."""
    if (met := autograd.met_tensors.get()) is not None:
        met.append(tensor)
        return int, ()
    if (sources := autograd.captured.sources_of(tensor)) is not None:
        return autograd.boundary, (tensor.detach(), *sources), vars(tensor) or None, None, None, _set_attributes
    if tensor.grad_fn is not None and autograd.is_cut(tensor):
        return reduce_to_a_cut(tensor)
    if tensor.grad_fn is not None or autograd.has_a_tangent(tensor) or autograd.captured.is_left_out(tensor):
        raise pickle.PicklingError(
            "it would lose the graph that leads to its parameters. Use `.detach()`, or compute it and its gradient "
            "inside fn."
        )
    if has_hooks(tensor):
        raise pickle.PicklingError("it would lose its gradient hooks. Apply them inside fn, or to the result.")
    torch = sys.modules["torch"]
    if tensor.requires_grad:
        autograd.sent_leaves.add(tensor)
    if tensor.requires_grad and tensor.layout is not torch.strided:  # torch's own pickle drops the flag.
        return _as_kind, (tensor.detach(), type(tensor), True), _state_of(tensor), None, None, _set_attributes
    if not _is_plain(tensor):
        return NotImplemented
    array = _when_ready(tensor).detach().cpu().view(getattr(torch, _SAME_WIDTH[tensor.element_size()])).numpy()
    arguments = array, type(tensor), tensor.dtype, tensor.requires_grad, *[tensor.device.index] * tensor.is_cuda
    return _tensor, arguments, _state_of(tensor), None, None, _set_attributes


def reduce_to_a_cut(tensor: Any, *sources: Any) -> Any:
    arguments = tensor.detach(), autograd.comes_from_strangers(tensor), *sources
    return autograd.cut, arguments, vars(tensor) or None, None, None, _set_attributes


def view_of_tensor(tensor: Any) -> gpu_arrays.View | None:
    """None also for one that `reduce_tensor` refuses."""
    if not (_is_plain(tensor) and tensor.is_cuda and tensor.numel()) or tensor.grad_fn or has_hooks(tensor):
        return None
    if autograd.has_a_tangent(tensor) or autograd.met_tensors.get() is not None:
        return None
    if autograd.captured.is_left_out(tensor):
        return None
    if tensor.requires_grad:
        autograd.sent_leaves.add(tensor)
    torch, storage = sys.modules["torch"], tensor.untyped_storage()
    memory = torch.empty(0, dtype=torch.uint8, device=tensor.device).set_(storage)
    place = tensor.storage_offset(), tuple(tensor.shape), tensor.stride()
    arguments = place, type(tensor), tensor.dtype, tensor.requires_grad
    return gpu_arrays.View(
        storage.data_ptr(), memory, _view, arguments, (_state_of(tensor), None, None, _set_attributes)
    )


def _view(memory: Any, place: tuple[Any, ...], kind: Any, dtype: Any, requires_grad: bool) -> Any:
    tensor = memory.new_empty(0, dtype=dtype).set_(memory.untyped_storage(), *place)
    return _as_kind(tensor, kind, requires_grad)


def _as_kind(tensor: Any, kind: Any, requires_grad: bool) -> Any:
    tensor = tensor.requires_grad_(requires_grad) if type(tensor) is kind else kind(tensor, requires_grad)
    if requires_grad:
        autograd.received_leaves[id(tensor)] = tensor
    return tensor


def _when_ready(tensor: Any) -> Any:
    """A copy waits only for its own stream, and the user's code may be on another."""
    if tensor.is_cuda:
        gpu_arrays.wait_for_devices()
    return tensor


def can_take_gradients(tensor: Any) -> bool:
    """From a call. Hooks would not travel, and transforms and forward mode have ways of their own."""
    is_hooked = has_hooks(tensor) and not autograd.is_cut(tensor)
    return not (is_hooked or autograd.is_under_a_transform(tensor) or autograd.has_a_tangent(tensor))


@contextlib.contextmanager
def under(state: tuple[Any, ...]) -> Iterator[None]:
    """This thread's grad mode and autocast are those of an earlier `get_torch`."""
    before = get_torch(torch := sys.modules["torch"])
    try:
        set_torch_in_thread(torch, state)
        yield
    finally:
        set_torch_in_thread(torch, before)


def has_hooks(tensor: Any) -> bool:
    return bool(hooks_of(tensor))


def hooks_of(tensor: Any) -> list[dict[int, Any]]:
    """Those of its tables of hooks that have any."""
    return [each for each in (tensor._backward_hooks, getattr(tensor, "_post_accumulate_grad_hooks", None)) if each]


def _is_plain(tensor: Any) -> bool:
    torch = sys.modules["torch"]
    if type(tensor) not in (torch.Tensor, torch.nn.Parameter) or tensor.layout is not torch.strided:
        return False
    is_odd = tensor.is_quantized or tensor.is_nested or tensor.is_conj() or tensor.is_neg()
    return not is_odd and (tensor.is_cuda or (tensor.device.type == "cpu" and tensor.numel() > 0))


def _state_of(tensor: Any) -> dict[str, Any]:
    return {**vars(tensor), "grad": tensor.grad if tensor.is_leaf else None}


def mark_of_tensor(tensor: Any) -> Any:
    """Its version counter would miss a write through `.data`, or by a kernel of the user's."""
    if not (_is_plain(tensor) and tensor.is_cuda):
        return None
    torch = sys.modules["torch"]
    checksum = gpu_arrays.checksum(words_of(tensor), lambda count: torch.arange(count, device=tensor.device))
    return tuple(tensor.shape), str(tensor.dtype), tensor.requires_grad, checksum, _state_of(tensor)


def words_of(tensor: Any) -> Any:
    """One of a single element counts as contiguous with any stride, which `view` would refuse."""
    torch, flat = sys.modules["torch"], tensor.detach().contiguous().as_strided([tensor.numel()], [1])
    return flat.view(torch.int8 if tensor.element_size() % 4 else torch.int32)


def _on_gpu(tensor: Any, index: int) -> Any:
    """Each process numbers its devices from 0, so the sender's number may be none of this one's."""
    count = sys.modules["torch"].cuda.device_count()
    if not (count or gpu_arrays.is_gpu_required):
        return tensor
    return _when_ready(tensor.cuda(index if 0 < index < count else None))


def _tensor(array: np.ndarray, kind: Any, dtype: Any, requires_grad: bool, gpu: int | None = None) -> Any:
    tensor = sys.modules["torch"].from_numpy(array).view(dtype)
    tensor = tensor if gpu is None else _on_gpu(tensor, gpu)
    return _as_kind(tensor, kind, requires_grad)


def _set_attributes(obj: Any, state: dict[str, Any]) -> None:
    for name, value in state.items():
        setattr(obj, name, value)


def is_tensor(value: Any) -> bool:
    return issubclass(type(value), getattr(sys.modules.get("torch"), "Tensor", ()))


def has_a_graph(value: Any) -> bool:
    return is_tensor(value) and value.grad_fn is not None


def is_a_leaf(value: Any) -> bool:
    """Whether it is a tensor at which gradients end."""
    return is_tensor(value) and value.requires_grad and value.grad_fn is None


def array_of(value: Any) -> np.ndarray | None:
    """The numbers of a tensor that is nothing else, and whose sum has numpy's bits. Or None."""
    torch = sys.modules.get("torch")
    if not torch or type(value) is not getattr(torch, "Tensor", None) or str(value.dtype) not in _DTYPES:
        return None
    is_dense = value.layout is torch.strided and str(value.device) in ("cpu", "cuda:0") and not value.is_nested
    if not is_dense or value.requires_grad or vars(value) or not value.is_contiguous() or value.is_neg():
        return None
    if any(getattr(value, "names", ())):
        return None
    if value.is_cuda and not _when_ready(value).isfinite().all():  # Opposite infinities give another NaN there.
        return None
    array: np.ndarray = value.cpu().numpy()
    # Of two different NaNs, torch and numpy may keep different ones.
    return None if array.dtype.kind == "f" and not value.is_cuda and np.isnan(array.max(initial=0)) else array


def tensor_over(array: Any, *, is_on_gpu: bool = False) -> Any:
    tensor = importlib.import_module("torch").from_numpy(array)
    return _on_gpu(tensor, 0) if is_on_gpu else tensor


def numbers_of(tensor: Any) -> tuple[np.ndarray, bool]:
    """Any tensor's values, and whether they were widened from short floats, most of which numpy lacks."""
    dense = _when_ready(tensor).detach().cpu().to_dense()
    is_short = dense.is_floating_point() and dense.itemsize < 4
    return (dense.float() if is_short else dense).numpy(), is_short


def is_torchs(value: Any) -> bool:
    return any(base.__module__.startswith("torch.") for base in type(value).__mro__)


def memory_of_tensor(tensor: Any) -> np.ndarray | None:
    """As integers of the same width. None unless it is a tensor in this process's memory, and nothing more."""
    if not (is_tensor(tensor) and _is_plain(tensor)) or tensor.is_cuda or tensor.requires_grad or vars(tensor):
        return None
    array: np.ndarray = tensor.view(getattr(sys.modules["torch"], _SAME_WIDTH[tensor.element_size()])).numpy()
    return array


def plain_copy(tensor: Any, *, frees_graphs: bool) -> Any:
    """None if `deepcopy` is needed. That would take all the storage behind a view, and fail on a loss's graph.

    The copy of a graph is a cut. It leads to that graph, unless it is to be pickled and so `frees_graphs`.
    """
    if tensor.is_leaf and tensor.grad is not None:
        return None
    if vars(tensor) or (tensor.is_leaf and tensor.requires_grad):
        return None
    if not tensor.requires_grad or autograd.is_under_a_transform(tensor):
        return _when_ready(_when_ready(tensor).clone())
    values = _when_ready(_when_ready(tensor).detach().clone())
    return autograd.cut(values, frees_graphs and autograd.comes_from_strangers(tensor), *[tensor] * (not frees_graphs))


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


def torchs_generator(torch: Any) -> dict[str, GlobalGenerator]:
    def state() -> object:
        """There are no generators of GPUs until CUDA has started, and this must not start it."""
        # Under a transform or a mode of the user's, such as `torch.func.grad`, `numpy` would give a wrapper's data.
        with torch._C._DisableFuncTorch(), torch._C._DisableTorchDispatch(), torch._C.DisableTorchFunction():
            on_cpu = torch.get_rng_state().numpy().tobytes()
        return on_cpu, sum(each.get_offset() for each in torch.cuda.default_generators)

    homes = [torch, torch.random]
    return {"torch": GlobalGenerator(homes, "manual_seed", state, "set_rng_state", torch.get_rng_state, "initial_seed")}


def reload_script_function(function: Any, _: object) -> Any:
    """It is only code, and loads as a module that is called in the same way."""
    return _load_script, (function.save_to_buffer(),)


def _load_script(saved: bytes) -> Any:
    return importlib.import_module("torch").jit.load(io.BytesIO(saved))
