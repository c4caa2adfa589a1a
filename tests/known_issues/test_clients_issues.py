"""Known issues of the libraries, the local clients and the video elements."""

import contextlib
import multiprocessing
import signal
import time

import pytest

from expected_failure import check_promise, known_issue
from local_clients import ClientGroup, mpdgram
from pipelines import ENCODER, Gst, Pipelines


@pytest.fixture
def pipelines():
    with Pipelines() as instance:
        yield instance


@known_issue("A steady delay before the video sink is not limited")
def test_frames_that_waited_a_second_in_the_pipeline_are_dropped(link, pipelines):
    receiver = pipelines.start_receiver(link.gateway)
    sender = pipelines.start_sender(
        link.robot, "lifetime=500", f"{ENCODER} ! queue max-size-time=0 min-threshold-buffers=30")
    sender.wait_for_frames(30)
    check_promise(not receiver.frames, f"{len(receiver.frames)} frames arrived a second late")


@known_issue("A gateway's viewer cannot request a keyframe during a takeover")
def test_paused_viewer_on_the_gateway_recovers_during_a_takeover(fleet, pipelines):
    key, link = fleet.authorize_operator("alice"), fleet.start_link()
    sender = pipelines.start_sender(link.robot)
    operator = fleet.start_operator(key, "r1", link.gateways, "--timeout-s=30")
    operator.wait_for_log("holding the lease")
    receiver = pipelines.start_receiver(link.gateway)
    receiver.wait_for_frames()
    receiver.pipeline.set_state(Gst.State.PAUSED)
    sender.wait_for_frames(45)
    frame_count = len(receiver.frames)
    receiver.pipeline.set_state(Gst.State.PLAYING)
    sender.wait_for_frames(30)
    check_promise(len(receiver.frames) > frame_count, "no frame in the second after the pause")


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
