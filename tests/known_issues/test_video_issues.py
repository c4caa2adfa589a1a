"""Known issues of the video elements."""

from daemons import Link
from expected_failure import check_promise, known_issue
from pipelines import Pipelines


@known_issue("x265enc cannot exceed its initial bit rate", is_deterministic=True)
def test_x265_follows_a_higher_bit_rate_while_playing(link: Link) -> None:
    with Pipelines() as pipelines:
        sender = pipelines.start_sender(
            link.robot,
            encoder="x265enc name=encoder tune=zerolatency speed-preset=ultrafast bitrate=300")
        sender.wait_for_frames(3)
        sender.get_element("encoder").set_property("bitrate", 1500)
        sender.wait_for_frames(3)
        options = sender.get_encoder_property("option-string")
    check_promise("vbv-maxrate=300:" not in options, options)
