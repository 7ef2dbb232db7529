"""The stored format. Each sample was written once, by `write_sample` or the second, and must never be written again."""

import collections
import dataclasses
import datetime
import decimal
import enum
import fractions
import json
import operator
import os
import pathlib
import shutil
import struct
import subprocess
import sys
import types

import numpy as np
import pytest
from blake3 import blake3

import treefold
from treefold._stores.checkpoint import files
from treefold._stores.checkpoint.durable import Encoded, decode, loaded_class
from treefold._stores.checkpoint.entry import Index, Part
from treefold._stores.checkpoint.folder import CheckpointFolder
from treefold._stores.checkpoint.folder_entry import FolderEntry

SAMPLE = pathlib.Path(__file__).parent / "format_1"
Shot = collections.namedtuple("Shot", "x y")


@dataclasses.dataclass(frozen=True, slots=True)
class Stack:
    fold: int


class Wave(enum.Enum):
    P = 1


FORMS = {
    "plain": [None, True, 7, "é\udcff"],
    "numbers": (-(3**50), -0.0, struct.unpack(">d", bytes.fromhex("fff8000000000123"))[0], 1 - 2j),
    "texts": [
        b"\0\xff",
        decimal.Decimal("1.10"),
        fractions.Fraction(-1, 3),
        datetime.date(2024, 2, 29),
        pathlib.Path("a/b"),
    ],
    "arrays": [
        np.arange(6, dtype="f4").reshape(2, 3),
        np.arange(24.0).reshape(2, 3, 4).transpose(1, 2, 0),
        np.zeros((0, 3), ">i2"),
        np.array(5.0),
        np.array([(1, [2.0, 3.0])], [("n", "u1"), ("at", "f8", 2)]),
        np.array(["ab", "c"]),
        np.array(["2024-01-01"], "M8[D]"),
    ],
    "scalars": [np.float32(0.1), np.bool_(True), np.complex64(1j), np.str_("x"), np.str_("")],
    "sets": [{1}, frozenset([(2, "b")])],
    "mappings": [
        collections.Counter("aab"),
        collections.OrderedDict(b=1, a=2),
        collections.defaultdict(list, {(1, 2): [3]}),
    ],
    "records": [Shot(1.5, 2), Stack(3), Wave.P, types.SimpleNamespace(a=1)],
}


def write_sample():
    def migrate(shot):
        return {
            "image": np.full((2, 3), shot / 7),
            "shots": treefold.Collect(shot),
            "forms": FORMS if not shot else None,
        }

    treefold.map_reduce(migrate, treefold.add, range(21), checkpoint=SAMPLE)


def described(value):
    """With types, bits and the order of memory."""
    if isinstance(value, np.ndarray | np.generic):
        return type(value), value.dtype, value.shape, value.strides if value.size else (), value.tobytes()
    if isinstance(value, dict):
        return type(value), getattr(value, "default_factory", None), described([*value.items()])
    if isinstance(value, list | tuple):
        return type(value), [*map(described, value)]
    return type(value), struct.pack("d", value) if type(value) is float else repr(value)


@pytest.fixture
def sample(tmp_path):
    """With the modes that a save gives, which git does not keep."""
    for path in shutil.copytree(SAMPLE, tmp_path / "saved").glob("*/*"):
        path.chmod(0o644)
    return tmp_path / "saved"


def test_the_sample_of_version_1_is_read(sample):
    read = treefold.read_checkpoint(sample)
    image = treefold.serial_map_reduce(lambda shot: np.full((2, 3), shot / 7), np.add, range(21))
    assert (read.items, read.count, read.bad_items) == (range(21), 21, {})
    assert described(read.value) == described({"image": image, "shots": [*range(21)], "forms": FORMS})


def test_a_file_is_what_the_manual_says(tmp_path):
    encoded = Encoded([np.ones(3, "u1"), np.arange(2.0)], loaded_class)
    files.Content(encoded.tree, encoded.arrays).write(tmp_path / "file")
    first, checksum, rest = (data := (tmp_path / "file").read_bytes()).split(b"\n", 2)
    assert (first, checksum.decode()) == (b"treefold checkpoint 1", blake3(rest).hexdigest())
    assert json.loads(rest.partition(b"\n")[0]) == [
        "list",
        [["array", "'|u1'", [3], [], 0], ["array", "'<f8'", [2], [], 64]],
    ]
    assert data[192:] == b"\1\1\1".ljust(64, b"\0") + np.arange(2.0).tobytes()


