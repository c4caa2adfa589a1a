"""A Python program forks while it has a local client."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from daemons import TIMEOUT_S, Link
from local_clients import mpdgram

PROLOGUE = """
import os, sys, threading, time, mpdgram
client = mpdgram.open_client(mpdgram.ClientConfig(socket_path=sys.argv[1], reply_timeout=60))
"""


def run_program(link: Link, source: str, directory: Path) -> str:
    """Return the output of a program and its children. Its second argument is the daemon's PID."""
    result = subprocess.run(
        [sys.executable, "-c", PROLOGUE + source, link.robot.state_directory,
         str(link.robot.popen.pid)],
        env={**os.environ, "PYTHONPATH": str(Path(mpdgram.__file__).parents[1])},
        cwd=directory, capture_output=True, text=True, timeout=TIMEOUT_S)
    assert (result.returncode, result.stderr) == (0, "")
    return result.stdout


@pytest.mark.parametrize("parent_statement", ["pass", "del client"])
def test_child_keeps_the_client_after_its_parent_exits(link: Link, tmp_path: Path,
                                                       parent_statement: str) -> None:
    """A client in a local variable is finalized before the exit, as with `del`."""
    assert run_program(link, f"""
parent_id = os.getpid()
if os.fork() == 0:
    while os.getppid() == parent_id:
        time.sleep(0.01)
    client.get_send_rate()
    client.process()
    print([event for event in iter(client.poll_event, None) if isinstance(event, mpdgram.Reset)])
else:
    {parent_statement}
""", tmp_path) == "[]\n"


def test_exit_of_child_leaves_reused_descriptors_alone(link: Link, tmp_path: Path) -> None:
    assert run_program(link, """
if os.fork() == 0:
    os.closerange(3, 100)
    files = [open(f"file-{index}", "wb") for index in range(20)]
    for file in files:
        file.write(b"data")
else:
    os.wait()
    print({open(f"file-{index}", "rb").read() for index in range(20)})
""", tmp_path) == "{b'data'}\n"


def test_child_finds_a_client_closed_that_was_in_a_call(link: Link, tmp_path: Path) -> None:
    assert run_program(link, """
import signal
os.kill(int(sys.argv[2]), signal.SIGSTOP)
def query_rate():
    while True:
        client.get_send_rate()
threading.Thread(target=query_rate, daemon=True).start()
time.sleep(0.5)
if os.fork() == 0:
    print(client.is_closed)
    client.close()
else:
    os.wait()
    os.kill(int(sys.argv[2]), signal.SIGCONT)
""", tmp_path) == "True\n"


def test_daemonized_client_reports_outcomes_at_shutdown(link: Link, tmp_path: Path) -> None:
    assert run_program(link, """
import select
if os.fork():
    os._exit(0)
client.send(b"", lifetime=2)
list(iter(client.poll_event, None))
client.start_shutdown()
event_names = []
while not client.is_closed:
    select.select([client], [], [])
    client.process()
    event_names += [type(event).__name__ for event in iter(client.poll_event, None)]
counters = client.get_statistics().datagrams
print(counters.sent + sum(counters.refused.values()), event_names[-1:])
""", tmp_path) == "1 ['Reset']\n"


def test_descriptor_of_daemonized_client_signals_its_shutdown(link: Link, tmp_path: Path) -> None:
    assert run_program(link, """
import select
if os.fork():
    os._exit(0)
for _ in range(10):
    client.process(0.02)
    list(iter(client.poll_event, None))
client.start_shutdown()
print(bool(select.select([client], [], [], 2)[0]))
""", tmp_path) == "True\n"


@pytest.mark.parametrize("fork_statement", ["await fork()", "await asyncio.create_task(fork())"])
def test_child_leaves_inherited_async_driver_to_its_parent(link: Link, tmp_path: Path,
                                                           fork_statement: str) -> None:
    assert run_program(link, f"""
import asyncio
async def fork():
    if os.fork() == 0:
        sys.exit()
    print(os.wait()[1])
async def main():
    async with mpdgram.AsyncDriver(client) as driver:
        {fork_statement}
        client.send(b"", lifetime=2)
        print(type(await driver.wait_for_event(mpdgram.OutcomeReport)).__name__)
        client.check_attachment()
asyncio.run(main())
""", tmp_path) == "0\nOutcomeReport\n"
