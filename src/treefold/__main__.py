"""The `treefold` command, whose modules can be imported only where nodes can run."""

import sys

from treefold._platform import IS_SUPPORTED, REFUSAL


def main() -> int | str:
    if not IS_SUPPORTED:
        return REFUSAL
    from treefold import _cli, _signals

    _signals.reset_inherited()
    return _cli.main()


if __name__ == "__main__":
    sys.exit(main())
