"""The options of a call, which `treefold.map_reduce`, `Cluster.map_reduce` and `Cluster.submit` all take."""

import inspect
import numbers
import os
import re
from collections.abc import Callable, Container, Iterable, Sequence
from types import FunctionType, MethodType
from typing import Annotated, Any, TypedDict, TypeVar, cast, get_args

from treefold._ops.arguments import check_arguments
from treefold._ops.bad_items import OnError
from treefold._ops.initial import NO_INITIAL
from treefold._report.model import Progress
from treefold._sizes import parse_size

MOST_NAME_LENGTH = 200
_URL = re.compile(r"(\w+::)*[A-Za-z][A-Za-z0-9+.-]*:/")
_STORES_URL = re.compile(r"(s3a?|gs|az|azure|abfss?)://[^/:?#]+(/[^?#]*)?$")
"""With one slash too, as `Path` leaves it, and with fsspec's chains."""
ProgressOption = bool | Callable[[Progress], None] | None
_Function = TypeVar("_Function", bound=Callable[..., Any])


class CallOptions(TypedDict, total=False):
    """Each has its type, its default and its line of `help()`."""

    initial: Annotated[Any, NO_INITIAL, "the result is `op(initial, root)`, or `initial` itself if there are no items."]
    out: Annotated[
        Any, None, "an array, such as Zarr's, that gets the result and is returned. Or, for a tuple, `(None, array)`."
    ]
    progress: Annotated[
        ProgressOption, None, "True, False, or a callback that takes a `Progress`. None is a bar, if there is a screen."
    ]
    name: Annotated[str | None, None, "what `treefold status` and the log call the job. By default, `fn`'s name."]
    priority: Annotated[int, 0, "on a shared cluster, a free core goes to the job with the highest."]
    timeout: Annotated[float | None, None, "seconds after which the call raises `JobTimeout`."]
    threads_per_worker: Annotated[
        int, 1, "the size of each worker's BLAS and OpenMP pools. It can change the bits of `fn`."
    ]
    ranks_per_worker: Annotated[
        int | None, None, "each worker is an MPI job of so many ranks. All call `fn`, and all but rank 0 return None."
    ]
    gpus_per_worker: Annotated[
        float, 0, "how many GPUs each worker gets and sees. With a fraction, such as 0.25, workers share a device."
    ]
    memory_per_item: Annotated[
        int | str | None, None, 'what one item needs, in bytes or as in "30GB". A node runs no more at once than fit.'
    ]
    rebalance: Annotated[bool, True, "False moves no item just to fill idle cores, so nodes send fewer partials."]
    costs: Annotated[
        Iterable[float] | None, None, "a hint of each item's cost, in any unit. By default, what the last call showed."
    ]
    # This makes a hung item cost seconds, and not the 30 to 600 s before it is stopped. It is off because two copies at
    # once can corrupt a file that fn writes. Turn it on if fn has no side effects. See journal/switches.md.
    speculate: Annotated[bool, False, "True lets an item that is slow run on a second node at the same time."]
    retries: Annotated[
        int, 2, "the further attempts at an item after a crash, an `OSError`, a `MemoryError` or a failed program."
    ]
    retry_on: Annotated[
        type[Exception] | tuple[type[Exception], ...], (), "more types of exception to retry, as `OSError` is."
    ]
    on_error: Annotated[
        OnError | None, None, "`on_error(item, exception)` gives the value of an item at which `fn` raises or crashes."
    ]
    # Nothing checks what this lists, so a value that depends on it would follow the schedule.
    # Turn it on for work arrays that fn overwrites. See journal/switches.md.
    scratch: Annotated[
        list[Any] | tuple[Any, ...] | bool,
        False,
        "the captured objects and cached functions that `fn` may write to, or True for all.",
    ]
    setup: Annotated[
        Callable[[], object] | None,
        None,
        "a function that each worker calls first, for a setting that cannot travel.",
    ]
    # This finds a setting that did not travel, such as state in compiled code. It is off because it copies the inputs
    # and runs fn in the caller first. Turn it on for a new program or cluster. See journal/switches.md.
    verify: Annotated[int, 0, "how many items to map in this process too. A difference raises `EnvironmentMismatch`."]
    checkpoint: Annotated[
        str | os.PathLike[str] | None,
        None,
        "a folder, or a URL like `s3://bucket/path`, to save the work in. The same call resumes from it after a death.",
    ]
    same_inputs: Annotated[
        bool, False, "True vouches that what `fn` reads from files or servers has not changed since the last save."
    ]
    ignore_files: Annotated[
        Sequence[str | os.PathLike[str]],
        (),
        'patterns, as in `["logs/*"]`, for files that `fn` writes and that may be lost, changed or left unfinished.',
    ]
    check_op: Annotated[bool, True, "False if `op` depends on the grouping, and the tree's value is wanted."]