@pytest.mark.parametrize("name", FORMS)
def test_each_form_comes_back_as_it_was(tmp_path, name):
    encoded = Encoded(FORMS[name], loaded_class)
    files.Content(encoded.tree, encoded.arrays).write(tmp_path / "file")
    loaded = FolderEntry(tmp_path)._read("file")
    value = decode(loaded.data, loaded.arrays, loaded_class, stand_ins=False)
    assert described(value) == described(FORMS[name])
    assert all(each.flags.writeable and each.flags.aligned for each in value if type(each) is np.ndarray)


def new_forms():
    near, image = Stack([1]), np.arange(3.0)
    return {
        "shared": types.SimpleNamespace(near=near, bins=[near, Stack([1])], images={"a": image, "b": image}),
        "window": types.SimpleNamespace(part=treefold.Window([1.0], 2, 9) + treefold.Window([3.0], 7, 9)),
        "text": "\ud83d\ude00",
        "records": np.zeros(2, np.dtype([("live", "i1"), ("x", "f8")], align=True)),
        "long": np.longlong(7),
    }


def write_second_sample(folder):
    entry, encoded = CheckpointFolder(folder).new_entry(), Encoded(new_forms(), loaded_class)
    part = Part((0, 1), entry.store(files.Content(encoded.tree, encoded.arrays, encoded.version), "value"))
    entry.commit(Index(1.8e9, 1, [part], part, {}, [], [], "", 0, []))
    entry.release()


@pytest.mark.parametrize("is_the_sample", [True, False])
def test_types_and_shared_parts_come_back(tmp_path, is_the_sample):
    if is_the_sample:
        shutil.copytree(SAMPLE.with_name("format_2"), tmp_path / "saved")
    else:
        write_second_sample(tmp_path / "saved")
    got, expected = treefold.read_checkpoint(tmp_path / "saved").value, new_forms()
    shared, window = got["shared"], got["window"].part
    assert shared.near is shared.bins[0] is not shared.bins[1] and shared.images["a"] is shared.images["b"]
    assert type(window) is treefold.Window and np.array_equal(window + window, 2 * expected["window"].part)
    assert (got["text"], type(got["long"])) == (expected["text"], np.longlong)
    assert got["records"].dtype.isalignedstruct and got["records"].dtype == expected["records"].dtype


STATIONS = """
import operator, sys, treefold
class Station:
    def __init__(self, name, line):
        self.name, self.line, self.shot = name, line, None
        self._hash = {}
    def __hash__(self):
        return self._hash
    def __eq__(self, other):
        return (self.name, self.line) == (other.name, other.line)
    def __repr__(self):
        return self.name + "!"
if sys.argv[2] == "1":
    with treefold.Cluster.local(1, 1) as cluster:
        cluster.map_reduce(lambda i: {{Station("ANMO", i): i}}, operator.or_, range(4), checkpoint=sys.argv[1])
else:
    assert treefold.read_checkpoint(sys.argv[1]).value == {{Station("ANMO", i): i for i in range(4)}}
"""


@pytest.mark.parametrize(
    "kept", ["hash(name)", "hash(('station', line, name))", "hash(repr(self))", "hash((line, self.shot))"]
)
def test_a_key_that_keeps_its_hash_is_found_under_another_seed(tmp_path, kept):
    (script := tmp_path / "stations.py").write_text(STATIONS.format(kept))
    for seed in "12":
        subprocess.check_call(
            [sys.executable, script, tmp_path / "saved", seed], env=os.environ | {"PYTHONHASHSEED": seed}
        )


def test_what_would_come_back_otherwise_is_refused():
    noted = collections.OrderedDict()
    noted.unit = "m"
    with pytest.raises(treefold.NotSerializable, match="OrderedDict with attributes"):
        Encoded(noted, loaded_class)


