"""Cuts a job whose Windows sweep the image into sections, so that most of the image is delivered during the map.

A section's Windows cover only a part of the image. So the last round is short. See `journal/timetable.md`.
"""

from statistics import median

from treefold._engine.core.job.goals import Goals
from treefold._engine.core.job.member import Member
from treefold._engine.core.job.sections import Sections
from treefold._engine.core.tree import Span, length

LEAST_TRANSFER_S = 0.1  # of the image; a round takes a good part of that whatever it carries
LEAST_MAP, MOST_MAP = 3, 200
"""In transfers. The rounds would not fit into a shorter map, and would shorten a longer one by too little to see."""
MERGE_RATE = 1e10  # bytes of the image a second, for each section that the caller adds after the last round
LEAST_SHARE = 1 / 8  # of the items; the Windows of a shorter section would cover little less
WAVES_SHARE = 1 / 4  # of the items, at most, in the section that has the waves


def cut_a_short_last_section(goals: Goals, sections: Sections, live: list[Member], link_rate: float) -> bool:
    """For a job in waves, once the first Windows have been seen. False if it would not pay."""
    statuses = [member.heard.status for member in live if member.heard.status and member.heard.work.items]
    if not (statuses and goals.undealt) or goals.has_sections or sections.cadence:
        return False
    cores = sum(member.cores for member in live)
    transfer_s = max(status.work.dense_bytes for status in statuses) / link_rate
    map_s = median(status.item_s for status in statuses) * goals.count / cores
    if transfer_s < LEAST_TRANSFER_S or not LEAST_MAP < map_s / transfer_s < MOST_MAP:
        return False
    last_items = max(goals.count * max(LEAST_SHARE, link_rate / MERGE_RATE), cores)

    def is_long(goal: Span) -> bool:
        """Its round runs while the rest is mapped. Each has a fixed cost, so there are fewer where they fit well."""
        rest = goals.count - goal[1]
        return length(goal) > 1.5 * max(rest * (2 if map_s * rest / goals.count > transfer_s else 1), last_items)

    while long := [goal for goal in goals.open if goal[1] > goals.undealt[0][0] and is_long(goal)]:
        sections.cut(long[0])
    *earlier, tail = goals.open
    if earlier and 2 * length(tail) < last_items and earlier[-1][0] > goals.undealt[0][0]:
        goals.put_last(earlier[-1])  # or the job would end with two rounds in a row
    return goals.has_sections


def cut_off_the_waves(goals: Goals, sections: Sections) -> None:
    """Their many pieces make a long round, which should not wait for many other items."""
    while goals.undealt and goals.front[0] == 0 and length(goals.front) > max(WAVES_SHARE * goals.count, 1):
        sections.cut(goals.front)