_OPTIONS = {name: get_args(annotation) for name, annotation in inspect.get_annotations(CallOptions).items()}
_DEFAULTS = {name: default for name, (_, default, _) in _OPTIONS.items()}
NOT_FOR_IMAP = {
    **dict.fromkeys(["initial", "check_op"], "it has no op"),
    "out": "it has no sum to store. Write each value in the loop",
    **dict.fromkeys(["rebalance", "costs"], "it deals the items in order, as cores come free"),
    **dict.fromkeys(["checkpoint", "same_inputs"], "it keeps no values. To resume, pass the items that are left"),
}
NOT_FOR_PERSIST = {
    **dict.fromkeys(["initial", "check_op"], "it has no op"),
    **dict.fromkeys(["checkpoint", "same_inputs"], "its values do not outlast this process"),
    "out": "its values stay on the nodes",
    "verify": "its values do not come to this process",
}
NOT_WITH_RANKS = {
    "checkpoint": "a save cannot yet tell which files the ranks have used",
    "gpus_per_worker": "ranks cannot yet be given GPUs of their own",
    "on_error": "one rank cannot stand in for an item while the others wait for it",
    "verify": "this process is no group of ranks",
}


def for_imap(fn: object, options: CallOptions) -> CallOptions:
    return _without_op("imap", NOT_FOR_IMAP, fn, options)


def for_persist(fn: object, options: CallOptions) -> CallOptions:
    return _without_op("persist", NOT_FOR_PERSIST, fn, options)


def _without_op(call: str, not_for_it: dict[str, str], fn: object, options: CallOptions) -> CallOptions:
    if refused := options.keys() & not_for_it.keys():
        raise TypeError(f"{call} takes no {min(refused)}=, since {not_for_it[min(refused)]}")
    if not callable(fn):
        raise TypeError(f"fn must be callable, not {type(fn).__name__}; the order is (fn, items)")
    given = with_defaults(options, not_for_it)
    check_arguments(fn, fn, given["setup"], given["on_error"])
    return given | {"check_op": False}


def with_defaults(options: CallOptions, without: Container[str] = ()) -> CallOptions:
    if unknown := options.keys() - _DEFAULTS.keys():
        names = ", ".join(name for name in _DEFAULTS if name not in without)
        raise TypeError(f"got an unexpected keyword argument {min(unknown)!r}; the options are {names}")
    given: dict[str, Any] = _DEFAULTS | dict(options)
    if not isinstance(scratch := given["scratch"], bool | list | tuple):
        raise TypeError(f"scratch must be True or a list, as in scratch=[work], not {type(scratch).__name__}")
    for name, least in (("verify", 0), ("threads_per_worker", 1)):
        if type(given[name]) is not int or given[name] < least:
            raise ValueError(f"{name} must be a whole number of at least {least}, not {given[name]!r}")
    if (folder := given["checkpoint"]) is not None and not (isinstance(folder, str | os.PathLike) and folder):
        raise TypeError(f"checkpoint must be the path of a folder or a URL, not {folder!r}")
    if folder is not None:
        is_a_stores_url(os.fsdecode(folder))
    if not (isinstance(patterns := given["ignore_files"], list | tuple) and all(map(_is_a_pattern, patterns))):
        raise TypeError(f'ignore_files must be a list of patterns, as in ignore_files=["logs/*"], not {patterns!r}')
    if type(given["same_inputs"]) is not bool:
        raise TypeError(f"same_inputs must be True or False, not {given['same_inputs']!r}")
    given["retry_on"] = kinds = given["retry_on"] if isinstance(given["retry_on"], tuple) else (given["retry_on"],)
    for kind in kinds:
        if not (isinstance(kind, type) and issubclass(kind, Exception)):
            raise TypeError(f"retry_on must be a subclass of Exception or a tuple of them, not {kind!r}")
    gpus = given["gpus_per_worker"]
    if not (_is_an_amount(gpus) and (gpus < 1 or gpus % 1 == 0)):
        raise ValueError(f"gpus_per_worker must be a whole number, or a fraction between 0 and 1, not {gpus!r}")
    _check_ranks(given)
    item_bytes(cast(CallOptions, given))
    if not isinstance(name := given["name"], str | None):
        raise TypeError(f"name must be text, not {type(name).__name__}")
    if name and not (name.isprintable() and len(name) <= MOST_NAME_LENGTH):
        raise ValueError(
            f"name must be one line of at most {MOST_NAME_LENGTH} printable characters, not {name[:300]!r}"
        )
    if type(given["priority"]) is not int or abs(given["priority"]) >= 2**63:
        raise ValueError(f"priority must be a whole number of at most 18 digits, not {given['priority']!r}")
    return cast(CallOptions, given)


