"""Known issues of takeovers."""

import contextlib
import signal
import subprocess

from expected_failure import check_promise, known_issue
from local_clients import ClientGroup, mpdgram
from takeover import Takeover


@known_issue("The log omits not_lease_holder refusals")
def test_events_lists_refusals_of_lease(fleet):
    takeover = Takeover(fleet, 1)
    gateway = takeover.link.gateway
    takeover.start_operator("alice").wait_for_log("holding the lease")
    with contextlib.closing(ClientGroup()) as clients:
        application = clients.attach_client(gateway)
        reason = None
        try:
            application.client.send(b"go", peer=application.client.find_peer("r1"), channel=7)
        except mpdgram.RefusedError as error:
            reason = error.reason
        assert reason == mpdgram.RefusalReason.NOT_LEASE_HOLDER
    gateway.stop(signal.SIGTERM)
    events = subprocess.check_output(
        [fleet.binary, "events", "--robot=r1", gateway.state_directory], text=True)
    assert "alice" in events
    check_promise("not_lease_holder" in events, events)
