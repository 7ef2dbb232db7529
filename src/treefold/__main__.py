"""The `treefold` command, whose modules can be imported only where nodes can run."""

import sys

from treefold._system.platform import IS_SUPPORTED, REFUSAL


def main() -> int | str:
    if not IS_SUPPORTED:
        return REFUSAL
    from treefold import _cli
    from treefold._system import signals

    signals.reset_inherited()
    return _cli.main()


if __name__ == "__main__":
    sys.exit(main())
