"""Known issues of the libraries and the local clients."""

import multiprocessing
import time

from expected_failure import check_promise, known_issue
from local_clients import mpdgram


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