def test_views_of_one_array_come_back_as_views(tmp_path):
    image = np.arange(12.0).reshape(3, 4)
    encoded = Encoded(expected := [image[::-1, 1], np.ones(2), image, image[1:].T], loaded_class)
    files.Content(encoded.tree, encoded.arrays, encoded.version).write(tmp_path / "a.value")
    loaded = FolderEntry(tmp_path)._read("a.value")
    got = decode(loaded.data, loaded.arrays, loaded_class, stand_ins=False)
    got[2] += 1
    image += 1
    assert described(got) == described(expected)


@pytest.mark.parametrize("kind", [set, frozenset])
def test_a_set_of_numbers_keeps_its_order_and_goes_on_alike(cluster, tmp_path, kind):
    def fn(shot):
        return kind({shot * 7 % 8 << 10, 8 + shot * 3 % 8 << 10})

    first, resumed = (cluster.map_reduce(fn, operator.or_, range(8), checkpoint=tmp_path) for _ in range(2))
    saved = treefold.read_checkpoint(tmp_path).value
    assert [*first] != [*kind([*first])]
    assert [*saved] == [*resumed] == [*first] and [*saved | {1 << 20}] == [*first | {1 << 20}]


@pytest.mark.parametrize("slots", ["", "01" * 3, "0101" + "00" * 6, "010101" + "02" * 5, "00" * 5 + "010101"])
def test_slots_that_make_no_sound_table_give_a_plain_set(slots):
    members = decode(["set", [0, 1, 2], slots], memoryview(b""), loaded_class, stand_ins=False)
    assert all(each in members for each in range(3)) and len(members) == 3 and 8 not in members


@pytest.mark.parametrize("name", ["float16", "bfloat16"])
def test_a_tensor_comes_back(name):
    torch = pytest.importorskip("torch")
    encoded = Encoded(tensor := torch.tensor([[1.5, float("inf")]], dtype=getattr(torch, name)), loaded_class)
    value = decode(encoded.tree, encoded.arrays[0].data, loaded_class, stand_ins=False)
    assert value.dtype == tensor.dtype and torch.equal(value, tensor)


def test_a_reader_without_the_classes_gets_stand_ins():
    shot, stack, wave, _ = decode(
        Encoded(FORMS["records"], loaded_class).tree, memoryview(b""), lambda *_: None, stand_ins=True
    )
    assert (shot.x, shot, stack.fold, wave) == (1.5, (1.5, 2), 3, "P")
    tree = Encoded({Stack(1): {Stack(2)}, Stack(3): 4}, loaded_class).tree
    keyed = decode(tree, memoryview(b""), lambda *_: None, stand_ins=True)
    assert [key.fold for key in keyed] == [1, 3] and keyed[[*keyed][1]] == 4


@pytest.mark.parametrize(
    "tree",
    [
        ["array", "'|O'", [1], [], 0],
        ["object", [], [], "subprocess", "Popen"],
        ["object", [], [], "this", "s"],
        ["eval", "1"],
    ],
)
def test_no_form_makes_what_is_not_data(tree):
    with pytest.raises(ValueError):
        decode(tree, memoryview(bytearray(8)), loaded_class, stand_ins=False)


@pytest.mark.parametrize("pattern", ["format", "*/*.index"])
def test_a_newer_version_is_refused_by_name_and_left_alone(cluster, sample, pattern):
    def contents():
        return {path: path.is_file() and path.read_bytes() for path in sample.rglob("*")}

    for path in sample.glob(pattern):
        path.write_bytes(path.read_bytes().replace(b"checkpoint 1", b"checkpoint 2"))
    before = contents()
    with pytest.raises(ValueError, match="checkpoint format 2"):
        treefold.read_checkpoint(sample)
    with pytest.raises(ValueError, match="checkpoint format 2"):
        cluster.map_reduce(abs, max, range(9), checkpoint=sample)
    assert contents() == before


def test_reading_creates_nothing(tmp_path):
    with pytest.raises(FileNotFoundError, match="no sum to read yet"):
        treefold.read_checkpoint(tmp_path / "saved")
    assert os.listdir(tmp_path) == []
