"""Serves the page and the metrics to those who have the token."""

import asyncio
import hmac
import secrets
import socket
import time
from collections.abc import Callable, Sequence
from urllib.parse import quote

from aiohttp import web
from aiohttp.typedefs import Handler
from prometheus_client import CONTENT_TYPE_PLAIN_0_0_4

from treefold._report.live.metrics import render_metrics
from treefold._report.live.view import render_view
from treefold._report.status import Node
from treefold._report.watch import REFRESH_S

SHORTEST_TOKEN = 16
Look = Callable[[], Sequence[Node]]


class _Latest:
    """The nodes are asked only while someone watches, and no more often however many do."""

    def __init__(self, look: Look) -> None:
        self._look, self._turn = look, asyncio.Lock()
        self._nodes: Sequence[Node] = ()
        self._fresh_until = 0.0

    async def nodes(self) -> Sequence[Node]:
        async with self._turn:
            if time.monotonic() >= self._fresh_until:
                self._nodes = await asyncio.to_thread(self._look)
                self._fresh_until = time.monotonic() + REFRESH_S
            return self._nodes


def serve(look: Look, listener: socket.socket, token: str | None) -> None:
    """Until Ctrl-C or SIGTERM. It first prints the page's address."""
    if token is not None and len(token) < SHORTEST_TOKEN:
        raise ValueError(f"$TREEFOLD_STATUS_TOKEN must have at least {SHORTEST_TOKEN} characters")
    token = token or secrets.token_urlsafe(24)
    host, port, *_ = listener.getsockname()
    name = socket.gethostname() if host in ("0.0.0.0", "::") else f"[{host}]" if ":" in host else host
    url = f"http://{name}:{port}/?token={quote(token, safe='')}"
    web.run_app(_app(look, token), sock=listener, access_log=None, print=lambda _: print(url, flush=True))


def _app(look: Look, token: str) -> web.Application:
    latest = _Latest(look)

    @web.middleware
    async def needs_the_token(request: web.Request, handler: Handler) -> web.StreamResponse:
        """It is never a cookie, since a browser would send that to other users' ports on this host."""
        given = request.query.get("token") or request.headers.get("Authorization", "").removeprefix("Bearer ")
        if not hmac.compare_digest(ascii(given), ascii(token)):
            text = "Open the address that `treefold status --serve` has printed, with its token."
            raise web.HTTPUnauthorized(text=text, headers={"WWW-Authenticate": "Bearer"})
        response = await handler(request)
        response.headers.update(
            {"Cache-Control": "no-store", "Referrer-Policy": "no-referrer", "X-Content-Type-Options": "nosniff"}
        )
        return response

    async def page(_: web.Request) -> web.Response:
        nonce = secrets.token_urlsafe()
        allowed = f"script-src 'nonce-{nonce}'; style-src 'unsafe-inline'; connect-src 'self'; img-src data:"
        policy = {"Content-Security-Policy": f"default-src 'none'; frame-ancestors 'none'; {allowed}"}
        return web.Response(text=render_view(await latest.nodes(), nonce), content_type="text/html", headers=policy)

    async def metrics(_: web.Request) -> web.Response:
        body = render_metrics(await latest.nodes())
        return web.Response(body=body, headers={"Content-Type": CONTENT_TYPE_PLAIN_0_0_4})

    app = web.Application(middlewares=[needs_the_token])
    app.add_routes([web.get("/", page), web.get("/metrics", metrics)])
    return app
