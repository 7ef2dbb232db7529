"""Fetches from the driver what no code names: a global, a module or an environment variable, as it is first used."""

import contextlib
import os
from typing import Any, Protocol

from treefold._errors import NotSerializable
from treefold._shipping.loading.environ import reads
from treefold._shipping.loading.importer import FORKED, finder
from treefold._shipping.loading.namespaces import ABSENT, Namespaces, is_in_an_import
from treefold._shipping.loading.process import JobVariables
from treefold._shipping.pack import questions
from treefold._shipping.pack.identity import Space
from treefold._shipping.pack.question import Answer, Ask, Question
from treefold._shipping.pack.reach import label
from treefold._shipping.pack.settings import digests_of_variables


class _Job(Protocol):
    namespaces: Namespaces
    environment: JobVariables
    part_count: int

    def namespace(self, space: Space) -> dict[str, Any]: ...
    def load_later_parts(self, count: int) -> None: ...


class Fetcher:
    def __init__(self, job: _Job, ask: Ask) -> None:
        self._job, self._ask, self._pid = job, ask, os.getpid()
        self._asked: set[Question[Any]] = set()
        self._bundles: set[int] = set()
        self._imports_copies: dict[tuple[Space, str], Any] = {}
        self._names: dict[Space, list[str]] = {}
        self._other_variables: set[str] = set()
        """These two are what a fork would have to fetch."""

    def enter(self) -> None:
        finder.fetch, finder.before_fork, reads.fetch = self._fetch_file, self._before_fork, self._fetch_variable

    def leave(self) -> None:
        finder.fetch, finder.before_fork, reads.fetch = lambda name: None, lambda: None, lambda name: None

    def add_bundles(self, numbers: list[int]) -> None:
        add_bundles([each for each in numbers if each not in self._bundles], self._ask)
        self._bundles.update(numbers)

    def fetch_global(self, space: Space, name: str | None) -> Any:
        """It goes into its namespace. Only an import that cannot wait for that is given a copy of its own."""
        job = self._job
        for each in self._names.get(space, ()) if os.getpid() != self._pid else ():
            if name in (None, each) and each not in job.namespace(space):
                raise NotSerializable(f"a forked child used `{label(space, each)}`. {FORKED}")
        parts, names = self._ask_once(questions.Globals(space, name)) or (0, [])
        while name and is_in_an_import() and job.part_count < parts:
            # Parts load in one order, and one that another worker has asked for may need the half-imported module.
            if name in job.namespace(space):
                return ABSENT
            for value in self._ask(questions.CopyForAnImport(space, name, job.part_count)):
                self._asked.discard(questions.Globals(space, name))
                return self._imports_copies.setdefault((space, name), value)
            try:
                job.load_later_parts(job.part_count + 1)
            except AttributeError as error:
                raise NotSerializable(
                    f"a module that fn loads by name looks up `{label(space, name)}` at its top level, and that cannot "
                    "arrive before the module is whole. Name the module in an import statement."
                ) from error
        job.load_later_parts(parts)
        held = job.namespace(space) if len(names) > 1 else {}
        for each in filter(held.__contains__, names):  # This puts them into the caller's order.
            held[each] = held.pop(each)
        return ABSENT

    def hinted_names(self, space: Space) -> list[str | None]:
        """See `_shipping/pack/hinted_names`. A fork cannot ask, and so needs all."""
        if os.getpid() != self._pid:
            return [None]
        return [*(self._ask_once(questions.HintedNames(space, self._job.part_count)) or ())]

    def _fetch_variable(self, name: str) -> None:
        if os.getpid() != self._pid and name in self._other_variables:
            raise NotSerializable(f"a forked child read ${name}. {FORKED}")
        if answer := self._ask_once(questions.Variable(name)):
            self._job.environment.add({name: answer[0]})

    def _fetch_file(self, module: str) -> None:
        if os.getpid() != self._pid and module in self._names:
            raise NotSerializable(f"a forked child used `{module}`. {FORKED}")
        self.add_bundles(self._ask_once(questions.BundlesFor(module)) or [])

    def _before_fork(self) -> None:
        """A child cannot ask. So it gets what `globals()` would fetch, and the names of the globals that it lacks."""
        finder.prepare_for_a_fork(self._ask_once)
        if not self._job.namespaces.is_loading:
            for space in list(self._job.namespaces.listed):
                self.fetch_global(space, None)
            self._names = self._ask_once(questions.GlobalNames()) or self._names
            for space, name in self._job.namespaces.homes_left_empty():
                self.fetch_global(space, name)
            digests = tuple(digests_of_variables().items())
            self._other_variables = self._ask_once(questions.OtherVariables(digests)) or self._other_variables

    def _ask_once(self, question: Question[Answer]) -> Answer | None:
        if question not in self._asked:
            with contextlib.suppress(LookupError):  # No task is running.
                answer = self._ask(question)
                self._asked.add(question)
                return answer
        return None


def add_bundles(numbers: list[int], ask: Ask) -> None:
    for number in numbers:
        finder.add(ask(questions.Bundle(number)))
