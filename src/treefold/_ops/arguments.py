"""The functions that every call is given."""


def check_arguments(fn: object, op: object, setup: object, on_error: object) -> None:
    for name, function in (("fn", fn), ("op", op)):
        if not callable(function):
            raise TypeError(f"{name} must be callable, not {type(function).__name__}; the order is (fn, op, items)")
    if setup is not None and not callable(setup):
        raise TypeError(f"setup must be a function that takes no arguments, not {type(setup).__name__}")
    if on_error is not None and not callable(on_error):
        raise TypeError(f"on_error must be a function of the item and the exception, not {type(on_error).__name__}")
