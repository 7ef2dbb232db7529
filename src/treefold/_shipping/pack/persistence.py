"""What a job's manifest says of persisted values, and how those are pickled."""

import contextlib
import functools
import marshal
import sys
import types
from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import Any, NamedTuple, Protocol

import numpy as np

from treefold._engine.core.parcels import SeriesId
from treefold._python.objects import ATOMS, CODE, CONSTANTS, HEAP_TYPE, referents, walk
from treefold._shipping.pack.caches import CACHE, recipe_of, results_in
from treefold._shipping.pack.identity import Originals, ResultPickler, Space, globals_of
from treefold._shipping.pack.packages import is_importable, is_library_module, is_user_module, top_of
from treefold._shipping.pack.pickling import by_name
from treefold._shipping.pack.question import Question
from treefold._values.ownership import Origins
from treefold._values.views import Views
from treefold._values.window import Window

_WITH_PLAIN_TYPES = {"abc", "collections", "datetime", "enum", "functools", "pathlib", "treefold", "types", "typing"}


class Columns(NamedTuple):
    """How items are made of persisted values, and of the plain items that the caller sends."""

    series: list[SeriesId | None]
    """With None for a plain column. If there are several of those, the caller sends tuples."""
    names: dict[SeriesId, str]
    is_zipped: bool
    block: int = 0
    """For `accumulate`: an item is an index and so many rows."""
    live: Mapping[SeriesId, tuple[int, int]] = {}
    """Each with how many values it has, and how many buffers its recipe has. Those end the job's, in this order."""
    scratch: tuple[SeriesId, ...] = ()
    """The live ones that `fn` may write to."""
    has_on_error: bool = False
    is_their_first_build: bool = False
    lasting: tuple[SeriesId, ...] = ()
    """The plain ones that a worker may keep loaded. They hold libraries' objects, and nothing of any job's."""
    named: Mapping[SeriesId, Mapping["Name", int]] = {}
    """Where the code in each one's values lies in the job's root of that name."""

    def rows(self, plain: Sequence[Any], values: dict[SeriesId, list[Any]]) -> list[Any]:
        if not self.is_zipped:
            return next(iter(values.values()))
        others = zip(*plain, strict=True) if self.series.count(None) > 1 else iter([plain])
        return [*zip(*(next(others) if each is None else values[each] for each in self.series), strict=True)]


class Persistence(NamedTuple):
    keeps: SeriesId = 0
    """If not 0, `fn`'s values stay on the nodes as this series, and an item's value is only their digest."""
    reads: Columns | None = None


Name = int | tuple[Space, bytes | str]
"""What a value refers to: an object by its token, or a namespace and a function's code or a name in it."""


class Named:
    """The caller's things that some values refer to. They live as long as those, so no token can pass to another."""

    def __init__(self, *others: "Named") -> None:
        self.objects: dict[int, Any] = {token: obj for each in others for token, obj in each.objects.items()}
        self.code: dict[Name, Any] = {}
        """What a value cannot bring by itself. It travels with each call that reads them, and so do its globals."""
        self.spaces: dict[Space, dict[str, Any]] = {key: held for each in others for key, held in each.spaces.items()}
        for name, obj in (entry for each in others for entry in each.code.items()):
            is_reloaded = type(name) is tuple and type(name[1]) is str and self.code.get(name, obj) is not obj
            self.code[id(obj) if is_reloaded else name] = obj

    def places_of(self, other: "Named") -> dict[Name, int]:
        """Among this one's code, which has all of the other's."""
        by_id, by_key = ({key: at for at, key in enumerate(keys)} for keys in (map(id, self.code.values()), self.code))
        return {name: by_id[id(obj)] if id(obj) in by_id else by_key[name] for name, obj in other.code.items()}

    def add(self, names: Iterable[Name], originals: Originals) -> None:
        """It passes over what only workers have."""
        for name in names:
            match name:
                case int() if (obj := originals.object_of(name, None)) is not None:
                    self.objects[name] = obj
                    if _is_stateless(obj) or (callable(obj) and recipe_of(obj)):
                        self.code[name] = obj
                case (space, bytes() as data) if space in originals.spaces or space in sys.modules:
                    code, self.spaces[space] = marshal.loads(data), originals.namespace(space)
                    cells = tuple(types.CellType() for _ in code.co_freevars)
                    self.code[name] = types.FunctionType(code, self.spaces[space], closure=cells)
                case (str() as module, str() as qualname) if module in sys.modules:
                    with contextlib.suppress(AttributeError):
                        self.code[name] = by_name(module, qualname)


