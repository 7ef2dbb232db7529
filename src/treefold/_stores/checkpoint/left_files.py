"""A resumed item writes nothing again, so a save is used only if every file that its items left is as they left it."""

import contextlib
import os
import re
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Iterator
from typing import NamedTuple

from treefold._guards.evidence.states import (
    A_LINK,
    ADDED,
    AT_THE_END,
    BYTES,
    FOLDER,
    LEFT,
    LOGGED,
    MADE,
    MARKER,
    MISSING,
    OUTPUTS_LINK,
    PARTS,
    REMOVED,
    Addition,
    Use,
    claim_of,
    content_of,
    is_of_a_file,
    size_in,
    state_of,
)
from treefold._shipping.pack.ignored_files import IgnoredFiles
from treefold._stores.checkpoint.contents import FileContents, StatesOnNodes, contents_among
from treefold._system.file_stamps import opened, times_at, with_any_ctime

_FILES_AT_ONCE, _PARTS_A_CLAIM = 2000, 64
_OWN_NOTE, _LONGEST_NOTE_BYTES = re.compile(rb"(?<![\w/])treefold: "), 1 << 16
"""How treefold's own records begin. Every restart logs some."""


class LeftFile(NamedTuple):
    path: str
    states: Collection[str]
    """The last that a saved item saw. There are several if they fell within a tick of the file system's clock."""
    parts: list[Addition] | None = None
    """What it must still hold, if it may have grown."""


def left_files(uses: Iterable[Use]) -> Iterator[LeftFile]:
    by_path = defaultdict[str, list[Use]](list)
    for use in uses:
        if use.how in (LEFT, ADDED, REMOVED):
            by_path[use.name].append(use)
    for path, its_uses in by_path.items():
        yield from _as_last_left(path, its_uses)


def _as_last_left(path: str, uses: list[Use]) -> Iterator[LeftFile]:
    """Sections are saved in any order. Each node may append to a file of its own under the one name."""
    written = [use.state for use in uses if use.how == LEFT and is_of_a_file(use.state)]
    removals = [_ctime_in(use.state) for use in uses if use.how == REMOVED]

    def last(states: list[str]) -> tuple[str, ...]:
        latest = max(map(_ctime_in, states), default=0)
        gone = [MISSING] * any(each >= latest for each in removals)
        return *(each for each in states if _ctime_in(each) == latest), *gone

    since, copies = max(map(_ctime_in, written), default=0), defaultdict[int, list[Addition]](list)
    for addition in (Addition.parse(use.state) for use in uses if use.how == ADDED):
        if _ctime_in(addition.times) >= since:
            copies[addition.inode].append(addition)
    for additions in copies.values():
        parts = _fewest_that_cover(additions)
        has_a_gap = bool(written) and parts[0].start > 0
        yield LeftFile(path, last([*written, *(each.times for each in additions)]), None if has_a_gap else parts)
    if written and not copies:
        yield LeftFile(path, last(written))


def _fewest_that_cover(additions: list[Addition]) -> list[Addition]:
    """A task's part of a shared file also has what other workers added meanwhile."""
    parts: list[Addition] = []
    for each in sorted(additions, key=lambda each: (each.start, -each.stop)):
        if not parts or each.stop > parts[-1].stop:
            if len(parts) > 1 and each.start <= parts[-2].stop:
                parts.pop()
            parts.append(each)
    return parts


