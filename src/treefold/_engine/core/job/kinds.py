"""A job runs on nodes of one kind, so that an item's value does not depend on which node mapped it."""

from collections import Counter
from dataclasses import dataclass
from math import inf
from typing import NamedTuple

from treefold._engine.core.job.goals import Agenda
from treefold._engine.core.job.member import Member
from treefold._engine.core.job.roster import Roster
from treefold._engine.core.job.standing import Cause
from treefold._engine.core.messages import NodeId
from treefold._engine.core.timings import ABSENCE_S, NO_NODES_S, QUESTION_S, patience_under

FEW_NODES, LOOK_S_PER_NODE = 20, 1e-3
_FOR_GOOD = {Cause.UNFIT, Cause.FAILED, Cause.GONE, Cause.LEAVING}


class Kind(NamedTuple):
    has_folder: bool = True
    has_callers_processor: bool = True
    processor: str = ""

    def __str__(self) -> str:
        return f"{self.processor}, {'with' if self.has_folder else 'without'} the caller's working folder"


@dataclass(frozen=True)
class Imitate:
    """Ask the node whether it can compute as this processor does, and tell `Kinds.can_imitate`."""

    node: NodeId
    processor: str


class Kinds:
    """The first value fixes the processor. Until then another kind may take over, and only live nodes' pieces count."""

    def __init__(self, roster: Roster, now: float, agenda: Agenda) -> None:
        self._roster, self._began_at, self._answered_at = roster, now, now
        self._of: dict[NodeId, Kind | None] = {}
        self._chosen: Kind | None = None
        self._is_mixed = False
        self._look_at = -inf
        """While it is mixed and nothing changes. A look costs time for each node."""
        self._fixed, self._repeated = agenda.processor or None, agenda.first_processor
        self._offers: dict[tuple[NodeId, str], tuple[str, str]] = {}
        """By node and processor: the Python in which it computes so, or else why it cannot."""
        self._asked: set[tuple[NodeId, str]] = set()
        self._imitated: dict[NodeId, Kind] = {}
        self._served: set[NodeId] = set()
        """They may have values of their present kind, so they imitate no other."""
        self.questions: list[Imitate] = []
        self._replaced: Kind | None = None
        self._lost: tuple[Kind, float] | None = None
        self._failed: set[Kind | None] = set()
        """The kinds on which `fn` only failed."""

    def note(self, node: NodeId, kind: Kind | None) -> None:
        """None means that the node has been asked, and has not said yet."""
        if kind and (imitated := self._imitated.get(node)):
            kind = imitated._replace(has_folder=kind.has_folder)
        self._of[node], self._look_at = kind or self._of.get(node), -inf
        self._is_mixed |= self._chosen is None or self._of[node] != self._chosen
        self._asked = {each for each in self._asked if each[0] != node}  # The question may have gone with a connection.
        if self._of[node] == self._chosen is not None:
            self._served.add(node)

    def can_imitate(self, node: NodeId, processor: str, python: str, why_not: str = "") -> None:
        self._offers[node, processor], self._look_at = (python, why_not), -inf

    def heard(self, member: Member) -> None:
        kind = self._chosen
        if self._fixed is None and kind == self._of[member.id] and (member.heard.work.returned or member.heard.done):
            self._fixed = kind.processor if kind else None

    def processor_of(self, node: NodeId) -> str:
        return kind.processor if (kind := self._of.get(node)) else ""

    def could_use(self, node: NodeId) -> bool:
        return self._fixed is None or not (kind := self._of.get(node)) or kind.processor == self._fixed

    def awaited(self) -> str:
        """The job's processor, if only nodes of others answer."""
        if not self._is_mixed or self._fixed is None:
            return ""
        answering = [it for it in self._roster.members.values() if it.answers and _FOR_GOOD.isdisjoint(it.causes)]
        return "" if not answering or any(self.could_use(member.id) for member in answering) else self._fixed

    def decide(self, now: float, drivers_lag_s: float) -> bool:
        """Sets aside the nodes of other kinds. False if the job should not start yet."""
        if not self._is_mixed or (now < self._look_at and not self._roster.changed):
            return True
        members = [member for member in self._roster.members.values() if _FOR_GOOD.isdisjoint(member.causes)]
        answering = [member for member in members if member.answers]
        self._imitate(answering, self._chosen)
        if self._chosen is None:
            wait_s = max(QUESTION_S, patience_under(drivers_lag_s))  # A busy driver is slow to hear the answers.
            if not all(self._of[member.id] for member in answering) and now < self._answered_at + wait_s:
                return False
            self._choose_unless_asking(answering, now)
        elif any(self._of[member.id] == self._chosen for member in answering):
            self._answered_at = now
        elif self._has_work_to_lose() and now - self._answered_at < self._patience_s:
            pass
        elif now >= self._answered_at + ABSENCE_S or all(self._of[m.id] != self._chosen for m in members):
            self._choose_unless_asking(answering, now)
        if self._chosen is None:
            return False
        self._imitate(answering, self._chosen)
        for member in self._roster.members.values():
            if (kind := self._of[member.id]) == self._chosen:
                self._served.add(member.id)
                self._roster.clear(member, Cause.UNLIKE, now)
            else:
                self._roster.mark(member, Cause.UNLIKE, now)
                member.causes[Cause.UNLIKE] = (
                    f"the job ran on nodes of another kind: this one is {kind}{self._why_not(member.id)}"
                    if kind
                    else "it had yet to say whether it has the caller's working folder"
                )
        self._is_mixed = any(kind != self._chosen for kind in self._of.values())
        self._look_at = now + LOOK_S_PER_NODE * (len(self._of) - FEW_NODES)
        return True

    def _choose_unless_asking(self, answering: list[Member], now: float) -> None:
        """A repair that has no node of its first run's processor first hears whether any can imitate that."""
        if (first := self._repeated) and self._fixed is None:
            if all(self.processor_of(member.id) != first for member in answering):
                self._imitate(answering, Kind(processor=first))
            unanswered = self._asked - self._offers.keys()
            is_lacking = all(self.processor_of(member.id) != first for member in answering)
            if is_lacking and any((member.id, first) in unanswered for member in answering):
                return
        self._choose(answering, now)

    def _imitate(self, members: list[Member], chosen: Kind | None) -> None:
        if not chosen:
            return
        for member in members:
            kind, question = self._of[member.id], (member.id, chosen.processor)
            if not kind or kind.processor == chosen.processor or member.id in self._served:
                continue
            if python := self._offers.get(question, ("", ""))[0]:
                self._imitated[member.id], member.ordered.python = chosen, python
                self._of[member.id] = chosen._replace(has_folder=kind.has_folder)
                self._served.add(member.id)
                self._roster.touched.add(member.id)
            elif question not in self._offers and question not in self._asked:
                self._asked.add(question)
                self.questions.append(Imitate(*question))

    def _why_not(self, node: NodeId) -> str:
        why = self._offers.get((node, self._chosen.processor if self._chosen else ""), ("", ""))[1]
        return why and f", and cannot compute as they do, since {why}"

    def _is_being_asked(self, node: NodeId) -> bool:
        question = node, self._chosen.processor if self._chosen else ""
        return question in self._asked and question not in self._offers

    def _has_work_to_lose(self) -> bool:
        """What has been delivered, or what leaving nodes hold."""
        return bool(self._roster.done())

    @property
    def _patience_s(self) -> float:
        """To start again voids that work, so a new node of the same kind is awaited for as long as it took."""
        return min(self._answered_at - self._began_at, NO_NODES_S)

    def try_another(self, now: float) -> bool:
        """For when `fn` only fails on the nodes of the chosen kind. False if that is to end the job."""
        self._failed.add(self._chosen)
        self._choose(others := self._could_take_over(), now)
        self._is_mixed, self._look_at = self._is_mixed or bool(others), -inf
        return bool(others)

    def _could_take_over(self) -> list[Member]:
        return [
            member
            for member in self._roster.members.values()
            if (kind := self._of[member.id]) and kind not in self._failed and (chosen := self._chosen)
            if self.could_use(member.id)
            if kind.has_folder >= chosen.has_folder and member.answers and _FOR_GOOD.isdisjoint(member.causes)
        ]

    def is_back(self) -> bool:
        """Whether the kind that the job lost could take over again."""
        lost = self._lost and self._lost[0]
        return lost not in (None, self._chosen) and any(self._of[m.id] == lost for m in self._could_take_over())

    def may_return(self, now: float) -> bool:
        """Whether the job has just lost the nodes of an earlier kind, on which it has not failed."""
        return self._lost is not None and self._lost[0] not in self._failed and now < self._lost[1] + NO_NODES_S

    @property
    def chosen(self) -> Kind | None:
        """That of the nodes whose pieces count."""
        return self._chosen

    def warning(self) -> str:
        if self._replaced and self._chosen and self._replaced != self._chosen:
            what = "failed on all" if self._replaced in self._failed else "lost all"
            return f"the job {what} its nodes ({self._replaced}), and went on with others ({self._chosen})"
        members = [it for it in self._roster.members.values() if not self._is_being_asked(it.id)]
        fit = [self._of[member.id] for member in members if Cause.UNFIT not in member.causes]
        others = Counter(kind for kind in fit if kind and kind != self._chosen)
        listed = "; ".join(f"{count} of kind {kind}" for kind, count in others.items())
        remedy = _how_to_match({kind.processor for kind in fit if kind})
        return listed and f"nodes sat the job out, since it ran on those of kind {self._chosen}: {listed}.{remedy}"

    def _choose(self, answering: list[Member], now: float) -> None:
        slots = Counter[Kind]()
        for member in answering:
            if (kind := self._of[member.id]) and self.could_use(member.id):
                slots[kind] += member.slots
        if slots:
            best = max(slots, key=lambda kind: (kind.has_folder, kind.has_callers_processor, slots[kind], kind))
            self._replaced, self._chosen = self._chosen, best
            self._answered_at, self._lost = now, (self._replaced, now) if self._replaced else None


def _how_to_match(processors: set[str]) -> str:
    """The settings under which they all compute as the oldest does. See `_libraries.arithmetic` for the text."""
    features = {each: each.partition(", ")[0].split() for each in sorted(processors)}
    if len({each[0] for each in features.values() if each}) > 1 or len(processors) < 2:
        return ""
    oldest = min(features, key=lambda each: len(features[each]))
    newer = sorted(
        {name for each in features.values() for name in each if not all(name in f for f in features.values())}
    )
    settings = [f'NPY_DISABLE_CPU_FEATURES="{" ".join(newer)}"'] * bool(newer)
    parts = [dict(part.split(" ", 1) for part in each.split(", ")[1:]) for each in (oldest, *processors)]
    unlike = {name for each in parts for name in each if each[name] != parts[0].get(name)}
    if "openblas" in parts[0] and (newer or "openblas" in unlike):
        settings.append(f"OPENBLAS_CORETYPE={parts[0]['openblas']}")
    others = " and ".join(sorted(unlike - {"openblas"}))
    advice = f" They compute otherwise in {others}: see 'Nodes that differ' in the manual." * bool(others)
    return advice + f" To use them all, start every node with {' '.join(settings)}" * bool(settings)
