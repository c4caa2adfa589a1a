"""Local clients look up their unknown outcomes in the output of `mpdgram reconcile`."""

import contextlib
import json

import pytest

from local_clients import ClientGroup, mpdgram


@pytest.mark.parametrize("sender_name", ["r1", "alice"])
def test_each_unknown_outcome_has_its_row(fleet, sender_name):
    operator_key, link = fleet.authorize_operator("alice"), fleet.start_link()
    daemons = [link.robot, link.gateway]
    if sender_name == "alice":
        daemons.insert(0, fleet.start_operator(operator_key, "r1", link.gateways, "--timeout-s=30"))
    with contextlib.closing(ClientGroup()) as clients:
        senders = [clients.attach_client(daemons[0]) for _ in range(2)]
        receiver = clients.attach_client(daemons[1], [7])
        for index in range(6):
            sender = senders[index % 2]
            clients.send_until_received(sender, [receiver], b"%d" % index, channel=7)
            with contextlib.suppress(mpdgram.RefusedError):
                sender.client.send(b"nobody reads this channel", channel=8, lifetime=2)

        def list_unknown_positions():
            return {(report.epoch, report.first_sequence + offset)
                    for sender in senders for report in sender.get_events(mpdgram.OutcomeReport)
                    if report.outcome == mpdgram.Outcome.UNKNOWN for offset in range(report.count)}

        clients.wait_until(lambda: len(list_unknown_positions()) >= 3, "unknown outcomes")
        positions = list_unknown_positions()
    for daemon in daemons:
        assert daemon.stop() == 0

    result = fleet.run_command("reconcile", *(daemon.state_directory for daemon in daemons))
    assert result.returncode == 0, result.stderr
    resolutions = {(row["epoch"], row["first_sequence"] + offset): row["resolution"]
                   for row in json.loads(result.stdout)["ranges"] for offset in range(row["count"])
                   if sender_name in row["robot"] and row["direction"] == "up"}
    assert positions <= resolutions.keys()
    assert sum(resolutions[position] != "delivered" for position in positions) >= 3
