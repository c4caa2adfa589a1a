"""Known issues of the libraries and the local clients."""

import contextlib
import multiprocessing
import signal
import time

from expected_failure import check_promise, known_issue
from local_clients import ClientGroup, mpdgram


@known_issue("Outcomes at a daemon's crash cannot be reconciled")
def test_outcome_at_a_daemon_crash_has_a_sequence_number(link):
    with contextlib.closing(ClientGroup()) as clients, link.gateway.pause():
        sender = clients.attach_client(link.robot, reply_timeout=0)
        sender.client.send(b"", lifetime=2)
        time.sleep(0.02)
        link.robot.stop(signal.SIGKILL)
        (report,) = clients.wait_until(lambda: sender.get_events(mpdgram.OutcomeReport), "outcome")
    check_promise(report.outcome != mpdgram.Outcome.UNKNOWN or report.first_sequence is not None,
                  report)


@known_issue("A forked child holds an endpoint until it closes its copy", is_deterministic=True)
def test_closed_gateway_opens_again_beside_a_forked_child(fleet, tmp_path):
    config = mpdgram.GatewayConfig(
        private_key=mpdgram.PrivateKey.generate(), state_directory=tmp_path / "state",
        listen=fleet.allocate_address(), robots=[])
    child = multiprocessing.get_context("fork").Process(target=time.sleep, args=(600,))
    with mpdgram.open_gateway(config):
        child.start()
    try:
        mpdgram.open_gateway(config).close()
    except mpdgram.Error as error:
        check_promise(False, error)
    finally:
        child.kill()
