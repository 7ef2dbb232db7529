"""A job runs on nodes of one kind, so that an item's value does not depend on which node mapped it."""

from collections import Counter
from typing import NamedTuple

from treefold._engine.core.job.member import Member
from treefold._engine.core.job.roster import Roster
from treefold._engine.core.job.standing import Cause
from treefold._engine.core.messages import NodeId
from treefold._engine.core.timings import ABSENCE_S, NO_NODES_S, QUESTION_S

_FOR_GOOD = {Cause.UNFIT, Cause.FAILED, Cause.GONE, Cause.LEAVING}


class Kind(NamedTuple):
    has_folder: bool = True
    has_callers_processor: bool = True
    processor: str = ""

    def __str__(self) -> str:
        return f"{self.processor}, {'with' if self.has_folder else 'without'} the caller's working folder"


class Kinds:
    """Only live nodes' pieces count, so nothing of one kind reaches the result once another has taken over."""

    def __init__(self, roster: Roster, now: float) -> None:
        self._roster, self._began_at, self._answered_at = roster, now, now
        self._of: dict[NodeId, Kind | None] = {}
        self._chosen: Kind | None = None
        self._is_mixed = False
        self.is_bound = False
        """The caller has got values that cannot be taken back, so no other processor may take over."""
        self._replaced: Kind | None = None
        self._lost: tuple[Kind, float] | None = None
        self._failed: set[Kind | None] = set()
        """The kinds on which `fn` only failed."""

    def note(self, node: NodeId, kind: Kind | None) -> None:
        """None means that the node has been asked, and has not said yet."""
        self._of[node] = kind or self._of.get(node)
        self._is_mixed |= self._chosen is None or self._of[node] != self._chosen

    def could_use(self, node: NodeId) -> bool:
        kind, chosen = self._of.get(node), self._chosen
        return not (self.is_bound and kind and chosen and kind.processor != chosen.processor)

    def decide(self, now: float) -> bool:
        """Sets aside the nodes of other kinds. False if the job should not start yet."""
        if not self._is_mixed:
            return True
        members = [member for member in self._roster.members.values() if _FOR_GOOD.isdisjoint(member.causes)]
        answering = [member for member in members if member.answers]
        if self._chosen is None:
            if not all(self._of[member.id] for member in answering) and now < self._answered_at + QUESTION_S:
                return False
            self._choose(answering, now)
        elif any(self._of[member.id] == self._chosen for member in answering):
            self._answered_at = now
        elif self._has_work_to_lose() and now - self._answered_at < self._patience_s:
            pass
        elif now >= self._answered_at + ABSENCE_S or all(self._of[m.id] != self._chosen for m in members):
            self._choose(answering, now)
        if self._chosen is None:
            return False
        for member in self._roster.members.values():
            if (kind := self._of[member.id]) == self._chosen:
                self._roster.clear(member, Cause.UNLIKE, now)
            else:
                self._roster.mark(member, Cause.UNLIKE, now)
                member.causes[Cause.UNLIKE] = (
                    f"the job ran on nodes of another kind: this one is {kind}"
                    if kind
                    else "it had yet to say whether it has the caller's working folder"
                )
        self._is_mixed = any(kind != self._chosen for kind in self._of.values())
        return True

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
        self._is_mixed |= bool(others)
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
        if self._replaced:
            what = "failed on all" if self._replaced in self._failed else "lost all"
            return f"the job {what} its nodes ({self._replaced}), and started again on others ({self._chosen})"
        fit = [self._of[node] for node, member in self._roster.members.items() if Cause.UNFIT not in member.causes]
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
