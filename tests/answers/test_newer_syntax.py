"""Type hints, aliases, generics and lazy imports, in a script and in a user's module."""

import sys
import textwrap

import pytest
from program_tables import Program

# Nothing that is sent may drag these along.
PRELUDE = """
import abc, typing
if typing.TYPE_CHECKING:
    from pandas import DataFrame
unrelated = threading.Lock()
"""

# Each defines `Shot`, which is made from a number and keeps it as `x`.
CLASSES = {
    "dataclass": (11, "@dataclasses.dataclass\nclass Shot:\n    x: int\n    tags: list[str] | None = None"),
    "slots": (11, "@dataclasses.dataclass(frozen=True, slots=True)\nclass Shot:\n    x: int"),
    "mutable slots": (11, "@dataclasses.dataclass(slots=True)\nclass Shot:\n    x: int"),
    "__slots__": (11, "class Shot:\n    __slots__ = ('x',)\n    def __init__(self, x: int):\n        self.x = x"),
    "NamedTuple": (11, "class Shot(typing.NamedTuple):\n    x: int\n    y: float = 0.0"),
    "ABC": (
        11,
        """
        class Base(abc.ABC):
            @abc.abstractmethod
            def __init__(self, x: int) -> None: ...
        class Shot(Base):
            x: int
            def __init__(self, x: int) -> None:
                self.x = x
        """,
    ),
    "cached_property": (
        11,
        """
        class Shot:
            def __init__(self, given: int) -> None:
                self.given = given
            @functools.cached_property
            def x(self) -> int:
                return self.given
        """,
    ),
    "NewType": (
        11,
        "Id = typing.NewType('Id', int)\nclass Shot:\n    def __init__(self, x: Id):\n        self.x = Id(x)",
    ),
    "quoted self-reference": (11, "@dataclasses.dataclass\nclass Shot:\n    x: int\n    next: 'Shot | None' = None"),
    "generic": (12, "class Shot[T: int, *Rest]:\n    def __init__(self, x: T):\n        self.x = x"),
    "generic dataclass": (12, "@dataclasses.dataclass\nclass Box[T]:\n    x: T\nclass Shot(Box[int]):\n    pass"),
    "generic NamedTuple": (12, "class Shot[T](typing.NamedTuple):\n    x: T"),
    "alias in a field": (12, "type Number = int | float\n@dataclasses.dataclass\nclass Shot:\n    x: Number"),
    "type parameter's default": (13, "@dataclasses.dataclass\nclass Shot[T = int]:\n    x: T"),
    "self-reference": (14, "@dataclasses.dataclass\nclass Shot:\n    x: int\n    next: Shot | None = None"),
    "self-reference in a NamedTuple": (14, "class Shot(typing.NamedTuple):\n    x: int\n    next: Shot | None = None"),
    "unimported hint": (14, "@dataclasses.dataclass(slots=True)\nclass Shot:\n    x: int\n    table: DataFrame = None"),
    "unimported hint in a method": (
        14,
        "class Shot:\n    def __init__(self, x: DataFrame) -> Shot:\n        self.x = x",
    ),
}

AS_ITEM_INPUT_AND_RESULT = """
def program(run):
    captured = Shot(10)
    shots = run(lambda shot: [Shot(shot.x + captured.x)], operator.add, [Shot(i) for i in range(COUNT)])
    return [(type(shot) is Shot, shot.x) for shot in shots]
"""

