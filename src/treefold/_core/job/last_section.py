"""Cuts a job that runs in waves into ever shorter sections, so that most of its image is delivered during the map.

Its items finish in order, and a section's Windows cover only a part of the image. So the last round is short.
"""

from statistics import median

from ..tree import length
from .goals import Goals
from .member import Member
from .sections import Sections

LEAST_TRANSFER_S = 0.1  # of the image; a round takes a good part of that whatever it carries
LEAST_MAP, MOST_MAP = 3, 200
"""In transfers. The rounds would not fit into a shorter map, and would shorten a longer one by too little to see."""
MERGE_RATE = 1e10  # bytes of the image a second, for each section that the caller adds after the last round
LEAST_SHARE = 1 / 8  # of the items; the Windows of a shorter section would cover little less


def cut_a_short_last_section(goals: Goals, sections: Sections, live: list[Member], link_rate: float) -> None:
    """Once the first Windows have been seen."""
    statuses = [member.heard.status for member in live if member.heard.status and member.heard.work.items]
    if not (statuses and goals.undealt) or goals.has_sections or sections.cadence:
        return
    cores = sum(member.cores for member in live)
    transfer_s = max(status.work.dense_bytes for status in statuses) / link_rate
    map_s = median(status.item_s for status in statuses) * goals.count / cores
    if transfer_s < LEAST_TRANSFER_S or not LEAST_MAP < map_s / transfer_s < MOST_MAP:
        return
    last_items = max(goals.count * max(LEAST_SHARE, link_rate / MERGE_RATE), cores)
    # A section's round runs while the rest is mapped, so none is longer than that rest.
    while long := [
        goal
        for goal in goals.open
        if goal[1] > goals.undealt[0][0] and length(goal) > 1.5 * max(goals.count - goal[1], last_items)
    ]:
        sections.cut(long[0])
    *earlier, tail = goals.open
    if earlier and 2 * length(tail) < last_items and earlier[-1][0] > goals.undealt[0][0]:
        goals.put_last(earlier[-1])  # or the job would end with two rounds in a row
