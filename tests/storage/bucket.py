"""A mock of one S3 bucket on loopback. As on S3, an object's version is the MD5 of its bytes."""

import hashlib
import http.server
import threading

_CODES = {403: "AccessDenied", 404: "NoSuchKey", 412: "PreconditionFailed", 501: "NotImplemented", 503: "SlowDown"}


class Bucket(http.server.ThreadingHTTPServer):
    request_queue_size = 64

    def __init__(self):
        super().__init__(("127.0.0.1", 0), _Request)
        self.objects, self.lock, self.url = {}, threading.Lock(), f"http://127.0.0.1:{self.server_port}"
        self.conditions = "kept"
        """Or "ignored" or "refused", as by older servers."""
        self.before = lambda method, key: None
        """It may hold a request up, or give the status that it fails with."""

    def tag_of(self, key):
        return f'"{hashlib.md5(self.objects[key]).hexdigest()}"' if key in self.objects else None


class _Request(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"  # for the answer to `Expect: 100-continue`
    disable_nagle_algorithm = True

    def do_GET(self):
        bucket, key = self.server, self.path.removeprefix("/bucket/")
        data = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        status = bucket.before(self.command, key)
        with bucket.lock:
            status = status or (self._put(key, data) if self.command == "PUT" else 200 if bucket.tag_of(key) else 404)
            body, tag = bucket.objects.get(key, b"") * (self.command != "PUT"), bucket.tag_of(key)
        body = body if status == 200 else f"<Error><Code>{_CODES[status]}</Code></Error>".encode()
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        self.send_header("ETag", tag or '""')
        self.send_header("Last-Modified", "Mon, 01 Jan 2024 00:00:00 GMT")
        self.end_headers()
        self.wfile.write(body * (self.command != "HEAD"))

    do_HEAD = do_PUT = do_GET

    def _put(self, key, data):
        bucket, wanted, is_new = self.server, self.headers["If-Match"], self.headers["If-None-Match"] == "*"
        if (wanted or is_new) and bucket.conditions == "refused":
            return 501
        if (wanted or is_new) and bucket.conditions == "kept" and wanted != bucket.tag_of(key):
            return 412
        bucket.objects[key] = data
        return 200

    def log_message(self, *_):
        pass