class CarriedRecipe(Protocol):
    """That of live values, as a job that reads them sees it."""

    buffer_sizes: list[int]
    digests: bytes
    requirements: dict[str, str]

    def blocks(self) -> list[memoryview]: ...
    def follow(self, gained: Named, read: Callable[[Any, Any], Any]) -> None: ...
    def answering(self) -> Callable[[Question[Any]], list[memoryview]]: ...


class HeldInputs(NamedTuple):
    """What packing has to know."""

    persistence: Persistence = Persistence()
    named: Named = Named()
    most_page_items: int = sys.maxsize
    recipes: Mapping[SeriesId, CarriedRecipe] = {}


class ValueCodec(Originals):
    """A value outlasts its job. So it has the state of each of the caller's objects in it, as well as their tokens."""

    def __init__(self, job: Originals) -> None:
        super().__init__()
        self._job, self.had, self.before_copying, self.filled = job, job.had, job.before_copying, None
        self._pickles_alike = functools.cache(_pickles_alike)
        self._named: set[Name] = set()
        self._code: set[tuple[Space, types.CodeType]] = set()
        self.objects, self.spaces, self.local = job.objects, job.spaces, dict(job.local)
        self.pinned, self.trial_of_results = job.pinned, job.trial_of_results

    @property
    def origins(self) -> Origins | None:
        return self._job.origins

    def names(self) -> list[Name]:
        """Of all that the values which it has dumped refer to."""
        return [*self._named, *((space, marshal.dumps(code, 2)) for space, code in self._code)]

    def note_code_in(self, values: list[Any]) -> list[Any]:
        """For values that are not pickled. It gives their parts, and `names` then has the user's code among those."""

        def parts_of(obj: Any) -> Iterable[Any]:
            if (kind := type(obj)) is np.ndarray:
                return obj.ravel().tolist() if obj.dtype.hasobject else ()
            if (kind is dict and _is_a_modules(obj)) or issubclass(
                kind, types.ModuleType | types.FrameType | types.CodeType
            ):
                return ()
            if issubclass(kind, type):
                is_own = not (is_library_module(obj.__module__) or self.token_of(obj) or is_importable(obj))
                return [*vars(obj).values(), *obj.__bases__] * is_own
            if callable(obj) and recipe_of(obj):  # A compiler's own objects are a great many.
                return [getattr(obj, "__wrapped__", None), *(results_in(obj) if type(obj) is CACHE else ())]
            return [kind, *referents(obj)]

        parts = [*walk(values, parts_of, ends=())]
        for each in parts:
            if issubclass(type(each), CODE):
                self._note_code(each)
        return parts

    def pickler(self, views: Views | None = None) -> ResultPickler:
        return ResultPickler(self, self._note_code, views)

    def pickles_alike(self, kind: type) -> bool:
        return self._pickles_alike(kind)

    def token_of(self, obj: Any) -> int | None:
        if token := super().token_of(obj):
            self._named.add(token)
        return token

    def is_lent(self, obj: Any) -> bool:
        return not _is_stateless(obj)

    def original(self, token: int) -> Any:
        return self._job.original(token)

    def namespace(self, space: Space) -> dict[str, Any]:
        return self._job.namespace(space)

    def _note_code(self, obj: Any) -> None:
        if (kind := type(obj)) is types.FunctionType:
            if (space := self.space_of(obj.__globals__)) and not is_library_module(space):
                self._code.add((space, obj.__code__))
        elif issubclass(kind, types.ModuleType) and is_user_module(obj.__name__):
            self._named.add((obj.__name__, ""))
        if callable(obj) and is_user_module(getattr(obj, "__module__", None)) and is_importable(obj):
            self._named.add((obj.__module__, obj.__qualname__))


def _is_a_modules(held: dict[Any, Any]) -> bool:
    """A search of all modules takes milliseconds, so the one that it names comes first."""
    if type(name := held.get("__name__")) is not str:
        return False

    def is_its_home(module: Any) -> bool:
        return issubclass(type(module), types.ModuleType) and globals_of(module) is held

    return is_its_home(sys.modules.get(name)) or any(map(is_its_home, sys.modules.copy().values()))


def _pickles_alike(kind: type) -> bool:
    """A library's object may hold a random name, an address or memory that was never set."""

    def is_plain(base: type) -> bool:
        if (module := str(base.__module__)) == "builtins":  # An extension's class may claim to be.
            return not base.__flags__ & HEAP_TYPE
        return top_of(module) in _WITH_PLAIN_TYPES or not is_library_module(module)

    return (
        kind in ATOMS
        or kind in (np.ndarray, np.void, Window)
        or issubclass(kind, CONSTANTS)
        or all(map(is_plain, kind.__mro__))
    )


def _is_stateless(obj: Any) -> bool:
    return type(obj) is object or (issubclass(type(obj), CONSTANTS) and not hasattr(obj, "__code__"))
