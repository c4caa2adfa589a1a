"""Stands for a platform's site: it serves the page and the library, and makes the grants."""

import json
import threading
import time
from collections.abc import Callable
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

PORT = 8000
ORIGIN = f"http://127.0.0.1:{PORT}"
DIRECTORY = Path(__file__).resolve().parent
FILES = {"/page.js": DIRECTORY / "page.js",
         **{f"/mpdgram/{path.name}": path
            for path in (DIRECTORY.parents[1] / "bindings/web/src").iterdir()}}


class PageServer(ThreadingHTTPServer):
    request_queue_size = 256

    def __init__(self, page_count: int, run_duration_s: float,
                 make_plan: Callable[[int, str], dict[str, object]]) -> None:
        """`make_plan` gets the index and the public key of a page."""
        super().__init__(("127.0.0.1", PORT), RequestHandler)
        self.make_plan = make_plan
        self.indices = iter(range(page_count))
        self.run_duration_s = run_duration_s
        self.end_time = 0.0  # Known once every page has its lease.
        self.page_count = page_count
        self.ready_robots: set[str] = set()
        self.results: list[dict[str, Any]] = []
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def answer_post(self, path: str, body: Any) -> object:
        if path == "/plan":
            return self.make_plan(next(self.indices), body)
        if path == "/ready":
            self.ready_robots.add(body)
            if len(self.ready_robots) == self.page_count and not self.end_time:
                self.end_time = time.time() + self.run_duration_s
            return self.end_time
        self.results.append(body)
        return None


class RequestHandler(BaseHTTPRequestHandler):
    server: PageServer

    def do_GET(self) -> None:
        if self.path in FILES:
            self.send_body("text/javascript", FILES[self.path].read_bytes())
        else:
            self.send_body("text/html", b'<body><script type="module" src="/page.js"></script>')

    def do_POST(self) -> None:
        body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        self.send_body("application/json",
                       json.dumps(self.server.answer_post(self.path, body)).encode())

    def send_body(self, content_type: str, body: bytes) -> None:
        self.send_response(200)
        self.send_header("Content-Type", content_type)
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, format: str, *arguments: Any) -> None:
        pass
