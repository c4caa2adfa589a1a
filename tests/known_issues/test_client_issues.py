"""Known issues of the local clients."""

from pathlib import Path

from daemons import Link
from expected_failure import check_promise, known_issue
from test_client_fork import run_program


@known_issue("A daemonized client's shutdown is silent")
def test_descriptor_of_daemonized_client_signals_its_shutdown(link: Link, tmp_path: Path) -> None:
    output = run_program(link, """
import select
if os.fork():
    os._exit(0)
for _ in range(10):
    client.process(0.02)
    list(iter(client.poll_event, None))
client.start_shutdown()
print(bool(select.select([client], [], [], 2)[0]))
""", tmp_path)
    assert output in ("True\n", "False\n")
    check_promise(output == "True\n", "the descriptor was not readable within 2 s")
