"""Known issues of the video elements."""

import signal

from daemons import Link, wait_until
from expected_failure import check_promise, known_issue
from pipelines import Pipelines


@known_issue("The sink ignores a bit rate that equals its own")
def test_application_can_set_the_current_bit_rate_as_the_maximum(link: Link) -> None:
    with Pipelines() as pipelines:
        receiver = pipelines.start_receiver(link.gateway)
        sender = pipelines.start_sender(link.robot)
        receiver.wait_for_frames()
        link.robot.stop(signal.SIGKILL)
        wait_until(lambda: sender.get_encoder_property() == 100, "the minimum")
        sender.get_element("encoder").set_property("bitrate", 100)
        link.robot.start()

        receiver.wait_for_frames(60)
        bitrate = sender.get_encoder_property()
    check_promise(bitrate == 100, f"the bit rate is {bitrate} kbit/s")
