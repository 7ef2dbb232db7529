"""Enough of S3 on loopback for obstore, with a say in each request's fate."""

import contextlib
import email.utils
import hashlib
import http.server
import re
import threading
import time
import urllib.parse
from xml.sax.saxutils import escape

TRANSIENT = {"500": "InternalError", "503": "SlowDown", "400": "RequestTimeout", "409": "ConditionalRequestConflict"}
FAULTS = (*TRANSIENT, "dropped", "reply lost")


class MockS3(http.server.ThreadingHTTPServer):
    """`fate(method, key)` gives one of `FAULTS`, "403", "expired" or None. Its one bucket is `bucket`."""

    request_queue_size = 128

    def __init__(self):
        super().__init__(("127.0.0.1", 0), _Handler)
        self.objects, self.uploads, self.lock = {}, {}, threading.Lock()
        self.fate, self.honours_conditions = lambda method, key: None, True
        self.may_delete = True
        self.environment = environment_for(self.server_port)


def environment_for(port):
    return {
        "AWS_ENDPOINT_URL": f"http://127.0.0.1:{port}",
        "AWS_ALLOW_HTTP": "true",
        "AWS_ACCESS_KEY_ID": "tester",
        "AWS_SECRET_ACCESS_KEY": "not-a-secret",
        "AWS_REGION": "us-east-1",
        "NO_PROXY": "127.0.0.1",
    }


@contextlib.contextmanager
def mock_s3(monkeypatch):
    with MockS3() as server:
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        for name, value in server.environment.items():
            monkeypatch.setenv(name, value)
        try:
            yield server
        finally:
            server.shutdown()


def _error(status, code):
    return status, {}, f"<Error><Code>{code}</Code></Error>".encode()


def _tag(data):
    return f'"{hashlib.sha256(data).hexdigest()[:32]}"'


class _Handler(http.server.BaseHTTPRequestHandler):
    disable_nagle_algorithm = True

    def log_message(self, *_):
        pass

    def _serve(self):
        url = urllib.parse.urlsplit(self.path)
        bucket, _, key = urllib.parse.unquote(url.path)[1:].partition("/")
        query = dict(urllib.parse.parse_qsl(url.query, keep_blank_values=True))
        body = self.rfile.read(nbytes := int(self.headers.get("Content-Length", 0)))
        if len(body) < nbytes or (fate := self.server.fate(self.command, key)) == "dropped":
            return
        if fate == "403":
            status, headers, reply = _error(403, "AccessDenied")
        elif fate == "expired":
            status, headers, reply = _error(400, "ExpiredToken")
        elif fate in TRANSIENT:
            status, headers, reply = _error(int(fate), TRANSIENT[fate])
        elif bucket != "bucket":
            status, headers, reply = _error(404, "NoSuchBucket")
        else:
            with self.server.lock:
                status, headers, reply = self._object(key, query, body) if key else self._bucket(query, body)
        if fate != "reply lost":
            with contextlib.suppress(ConnectionError):
                self.send_response(status)
                for name, value in (headers | {"Content-Length": len(reply)}).items():
                    self.send_header(name, value)
                self.end_headers()
                self.wfile.write(b"" if self.command == "HEAD" else reply)

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = _serve

    def _bucket(self, query, body):
        objects = self.server.objects
        if "delete" in query:
            keys = re.findall("<Key>(.*?)</Key>", body.decode())
            if not self.server.may_delete:  # S3 says so with status 200.
                row = "<Error><Key>{}</Key><Code>AccessDenied</Code><Message>Access Denied</Message></Error>"
                return 200, {}, f"<DeleteResult>{''.join(map(row.format, keys))}</DeleteResult>".encode()
            for key in keys:
                objects.pop(key, None)
            rows = "".join(f"<Deleted><Key>{key}</Key></Deleted>" for key in keys)
            return 200, {}, f"<DeleteResult>{rows}</DeleteResult>".encode()
        prefix, rows, folders = query.get("prefix", ""), [], set()
        for key, (data, at, _) in sorted(objects.items()):
            name, slash, _ = key.removeprefix(prefix).partition("/")
            if key.startswith(prefix) and slash:
                folders.add(f"<CommonPrefixes><Prefix>{escape(prefix + name)}/</Prefix></CommonPrefixes>")
            elif key.startswith(prefix):
                stamp = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(at))
                facts = f"<Key>{escape(key)}</Key><Size>{len(data)}</Size><LastModified>{stamp}</LastModified>"
                rows.append(f"<Contents>{facts}</Contents>")
        return 200, {}, f"<ListBucketResult>{''.join([*rows, *folders])}</ListBucketResult>".encode()

    def _object(self, key, query, body):
        objects, uploads = self.server.objects, self.server.uploads
        if "uploads" in query:
            uploads[upload := f"{key}-{time.monotonic_ns()}"] = {}
            return 200, {}, f"<Result><UploadId>{upload}</UploadId></Result>".encode()
        if "uploadId" in query:
            if (parts := uploads.get(query["uploadId"])) is None:
                return _error(404, "NoSuchUpload")
            if self.command == "PUT":
                parts[int(query["partNumber"])] = body
                return 200, {"ETag": _tag(body)}, b""
            del uploads[query["uploadId"]]
            if self.command == "POST":
                objects[key] = b"".join(parts[number] for number in sorted(parts)), time.time(), {}
            return 200, {}, b"<Result><ETag>whole</ETag></Result>"
        if self.command == "PUT":
            if self.headers["If-None-Match"] == "*" and key in objects and self.server.honours_conditions:
                return _error(412, "PreconditionFailed")
            objects[key] = body, time.time(), {k: v for k, v in self.headers.items() if k.startswith("x-amz-meta-")}
            return 200, {"ETag": _tag(body)}, b""
        if self.command == "DELETE":
            objects.pop(key, None)
            return 204, {}, b""
        if key not in objects:
            return _error(404, "NoSuchKey")
        data, at, headers = objects[key]
        headers = headers | {"ETag": _tag(data[:100]), "Last-Modified": email.utils.formatdate(at, usegmt=True)}
        if wanted := self.headers["Range"]:
            first, last = map(int, wanted.removeprefix("bytes=").split("-"))
            last = min(last, len(data) - 1)
            return 206, headers | {"Content-Range": f"bytes {first}-{last}/{len(data)}"}, data[first : last + 1]
        return 200, headers, data