FUNCTIONS = {
    "hints that fn reads": (
        11,
        """
        @dataclasses.dataclass
        class Shot:
            x: int
            next: "Shot | None" = None
        def scale(shot: Shot, by: float) -> list[int]: ...
        fn = lambda i: [(str(typing.get_type_hints(Shot)), str(typing.get_type_hints(scale)))]
        """,
    ),
    "TypedDict": (
        11,
        "class Pick(typing.TypedDict):\n    x: int\nfn = lambda i: [Pick(x=i), set(Pick.__annotations__)]",
    ),
    "TypedDict by a call, and its heir": (
        11,
        """
        Pick = typing.TypedDict("Pick", {"x": int}, total=False)
        class Timed(Pick):
            time: float
        fn = lambda i: [Pick(x=i), Timed(time=i), Timed.__required_keys__, Timed.__optional_keys__, Pick.__total__]
        """,
    ),
    "alias": (12, "type Vector = list[float]\ndef fn(x: Vector):\n    return [x, str(Vector.__value__)]"),
    "recursive alias": (12, "type Tree = int | list[Tree]\ndef fn(x: Tree):\n    return [x, str(Tree.__value__)]"),
    "aliases of each other": (12, "type A = list[B]\ntype B = list[A] | int\ndef fn(x: A) -> B:\n    return x"),
    "alias of aliases": (
        12,
        "type Land = int\ntype Tree = Land | list[Tree]\ntype Pair[T] = tuple[T, Land]\n"
        "fn = lambda i: [Tree.__value__ == Land | list[Tree], typing.get_args(Pair.__value__)[1].__value__ is int]",
    ),
    "sentinel": (
        15,
        "DEAD = sentinel('DEAD')\n"
        "program = lambda run: [x is DEAD for x in run(lambda i: [DEAD if i % 2 else i], operator.add, range(4))]",
    ),
    "generic alias": (12, "type Pair[T] = tuple[T, T]\ndef fn(x: Pair[int]):\n    return [str(Pair[int])]"),
    "alias of an unimported name": (12, "type Table = DataFrame\ndef fn(x: Table):\n    return x"),
    "generic function": (12, "def fn[T, **P](x: T) -> T:\n    return [x, T.__name__]"),
    "bound that is not imported": (12, "def fn[T: DataFrame](x: T) -> T:\n    return x"),
    "unimported hint": (14, "def fn(x: DataFrame) -> DataFrame:\n    return x"),
    "unimported hint under a decorator": (14, "@functools.cache\ndef fn(x: DataFrame):\n    return x"),
    "hint of a local": (
        14,
        "def make():\n    def fn(x: Later):\n        return x\n    return fn\n    Later = int\nfn = make()",
    ),
    "lazy import": (15, "lazy import colorsys\nfn = lambda i: [colorsys.rgb_to_yiq(i, 0, 0)]"),
    "lazy from": (15, "lazy from fractions import Fraction\nfn = lambda i: Fraction(i, 7)"),
    "lazy import of a submodule": (15, "lazy import xml.sax.saxutils\nfn = lambda i: xml.sax.saxutils.escape('<')"),
    "lazy import that is missing": (
        15,
        "lazy import not_installed\nfn = lambda i: i if i >= 0 else not_installed.solve(i)",
    ),
    "lazy import of the user's": (15, "lazy import late\nfn = lambda i: late.GAIN * i\n# file: late.py\nGAIN = 3"),
    "lazy import, then set": (
        15,
        "lazy from late import scale\nimport late\nlate.GAIN = 10\nfn = lambda i: scale(i)\n"
        "# file: late.py\nGAIN = 3\nscale = lambda i: GAIN * i",
    ),
    "lazy import, read by name": (15, "lazy import colorsys\nfn = lambda i: eval('COLORSYS'.lower()).__name__"),
}


def since(rows, last_lines=""):
    return pytest.mark.parametrize(
        "program",
        [
            pytest.param(
                Program(PRELUDE + textwrap.dedent(text) + last_lines),
                id=name.replace(" ", "_"),
                marks=pytest.mark.skipif(sys.version_info < (3, minor), reason=f"needs Python 3.{minor}"),
            )
            for name, (minor, text) in rows.items()
        ],
    )


@since(CLASSES, AS_ITEM_INPUT_AND_RESULT)
def test_classes(check, program):
    check.same(program)


@since(FUNCTIONS)
def test_functions(check, program):
    check.same(program)
