"""A key that keeps its hash in a field is found in every process, although their strings have other hashes."""

import pytest
from program_tables import Program, table

import treefold

CHANNEL = """
class Channel:
    {members}
    def __init__(self, station, gain):
        self.station, self.gain = station, gain
        {keep}
    def __hash__(self):
        {read}
    def __eq__(self, other):
        return (self.station, self.gain) == (other.station, other.gain)
    def __repr__(self):
        return f"{{self.station}}*{{self.gain}}"
"""
LOOKING_UP = """
TABLE = {Channel("ANMO", 1): 10}
items = [Channel("ANMO", shot % 2) for shot in range(COUNT)]
def program(run):
    found = run(lambda item: [TABLE.get(Channel("ANMO", 1)), TABLE.get(item), item in {Channel("ANMO", 1)}],
                operator.add, items)
    counts = run(lambda item: {Channel("KONO", 2): 1}, lambda a, b: {key: a[key] + b[key] for key in a}, items)
    return found, counts.get(Channel("KONO", 2))
"""


def channel(keep="", read="return self._hash", members=""):
    return CHANNEL.format(keep=keep, read=read, members=members)


CLASSES = {
    "of a tuple": channel("self._hash = hash((station, gain))"),
    "in slots, with its class": channel(
        "self._hash = hash((gain, type(self), station))", members="__slots__ = 'station', 'gain', '_hash'"
    ),
    "of each": channel("self._hash = hash(station) ^ hash(gain)"),
    "of its text": channel("self._hash = hash(repr(self))"),
    "on first use": channel(
        "self._hash = None", "self._hash = self._hash or hash((self.station, self.gain)); return self._hash"
    ),
    "in a cached property": channel(members="_hash = functools.cached_property(lambda self: hash(self.station))"),
    "that is a long number of its own": channel("self.number = 2**60 + gain", "return hash(self.number)"),
    "in a frozen dataclass": """
@dataclasses.dataclass(frozen=True)
class Channel:
    station: str
    gain: int
    def __post_init__(self):
        object.__setattr__(self, "_hash", hash((self.station, self.gain)))
    def __hash__(self):
        return self._hash
""",
    "of numbers and a tag": channel("self.station = 0; self._hash = hash(('channel', self.station, gain))"),
    "of numbers and a global tag": "TAGS = ('channel',)"
    + channel("self.station = 0; self._hash = hash((*TAGS, self.station, gain))"),
    "of numbers and its class's tag": channel(
        "self.station = 0; self._hash = hash((gain, self.TAG))", members="TAG = 'channel'"
    ),
    "of numbers, beside a text": channel("self._hash = hash((gain,))"),
    "that is only a field's name": channel(
        "self.hash, self.size = 'c0ffee', 5 * 10**9", "return hash((self.station, self.size))"
    ),
    "in a frozen dataclass with slots": """
@dataclasses.dataclass(frozen=True, slots=True)
class Channel:
    station: str
    gain: int
    _hash: int = dataclasses.field(init=False, compare=False)
    def __post_init__(self):
        object.__setattr__(self, "_hash", hash(self.station))
    def __hash__(self):
        return self._hash
""",
    "that it works out again as it loads": channel(
        "self._hash = hash(station.lower())",
        members="def __setstate__(self, state): self.__init__(state['station'], state['gain'])",
    ),
    "in a frozen dict": """
class Channel(dict):
    def __init__(self, station, gain):
        super().__init__(station=station, gain=gain)
        self.__hash = hash(frozenset(self.items()))
    def __hash__(self):
        return self.__hash
""",
    "that its pickle leaves out": channel(
        "self._hash = hash(station.lower())", members="__reduce__ = lambda self: (Channel, (self.station, self.gain))"
    ),
}


@table({name: text + LOOKING_UP for name, text in CLASSES.items()})
def test_a_key_that_keeps_its_hash_is_found(check, program):
    check.same(program)


@table(
    {
        "objects that equal only themselves": """
            class Station:
                def __init__(self, name):
                    self._hash, self.name = hash(name.lower()), name
                def __hash__(self):
                    return self._hash
            items = [Station(f"S{shot}") for shot in range(COUNT)]
            DEAD = set(items[::2])
            fn = lambda station: [station in DEAD]
        """,
    }
)
def test_other_keys_that_keep_their_hashes(check, program):
    check.same(program)


@table(
    {
        "nodes that know their parents and children": """
            class Node:
                def __init__(self, name, parent=None):
                    self.name, self.parent, self.children = name, parent, []
                    self._hash = hash((name, parent))
                    if parent:
                        parent.children.append(self)
                def __hash__(self):
                    return self._hash
                def __eq__(self, other):
                    return (self.name, self.parent) == (other.name, other.parent)
            line = Node("line", Node("survey"))
            items = [Node(f"shot {shot}", line) for shot in range(COUNT)]
            fn = lambda node: [node in {Node("shot 1", Node("line", Node("survey")))}]
        """,
    }
)
def test_one_whose_hash_leads_back_to_it_is_refused(check, program):
    check.refused(program, treefold.NotSerializable, "a Node keeps its hash in a field")


@pytest.mark.parametrize(
    "text",
    [
        channel("self._hash = hash(station.lower())"),
        channel("self.station = 0; self._hash = hash(f'{self.station}:{gain}')"),
        channel("self._hash = hash(station.lower())", members="def __setstate__(self, new): self.__dict__.update(new)"),
        channel("self.station = 0; self._hash = hash(str(gain + 1))"),
        channel("self.station = 0; key = ('channel', gain + 1); self._hash = hash(key)"),
        channel("self.station = 0; self._hash = hash(self.key())", members="key = lambda self: ('a', self.gain + 1)"),
        channel("self.station = 0; self._hash = hash((type(self), gain + 1))"),
        channel("self.station, self.depth = 0, math.nan; self._hash = hash((self.depth, gain + 1))"),
        channel("name = station; self._hash = hash((gain + 1, name))"),
        channel("self.station = None; self._hash = hash((self.station, gain + 1))"),
        channel("self._hash = hash((round(gain, ndigits=3), 7))"),
    ],
    ids=[
        "a method's result",
        "numbers as text",
        "a state that is only copied",
        "the text of a number",
        "a tag in a variable",
        "a tag in a method",
        "its class",
        "a NaN",
        "a parameter by another name",
        "None",
        "numbers that are no fields",
    ],
)
def test_one_whose_hash_cannot_be_worked_out_again_is_refused(check, text):
    program = Program(text + LOOKING_UP)
    check.refused(program, treefold.NotSerializable, "a Channel keeps its hash in a field")
