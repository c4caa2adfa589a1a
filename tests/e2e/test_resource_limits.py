"""A lack of threads, descriptors or memory is a refusal, or an exit with status 1 and its cause."""

import resource
import socket
import subprocess
import sys
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path

import pytest

from console_pages import Console, Page
from daemons import Fleet, wait_until
from grants import Issuer, replace_file

ROLES = ["gateway", "robot", "operator", "console"]
MIB = 2**20


class ThreadLimit:
    """Limits the threads of the commands that start with `prefix`."""

    def __init__(self, directory: Path) -> None:
        self.path, library = directory / "thread-limit", directory / "thread_limit.so"
        source = Path(__file__).with_name("thread_limit.c")
        subprocess.check_call(["cc", "-shared", "-fPIC", "-D_GNU_SOURCE", source, "-o", library])
        script = ('ASAN_OPTIONS=$ASAN_OPTIONS:verify_asan_link_order=0 LD_PRELOAD=$0 '
                  'TSAN_OPTIONS=$TSAN_OPTIONS:atexit_sleep_ms=0 exec "$@"')
        self.prefix = ["env", f"THREAD_LIMIT_FILE={self.path}", "sh", "-c", script, str(library)]

    def set_limit(self, thread_count: int) -> list[str]:
        """Also applies to running processes. Returns `prefix`."""
        replace_file(self.path, f"{thread_count}\n")
        return self.prefix


@pytest.fixture
def unsanitized_fleet(fleet: Fleet) -> Fleet:
    if b"san.so" in subprocess.check_output(["ldd", fleet.binary]):
        pytest.skip("a sanitizer needs terabytes of address space, and descriptors of its own")
    return fleet


def make_command(fleet: Fleet, role: str) -> list[object]:
    issuers_path = fleet.directory / "issuers.txt"
    issuers_path.write_text(f"platform {Issuer().public_key}\n")
    key = f"--key={fleet.create_key(role).path}"
    # Unlike a loopback address, a host name needs the threads of a path monitor.
    port = fleet.open_application().address.split(":")[1]
    gateway = f"--gateway={fleet.generate_key('absent.key')}@localhost:{port}"
    server = [f"--robots={fleet.robots_path}", f"--issuers={issuers_path}", "--workers=3"]
    arguments = {
        "gateway": [key, f"--listen={fleet.allocate_address()}", *server],
        "robot": [key, gateway, "--path=name=loopback"],
        "operator": [key, gateway],
        "console": [gateway, f"--listen={fleet.allocate_address(socket.SOCK_STREAM)}", *server,
                    "--max-pages=1"],
    }[role]
    return [fleet.binary, role, f"--state-dir={fleet.directory / 'state'}", *arguments]


def find_sufficient_limit(fleet: Fleet, role: str, limits: Iterable[int],
                          make_prefix: Callable[[int], list[str]], causes: Sequence[str]) -> int:
    """Returns the first of `limits` at which the daemon starts, and SIGTERM ends it normally."""
    command = make_command(fleet, role)
    for limit in limits:
        daemon = fleet.start_process(role, *make_prefix(limit), *command)
        wait_until(lambda: daemon.popen.poll() is not None
                   or f"{role} started" in daemon.read_log(), f"a result at the limit {limit}")
        if (exit_status := daemon.stop()) == 0:
            return limit
        log = daemon.read_log()
        assert exit_status == 1 and any(cause in log for cause in causes), f"at {limit}: {log}"
    raise AssertionError("no limit is sufficient")


@pytest.mark.parametrize("role", ROLES)
def test_daemon_starts_or_exits_at_each_thread_limit(fleet: Fleet, role: str) -> None:
    limit = ThreadLimit(fleet.directory)
    # ThreadSanitizer starts a thread of its own with the first.
    assert find_sufficient_limit(fleet, role, range(3, 64), limit.set_limit,
                                 ["mpdgram: cannot start a thread"]) > 5


@pytest.mark.parametrize("role", ROLES)
def test_daemon_starts_or_exits_at_each_descriptor_limit(
        unsanitized_fleet: Fleet, role: str) -> None:
    assert find_sufficient_limit(unsanitized_fleet, role, range(8, 256),
                                 lambda limit: ["prlimit", f"--nofile={limit}"],
                                 ["Too many open files", "file descriptors"]) > 16


