"""Jobs that keep their identity up to date, as their workers ask for more."""

import math
import pickle
from collections.abc import Callable, Iterable
from typing import Any

import numpy as np

from treefold._options import CallOptions
from treefold._shipping.call.packed_job import PackedJob
from treefold._shipping.call.recipes import RecordedJob
from treefold._shipping.pack import questions
from treefold._shipping.pack.question import Question
from treefold._stores.checkpoint.identity import Identity, types_in
from treefold._stores.checkpoint.script import array_task


class IdentifiedJob(PackedJob):
    def __init__(
        self,
        fn: Callable[[Any], Any],
        op: Callable[[Any, Any], Any],
        items: Iterable[Any],
        options: CallOptions,
        **given: Any,
    ) -> None:
        super().__init__(fn, op, items, options, **given)
        self._roots = {
            "fn": fn,
            "op": op,
            "setup": options["setup"],
            "numpy's error callback": np.geterrcall(),
            "the type of initial": types_in(self.delivery.initial),
            "threads_per_worker": options["threads_per_worker"],
            "check_op": options["check_op"],
            "scratch=True": options["scratch"] is True,
            "gpus_per_worker": math.ceil(options["gpus_per_worker"]),
            "on_error": options["on_error"],
            "its task of a job array": array_task(),
        }

    def identify(self) -> None:
        """Before any worker asks."""
        with self.answers.lock:
            inputs = self.inputs
            self.identity = Identity(inputs.shipment, self._roots, inputs.manifest.settings, inputs.common)

    def page(self, number: int) -> list[memoryview]:
        page = super().page(number)
        with self.answers.lock:
            self.identity.update()
        return page

    def answer(self, question: Question[Any]) -> list[memoryview]:
        match question:
            case questions.Variable(name):
                with self.answers.lock:
                    self.identity.note_variable(name)
            case questions.BundlesFor(module):
                with self.answers.lock:
                    answer = super().answer(question)
                    self.identity.note_search(module)
                return answer
            case questions.Globals(space, name):
                with self.answers.lock:
                    answer = super().answer(question)
                    self.identity.update()
                    self.identity.note_question(space, name)
                return answer
        return super().answer(question)


class FirstBuild(RecordedJob, IdentifiedJob):
    """Of live values. They have no digests, so what they are built from stands for them in a later call's checkpoint.

    The files that they are built from are not among that. That call's workers build the values again, and are watched.
    """

    def __init__(self, *arguments: Any, **options: Any) -> None:
        super().__init__(*arguments, **options)
        self.identify()
        self._items = self.identity.digest_of_items(self.inputs.items)

    def facts(self) -> list[object]:
        """Once every value has been built."""
        with self.answers.lock:
            self.identity.update()
            self.identity.note_modules(name for each in self.answers.files.bundles for name in pickle.loads(each))
            self.identity.note_settings()
            return [self._items, sorted(self.identity.facts.items())]
