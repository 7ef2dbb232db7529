"""A resumed item prints and logs nothing. So output that cannot be compared is saved, and played again."""

import errno
import zlib
from collections.abc import Callable
from typing import NamedTuple

import msgspec
import numpy as np

from treefold._engine.core import ranges
from treefold._report.transcript import Line, Transcript
from treefold._stores.checkpoint.entry import Entry
from treefold._stores.checkpoint.files import Content, Damaged
from treefold._stores.checkpoint.script import script

_PIECE_BYTES, _HELD_BYTES = 4 << 20, 32 << 20
"""How much goes into a file, and how much stays in memory in case the entry is removed."""


class _OnDisk(NamedTuple):
    entry: Entry
    name: str

    def content(self) -> Content:
        try:
            loaded = self.entry.load(self.name)
        except Damaged as error:
            raise OSError(errno.EIO, f"the saved items' output is lost, since {error}") from None
        return Content(loaded.data, [np.frombuffer(loaded.arrays, np.uint8)])


class KeptOutput:
    def __init__(self) -> None:
        self.transcript = Transcript()
        self.play: Callable[[Line, bool], None] = lambda line, has_been_here: None
        self._pieces: list[Content | _OnDisk] = []
        self._held_bytes, self._fleeting = 0, set[Content]()

    @property
    def has_any(self) -> bool:
        return bool(self._pieces or self.transcript.lines)

    def store(self, entry: Entry) -> list[str]:
        """The names of its files. It may raise `OSError`."""
        self._seal()
        names = []
        for at, piece in enumerate(self._pieces):
            if isinstance(piece, Content):
                names.append(entry.store(piece, "output"))
            else:
                names.append(piece.name if entry.has(piece.name) else entry.store(piece.content(), "output"))
            if isinstance(piece, _OnDisk) or piece in self._fleeting:
                self._pieces[at] = _OnDisk(entry, names[-1])
        self._fleeting.clear()
        return names

    def _seal(self) -> None:
        lines, size = list[Line](), 0
        for left in reversed(range(len(self.transcript.lines))):
            lines.append(self.transcript.lines.popleft())
            if (size := size + len(lines[-1].data)) >= _PIECE_BYTES or not left:
                self._add_piece(script.run, lines)
                lines, size = [], 0

    def _add_piece(self, run: str, lines: list[Line]) -> None:
        data = zlib.compress(msgspec.msgpack.encode(lines), 1)
        self._pieces.append(piece := Content(run, [np.frombuffer(data, np.uint8)]))
        self._held_bytes += len(data)
        if self._held_bytes > _HELD_BYTES:
            self._fleeting.add(piece)

    def adopt(self, entry: Entry, names: list[str], resumed: ranges.Ranges) -> bool:
        """Play and keep a save's output, but for that of items that are not resumed. False if there is none."""
        for name in names:
            loaded = entry.load(name)
            saved = msgspec.msgpack.decode(zlib.decompress(loaded.arrays), type=list[Line])
            spans = {each for each in {line.span for line in saved} if not each or ranges.intersect(resumed, [each])}
            lines = [line for line in saved if line.span in spans]
            if len(lines) == len(saved):
                self._pieces.append(_OnDisk(entry, name))
            elif lines:
                self._add_piece(loaded.data, lines)
            for line in lines:
                self.play(line, loaded.data == script.run or line.serial in script.played)
                script.played.update([line.serial] * bool(line.stream))
        return bool(self._pieces)