@pytest.mark.parametrize("role", ROLES)
def test_daemon_starts_or_exits_at_each_memory_limit(unsanitized_fleet: Fleet, role: str) -> None:
    assert find_sufficient_limit(
        unsanitized_fleet, role, range(8 * MIB, 256 * MIB, MIB),
        lambda limit: ["prlimit", f"--data={limit}", f"--stack={MIB}"],
        ["cannot start a thread", "out of memory", "Cannot allocate memory"]) > 16 * MIB


@pytest.mark.parametrize("element", ["mpdgramsink", "mpdgramsrc"])
def test_video_element_posts_an_error_without_a_thread(fleet: Fleet, element: str) -> None:
    script = f"""from pipelines import Gst
pipeline, element = Gst.Pipeline(), Gst.ElementFactory.make({element!r})
element.set_property("socket", {str(fleet.directory / "absent.sock")!r})
pipeline.add(element)
pipeline.set_state(Gst.State.PAUSED)
print(pipeline.get_bus().pop_filtered(Gst.MessageType.ERROR).parse_error()[0].message)"""
    process = fleet.start_process(
        "pipeline", *ThreadLimit(fleet.directory).set_limit(1),
        "env", f"PYTHONPATH={':'.join(sys.path)}", sys.executable, "-c", script)
    assert process.wait_for_exit() == 0 and "cannot start a thread" in process.read_log()


def start_console(fleet: Fleet, prefix: Sequence[str] = ()) -> tuple[Console, Page]:
    """Returns a console, and its page that drives r1."""
    issuer, issuers_path = Issuer(), fleet.directory / "issuers.txt"
    issuers_path.write_text(f"platform {issuer.public_key}\n")
    key = fleet.authorize_robot("r1")
    gateway = fleet.start_gateway(f"--issuers={issuers_path}")
    fleet.start_robot(key, [gateway], "--lease-ms=60000",
                      f"--channel=id=5,forward={fleet.open_application().address}")
    gateway.contact = gateway.contact.replace("127.0.0.1", "localhost")
    console = Console(fleet, [gateway], issuer, issuers_path, prefix=prefix)
    driver = console.open_page("alice")
    driver.request_access("acquire")
    driver.wait_for_state(lease="active")
    return console, driver


def request_page(console: Console) -> str:
    """Returns why the console is full, or an empty string if it admits the page."""
    page = console.connect_page()
    page.send_record("proof", **page.make_proof(console.issuer.sign_grant("bob", page.public_key)))
    answer, = wait_until(lambda: page.list_records("identity") or page.list_records("close"),
                         "the console answers the proof")
    assert answer.get("code", "full") == "full"
    return str(answer.get("message", ""))


def check_commands(driver: Page) -> None:
    wait_until(lambda: driver.send_command(b"go", 5)
               or driver.list_records("outcome", isForwarded=True), "a command arrives")


def test_console_refuses_a_page_without_a_thread(fleet: Fleet) -> None:
    limit = ThreadLimit(fleet.directory)
    console, driver = start_console(fleet, limit.set_limit(1000))
    refusals = []
    for thread_count in range(1, 64):
        limit.set_limit(thread_count)
        if not (refusal := request_page(console)):
            break
        refusals.append(refusal)
    assert 5 < len(refusals) < 63 and all("cannot start a thread" in text for text in refusals)
    check_commands(driver)
    assert console.stop() == 0


def test_console_refuses_a_page_before_its_memory_runs_out(unsanitized_fleet: Fleet) -> None:
    console, driver = start_console(unsanitized_fleet)
    page_count = int(Path(f"/proc/{console.popen.pid}/statm").read_text().split()[0])
    size = page_count * resource.getpagesize() + 512 * MIB
    resource.prlimit(console.popen.pid, resource.RLIMIT_AS, (size, size))
    assert "limit of memory" in wait_until(lambda: request_page(console), "a page is refused")
    check_commands(driver)
    assert console.stop() == 0