class LeftFiles:
    def __init__(self, states_on_nodes: StatesOnNodes, contents: FileContents, ignored: IgnoredFiles) -> None:
        self._states_on_nodes, self._contents, self._ignored = states_on_nodes, contents, ignored

    def some_changed(self, uses: Collection[Use]) -> list[str]:
        """Paths. There may be a million, so nodes are asked only of those that this machine does not see unchanged."""
        files = [each for each in left_files(uses) if not self._ignored.matches(each.path)]
        if links := self._moved_links(uses, files) or self._changed_links(uses) or self._changed_logs(uses):
            return links
        doubted = [each for each in files if times_at(each.path) not in each.states]
        digests = contents_among(uses if doubted else ())
        batches = (doubted[at : at + _FILES_AT_ONCE] for at in range(0, len(doubted), _FILES_AT_ONCE))
        return next(filter(None, (self._changed_among(each, digests) for each in batches)), [])

    def lost_markers(self, uses: Collection[Use]) -> list[str]:
        """One that a further task has made sure of, or used, marks nothing."""
        made = {use.name for use in uses if use.how == MARKER and not self._ignored.matches(use.name)}
        made -= {use.name for use in uses if (use.how, use.state) == (MARKER, FOLDER)}
        return sorted(path for path in made if state_of(LEFT, path) == MISSING)

    def added_to(self, uses: Iterable[Use]) -> set[str]:
        """But for the file of the process's stderr, to which every restart adds treefold's own notes."""
        paths = {use.name for use in uses if use.how in (ADDED, LOGGED)}
        return {path for path in paths if not self._ignored.matches(path)} - {os.path.realpath("/proc/self/fd/2")}

    def some_grown(self, uses: Collection[Use]) -> list[str]:
        """Of a finished call. What follows it would find later rounds' rows there, in ways that nothing can watch."""
        known, copies = {path: set[str]() for path in self.added_to(uses)}, Counter[str]()
        for path, states, _ in left_files(use for use in uses if use.name in known):
            known[path].update(filter(is_of_a_file, states))
            copies[path] += 1
        for how, path, state in (use for use in uses if use.name in known):
            if how == LOGGED or state.startswith(AT_THE_END):
                known[path].add(Addition.parse(state).times if how == LOGGED else state.removeprefix(AT_THE_END))

        def has_grown(path: str, now: str) -> bool:
            """If each node has a file of its own, one may have reached another's size, so the mtime counts too."""
            words = 1 + (path in on_own_disks)
            if not is_of_a_file(now) or now.split()[:words] in [each.split()[:words] for each in known[path]]:
                return False
            is_here = now.split()[:2] == here[path].split()[:2]
            size = max(map(size_in, filter(None, known[path])), default=0)
            return not (is_here and _has_only_own_notes(path, size, is_text=not copies[path]))

        here = {path: times_at(path) for path in known}
        elsewhere = [(LEFT, path) for path, count in copies.items() if count > 1 or here[path] not in known[path]]
        batches = (elsewhere[at : at + _FILES_AT_ONCE] for at in range(0, len(elsewhere), _FILES_AT_ONCE))
        found = zip(elsewhere, (now for batch in batches for now in self._states_on_nodes(batch)), strict=True)
        seen = {*here.items(), *((path, now) for (_, path), states in found for now in states)}
        on_own_disks = {path for path, now in seen if copies[path] > 1 and now.split()[:2] != here[path].split()[:2]}
        return sorted({path for path, now in seen if has_grown(path, now)})

    def _changed_among(self, files: list[LeftFile], digests: dict[Use, set[str]]) -> list[str]:
        changed, rewritten, grown = set[str](), dict[Use, set[str]](), list[Use]()
        for file, found in zip(files, self._states_on_nodes([(LEFT, each.path) for each in files]), strict=True):
            now = {each.partition(" -> ")[0] for each in found if is_of_a_file(each)}
            sizes = {size_in(each) for each in file.states if is_of_a_file(each)}
            as_long = [each for each in now if size_in(each) in sizes]
            if not now.isdisjoint(file.states) or (as_long and sizes == {0}):
                continue
            saved = {_bytes_in(it) for each in file.states for it in digests.get(Use(BYTES, file.path, each), ())}
            if parts := file.parts:
                groups = (parts[at : at + _PARTS_A_CLAIM] for at in range(0, len(parts), _PARTS_A_CLAIM))
                grown += (Use(PARTS, file.path, claim_of(each)) for each in groups)
            elif saved and as_long:
                rewritten |= {Use(BYTES, file.path, each): saved for each in as_long}
            elif {*map(with_any_ctime, now)}.isdisjoint(map(with_any_ctime, file.states)):
                changed.add(file.path)
        if changed:  # No file need be read.
            return sorted(changed)
        contents = self._contents.now([*rewritten, *grown])
        same = {each.name for each, saved in rewritten.items() if _bytes_in(contents.get(each, "")) in saved}
        return sorted({each.name for each in rewritten} - same | {each.name for each in grown if each not in contents})

    def _changed_logs(self, uses: Iterable[Use]) -> list[str]:
        """The caller has written these, and nodes need not see them."""
        parts = (each for each in uses if each.how == LOGGED and not self._ignored.matches(each.name))
        return sorted({it.name for it in parts if not content_of(PARTS, it.name, claim_of([Addition.parse(it.state)]))})

    def _changed_links(self, uses: Collection[Use]) -> list[str]:
        """Among the symbolic links that items have made."""
        left, removed = defaultdict[str, set[str]](set), {use.name for use in uses if use.how == REMOVED}
        for how, name, state in uses:
            if how == LEFT and state.startswith(A_LINK) and not self._ignored.matches(name):
                left[name] |= {state, MISSING} if name in removed else {state}
        doubted = [(MADE, name) for name, states in left.items() if state_of(MADE, name) not in states]
        batches = (doubted[at : at + _FILES_AT_ONCE] for at in range(0, len(doubted), _FILES_AT_ONCE))
        found = (now for batch in batches for now in self._states_on_nodes(batch))
        return sorted(name for (_, name), now in zip(doubted, found, strict=True) if left[name].isdisjoint(now))

    def _moved_links(self, uses: Iterable[Use], files: list[LeftFile]) -> list[str]:
        """One may lead to each node's own disk, or be gone with the work folder that held it."""
        links, moved = [*{use for use in uses if use.how == OUTPUTS_LINK}], dict[str, tuple[str, str]]()
        links = [each for each in links if state_of(OUTPUTS_LINK, each.name) != each.state]
        for link, now in zip(links, self._states_on_nodes([each[:2] for each in links]), strict=True):
            if link.state not in now and now != {MISSING}:
                moved[link.state] = link.name, max(now)
        changed = []
        for path in (each.path for each in files if moved):
            if (target := path if path in moved else os.path.dirname(path)) in moved:
                name, new_path = (each + path.removeprefix(target) for each in moved[target])
                changed += [name] * (not self._ignored.matches(new_path))
        return changed


def _has_only_own_notes(path: str, start: int, *, is_text: bool) -> bool:
    """A power cut may have turned the last into zeros."""
    with contextlib.suppress(OSError), opened(os.fsencode(path)) as held, open(held, "rb", closefd=False) as file:
        if file.seek(start) < os.fstat(file.fileno()).st_size:
            lines = iter(lambda: file.readline(_LONGEST_NOTE_BYTES), b"")
            return all(_OWN_NOTE.search(line) or (is_text and line.endswith(b"\0")) for line in lines)
    return False


def _ctime_in(times: str) -> int:
    return int(times.split()[2])


def _bytes_in(content: str) -> str:
    """Its last word is the reader's rights."""
    return content.rpartition(" ")[0]
