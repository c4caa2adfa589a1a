"""The daemons on old kernels and with default sysctls, which restricted_kernel.c emulates."""

import subprocess
import time
from pathlib import Path

import pytest

from daemons import send_until_received, wait_until
from deployment import CHANNEL_ADDRESS, PRIMARY, wait_for_path


@pytest.fixture
def restrict_kernel(tmp_path):
    def restrict(host, restriction):
        """Applies `restriction` to the processes that `host` starts from now on."""
        library = tmp_path / f"{restriction}.so"
        source = Path(__file__).with_name("restricted_kernel.c")
        subprocess.check_call(["cc", "-shared", "-fPIC", f"-D{restriction}", source, "-o", library])
        script = 'ASAN_OPTIONS=$ASAN_OPTIONS:verify_asan_link_order=0 LD_PRELOAD=$0 exec "$@"'
        host.prefix += ["sh", "-c", script, str(library)]

    return restrict


def test_datagrams_stay_separate_without_udp_segment(network, deployment, restrict_kernel):
    restrict_kernel(network.gateway, "NO_SEGMENTATION")
    deployment.start_on_both_modems()
    for _ in range(5):
        with deployment.gateway.pause():
            for _ in range(4):
                deployment.sender.send_datagram(deployment.make_payload(), CHANNEL_ADDRESS)
            time.sleep(0.02)
        deployment.exchange_datagrams()
    assert {len(payload) for payload in deployment.receiver.history} == {1200}


def test_status_names_failure_to_bind_to_late_device(network, deployment, restrict_kernel):
    restrict_kernel(network.robot, "NO_DEVICE_BINDING")
    deployment.start_daemons(PRIMARY)
    network.modems[0].attach_device()
    wait_for_path(deployment.robot, "primary", "socket_error")
    assert "CAP_NET_RAW" in deployment.robot.run_status()
    deployment.robot.wait_for_log("CAP_NET_RAW")


@pytest.mark.parametrize("worker_count", [1, 2])
def test_robots_that_do_not_answer_arp_block_no_other_robot(
    network, deployment, fleet, restrict_kernel, worker_count, real_time
):
    def get_queued_byte_count():
        lines = network.gateway.run_script("ss -Huan sport = 7000").splitlines()
        return max(int(line.split()[2]) for line in lines)

    def fill_send_buffer():
        for address in reply_addresses * 10:
            deployment.receiver.send_datagram(bytes(1200), address)
        return get_queued_byte_count() >= 2 * 212992

    restrict_kernel(network.gateway, "DEFAULT_SEND_BUFFER")
    keys = [fleet.authorize_robot(f"unreachable-{index}") for index in range(12)]
    network.attach_modems()
    deployment.start_daemons(PRIMARY, gateway_arguments=["--workers", worker_count])
    reply_addresses = []
    paths = [item for index in range(4) for item in ("--path", f"name=p{index},device=wwan1")]
    for index, key in enumerate(keys):
        address = f"127.0.0.1:{5001 + index}"
        fleet.start_robot(
            key, [deployment.gateway], "--channel", f"id=1,listen={address}", *paths,
            prefix=network.robot.prefix,
        )
        reply_addresses.append(
            send_until_received(deployment.sender, address, deployment.receiver, key.name.encode())
        )
    # The robots share one neighbor entry, so it gets the queue limit of many.
    network.gateway.run_script(
        "cd /proc/sys/net/ipv4/neigh/carrier1",
        "echo 20000000 > unres_qlen_bytes",
        "echo 60 > mcast_solicit",
    )
    network.modems[1].run_script("ip -4 address flush dev wan")
    network.gateway.run_script("ip neighbor flush dev carrier1")
    wait_until(fill_send_buffer, "a send buffer of the gateway is full")

    deployment.exchange_datagrams()
    deployment.wait_for_lossless_stream()
    assert deployment.gateway.get_status()["socket_send_errors"] == 0
    deployment.check_no_reconnect(real_time)
