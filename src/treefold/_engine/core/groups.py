"""Workers of a node that do one thing at about the same time ask their driver about it as one."""

from dataclasses import dataclass

from treefold._engine.core.messages import Message


class Joins(Message):
    """If an open group has this topic, the worker gets the answer to its question. Otherwise it opens one."""

    topic: bytes
    group: bytes
    open_s: float


class Leaves(Message):
    """It closes the group to newcomers. The last member to leave asks the other question."""

    group: bytes
    if_last: bytes


@dataclass
class _Group:
    question: bytes
    open_until: float
    members: int = 0


class Groups:
    def __init__(self) -> None:
        self._by_topic, self._by_name = dict[bytes, _Group](), dict[bytes, _Group]()

    def question_for(self, question: bytes, sharing: Joins | Leaves | None, now: float) -> bytes:
        match sharing:
            case Joins(topic, name, open_s):
                if not (group := self._by_topic.get(topic)) or now >= group.open_until:
                    group = self._by_topic[topic] = self._by_name[name] = _Group(question, now + open_s)
                group.members += 1
                return group.question
            case Leaves(name, if_last) if group := self._by_name.get(name):
                group.members, group.open_until = group.members - 1, now
                return question if group.members else if_last
        return question
