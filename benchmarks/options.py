"""The options that several commands share."""

from argparse import ArgumentParser

from benchmarks.figures import positive


def layout(text: str) -> tuple[int, int]:
    nodes, workers = map(positive, text.split("x"))
    return nodes, workers


def add_layout(parser: ArgumentParser, default: str) -> None:
    parser.add_argument("--layout", type=layout, default=default, help=f"nodes x workers a node ({default})")


def add_link_rate(parser: ArgumentParser) -> None:
    parser.add_argument("--mbit", type=positive, default=1000, help="each link's rate (1000)")


def add_test_bed(parser: ArgumentParser, default_layout: str) -> None:
    add_layout(parser, default_layout)
    add_link_rate(parser)


def add_main_job(parser: ArgumentParser, default_layout: str = "16x2", items: int = 256) -> None:
    add_test_bed(parser, default_layout)
    parser.add_argument("--model-mb", type=positive, default=200, help="(200)")
    parser.add_argument("--result-mb", type=positive, default=40, help="(40)")
    parser.add_argument("--items", type=positive, default=items, help=f"({items})")
    parser.add_argument("--seconds", type=float, default=0.25, help="an item's mean sleep (0.25)")


def add_migration(parser: ArgumentParser) -> None:
    option = parser.add_argument
    option("--nodes", type=positive, default=4, help="of one worker each (4)")
    add_link_rate(parser)
    option("--shots", type=positive, default=64, help="of 7.7 MB each (64)")
    option("--aperture", type=positive, default=50, help="cells on each side, which set a shot's cost (50)")
    option("--iterations", type=positive, default=10, help="(10)")
