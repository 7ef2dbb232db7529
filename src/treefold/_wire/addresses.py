"""HOST:PORT, as users write it."""

DEFAULT_PORT = 7420


def split_address(address: str, default_port: int = DEFAULT_PORT) -> tuple[str, int]:
    host, colon, port = address.strip().rpartition(":")
    if not colon or port.endswith("]"):
        host, port = address.strip(), str(default_port)
    if not host or host.isdecimal() or "/" in host or not port.isdecimal() or int(port) > 65535:
        raise ValueError(f"{address!r} is not an address: write HOST:PORT")
    return host.strip("[]"), int(port)


def join_address(host: str, port: int) -> str:
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"