def is_a_stores_url(place: str) -> bool:
    """False for a path. It refuses any other URL, rather than make a folder of it."""
    if _URL.match(place) and not _STORES_URL.match(place):
        raise ValueError(
            f"{place!r} is neither a folder nor the URL of an object store, such as s3://bucket/path, "
            "gs://bucket/path or az://container/path. Give a URL as text, since a Path drops one of its slashes"
        )
    return bool(_URL.match(place))


def _check_ranks(given: dict[str, Any]) -> None:
    if (ranks := given["ranks_per_worker"]) is None:
        return
    if type(ranks) is not int or ranks < 1:
        raise ValueError(f"ranks_per_worker must be None or a whole number of at least 1, not {ranks!r}")
    for name, why in NOT_WITH_RANKS.items():
        if given[name] != _DEFAULTS[name]:
            raise TypeError(f"ranks_per_worker cannot be combined with {name}=, since {why}")


def processes_per_worker(given: CallOptions) -> int:
    return given["ranks_per_worker"] or 1


def cores_per_worker(given: CallOptions) -> int:
    return given["threads_per_worker"] * processes_per_worker(given)


def name_of_job(fn: object, options: CallOptions) -> str:
    own = fn.__name__ if isinstance(fn, FunctionType | MethodType) and fn.__name__.isidentifier() else ""
    return options.get("name") or own[:MOST_NAME_LENGTH]


def item_bytes(given: CallOptions) -> int:
    size = given["memory_per_item"]
    if isinstance(size, str):
        try:
            size = parse_size(size)
        except ValueError as error:
            raise ValueError(f"memory_per_item: {error}") from None
    if size is not None and not _is_an_amount(size):
        raise ValueError(f'memory_per_item must be a number of bytes or a size such as "30GB", not {size!r}')
    return int(size or 0)


def _is_a_pattern(value: object) -> bool:
    text = os.fspath(value) if isinstance(value, os.PathLike) else value
    return isinstance(text, str) and text != "" and "\0" not in text


def _is_an_amount(value: object) -> bool:
    return isinstance(value, numbers.Real) and not isinstance(value, bool) and 0 <= float(value) < 2**62


def shows_options(without: Container[str] = (), **defaults: Any) -> Callable[[_Function], _Function]:
    """Puts the options in the place of a function's `**options`, for `help()`. `defaults` are where its own differ."""

    def decorate(function: _Function) -> _Function:
        signature, kind = inspect.signature(function), inspect.Parameter.KEYWORD_ONLY
        *own, _ = signature.parameters.values()
        options = [
            inspect.Parameter(name, kind, default=defaults.get(name, default), annotation=annotation)
            for name, (annotation, default, _) in _OPTIONS.items()
            if name not in without
        ]
        vars(function)["__signature__"] = signature.replace(parameters=[*own, *options])
        lines = (f"{name}: {meaning}" for name, (_, _, meaning) in _OPTIONS.items() if name not in without)
        function.__doc__ = "\n".join([inspect.cleandoc(function.__doc__ or ""), "", *lines])
        return function

    return decorate
