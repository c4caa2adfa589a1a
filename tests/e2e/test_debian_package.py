"""The package from scripts/build-deb.sh, installed in a minimal Debian 12 system."""

import json
import os
import re
import shutil
import subprocess
from pathlib import Path

import pytest

from console_pages import Page, create_certificate
from daemons import send_until_received
from grants import Issuer
from namespaces import GATEWAY_IPV4

pytestmark = [
    pytest.mark.packaging,
    pytest.mark.timeout(3600),
    pytest.mark.skipif(os.geteuid() != 0, reason="a chroot needs root"),
]


def make_user_prefix(user="mpdgram"):
    # --pdeathsig keeps the effect of --kill-child below, which a change of user would clear.
    return ["setpriv", f"--reuid={user}", f"--regid={user}", "--clear-groups", "--pdeathsig=keep"]


class DebianSystem:
    def __init__(self, root):
        self.root = root
        self.prefix = ["unshare", "--pid", "--kill-child", "--mount-proc", f"--root={root}"]
        self.prefix += ["env", "--ignore-environment", "PATH=/usr/sbin:/usr/bin:/sbin:/bin"]

    def run_command(self, *command):
        return subprocess.check_output([*self.prefix, *command], text=True).strip()

    def require_capability_for_device_binding(self):
        source = Path(__file__).with_name("privileged_device_binding.c")
        subprocess.run(["cc", "-shared", "-fPIC", source, "-o", self.root / "shim.so"], check=True)
        (self.root / "etc/ld.so.preload").write_text("/shim.so\n")

    def start_service(self, fleet, role, host):
        """Runs the command of the systemd unit for `role` as its user, in the network of `host`."""
        unit = (self.root / f"usr/lib/systemd/system/mpdgram-{role}.service").read_text()
        command = re.search(r"^ExecStart=(.*)", unit, re.M)[1].split()
        capabilities = [f"--{kind}-caps=+{name.lower()}" for kind in ("inh", "ambient")
                        for name in re.findall(r"^AmbientCapabilities=CAP_(\w+)", unit, re.M)]
        user = re.search(r"^User=(.*)", unit, re.M)[1]
        return fleet.start_process(
            role, *host.prefix, *self.prefix, *make_user_prefix(user), *capabilities, *command)


def find_package(repository_root, name):
    return max(repository_root.glob(f"build-deb/{name}_*.deb"), key=os.path.getmtime)


@pytest.fixture(scope="module")
def installed_root(repository_root, tmp_path_factory):
    subprocess.run([repository_root / "scripts/build-deb.sh", "--no-profile"], check=True)
    package = find_package(repository_root, "mpdgram")
    root = tmp_path_factory.mktemp("debian") / "root"
    root.mkdir()
    subprocess.run(
        ["unshare", "--mount", "mmdebstrap", "--quiet", "--variant=apt",
         "--hook-dir=/usr/share/mmdebstrap/hooks/file-mirror-automount",
         "--include=gstreamer1.0-tools,python3,systemd", f"--include={package}",
         f"--include={find_package(repository_root, 'gstreamer1.0-mpdgram')}", "bookworm", root],
        stdin=subprocess.DEVNULL, check=True,
    )
    yield root
    shutil.rmtree(root)


@pytest.fixture
def system(installed_root, tmp_path):
    subprocess.run(["cp", "--archive", installed_root, tmp_path / "root"], check=True)
    yield DebianSystem(tmp_path / "root")
    shutil.rmtree(tmp_path / "root")


def test_quick_start_carries_datagrams_after_a_modem_fails(system, network, fleet):
    robot_key, gateway_key = (
        system.run_command(*make_user_prefix(), "mpdgram", "keygen", f"/var/lib/mpdgram/{role}.key")
        for role in ("robot", "gateway")
    )
    (system.root / "etc/mpdgram/robots").write_text(f"robot-1 {robot_key}\n")
    settings = system.root / "etc/mpdgram/robot.toml"
    gateway_setting = f'gateway = ["{gateway_key}@{GATEWAY_IPV4}:7000"]'
    settings.write_text(settings.read_text().replace("gateway = []", gateway_setting))
    system.require_capability_for_device_binding()
    network.attach_modems()
    with network.robot.enter_network():
        encoder = fleet.open_application()
    with network.gateway.enter_network():
        player = fleet.open_application(port=6000)
    system.start_service(fleet, "gateway", network.gateway)
    system.start_service(fleet, "robot", network.robot)

    send_until_received(encoder, "127.0.0.1:5000", player, b"before")
    network.modems[0].drop_packets("meta l4proto udp")
    send_until_received(encoder, "127.0.0.1:5000", player, b"after")
    assert "mpdgram" in system.run_command("stat", "--format=%U", "/var/lib/mpdgram/robot")

    # A member of the group needs no path and no setting. Codecs would triple the system's size.
    launch = [*system.prefix, "setpriv", "--reuid=nobody", "--regid=nogroup", "--groups=mpdgram",
              "--pdeathsig=keep", "gst-launch-1.0"]
    fleet.start_process("camera", *launch, *(
        "fakesrc sizetype=fixed sizemax=5000 datarate=50000 format=time ! image/jpeg ! "
        "mpdgramsink channel=10").split())
    display = "mpdgramsrc robot=robot-1 channel=10 num-buffers=5 ! fakesink".split()
    assert fleet.start_process("display", *launch, *display).wait_for_exit() == 0


def test_console_serves_a_page_on_port_443_and_cannot_read_the_gateways_key(system, network, fleet):
    gateway_key = system.run_command(
        *make_user_prefix(), "mpdgram", "keygen", "/var/lib/mpdgram/gateway.key")
    issuer, directory = Issuer(), system.root / "etc/mpdgram"
    (directory / "issuers").write_text(f"dispatch {issuer.public_key}\n")
    tls = create_certificate(directory)
    system.run_command("install", "--group=mpdgram-console", "--mode=640", "/etc/mpdgram/tls.key",
                       "/etc/mpdgram/console-key.pem")
    for name, old_text, new_text in [
        ("gateway", "# issuers =", "issuers ="),
        ("console", "gateway = []", f'gateway = ["{gateway_key}@127.0.0.1:7000"]'),
        ("console", "127.0.0.1:8080", "0.0.0.0:443"),
        ("console", "# origin", "origin"),
        ("console", "# certificate", "certificate"),
        ("console", "console-chain.pem", "tls.pem"),
    ]:
        path = directory / f"{name}.toml"
        path.write_text(path.read_text().replace(old_text, new_text))
    # This is the effect of the unit's StateDirectory.
    system.run_command("install", "-d", "--owner=mpdgram-console", "/var/lib/mpdgram-console")
    gateway = system.start_service(fleet, "gateway", network.gateway)
    system.start_service(fleet, "console", network.gateway).wait_for_log("console started")
    with network.gateway.enter_network():
        page = fleet.enter_context(Page("127.0.0.1:443", "https://console.example.com", tls))
    page.send_record("proof", **page.make_proof(issuer.sign_grant("alice", page.public_key)))
    gateway.wait_for_log("operator/alice")
    assert "alice" in system.run_command("mpdgram", "status", "/var/lib/mpdgram-console")
    system.run_command(*make_user_prefix("mpdgram-console"), "test", "!", "-x", "/var/lib/mpdgram")


def test_console_has_its_library_and_kernel_module_and_needs_no_codec(system, repository_root):
    installed_files = system.run_command("ls", "/usr/share/mpdgram/web/src").split()
    assert sorted(installed_files) == sorted(os.listdir(repository_root / "bindings/web/src"))
    examples = system.run_command("ls", "/usr/share/doc/mpdgram/examples/console").split()
    assert examples == ["scene.py", "simulated_robot.py"]  # demo.py needs the checkout.
    unit = system.run_command("cat", "/usr/lib/systemd/system/mpdgram-console.service")
    assert re.findall(r"(?m)^(\w+)=.*modprobe@tcp_bbr.service", unit) == ["After", "Wants"]
    dependencies = system.run_command("dpkg-query", "--showformat=${Depends}", "--show", "mpdgram")
    assert "libssl3" in dependencies
    assert not re.search("libav|gstreamer|glib", dependencies)


def test_installed_scenario_runs_without_violation(system):
    scenario = "/usr/share/mpdgram/scenarios/demo.toml"
    system.run_command("mpdgram", "sim", scenario, "--report", "/report.json")
    report = json.loads((system.root / "report.json").read_text())
    assert report["on_time_ratio"] > 0.95
    assert set(report["violations"].values()) == {0}


def test_exec_preloads_its_library(system):
    mappings = system.run_command("mpdgram", "exec", "--", "cat", "/proc/self/maps")
    assert "/mpdgram/libmpdgram-preload.so" in mappings


def test_python_example_runs_without_configuration(system):
    example = "/usr/share/doc/mpdgram/examples/python/loopback_echo.py"
    assert "echoed" in system.run_command("python3", example)


@pytest.mark.parametrize("role", ["robot", "gateway", "console"])
def test_unit_is_valid_and_hardened(system, role):
    unit = f"mpdgram-{role}.service"
    assert system.run_command("sh", "-c", f"systemd-analyze verify {unit} 2>&1") == ""
    system.run_command("systemd-analyze", "security", "--offline=true", "--threshold=20", unit)


def test_lintian_reports_no_error(installed_root, repository_root):
    packages = [find_package(repository_root, name) for name in ("mpdgram", "gstreamer1.0-mpdgram")]
    subprocess.run(["lintian", "--allow-root", "--fail-on=error", *packages], check=True)


def test_kernel_settings_raise_only_buffer_limits(system):
    lines = system.run_command("cat", "/usr/lib/sysctl.d/05-mpdgram.conf").splitlines()
    keys = [line.split()[0] for line in lines if line and not line.startswith("#")]
    assert keys == ["net.core.rmem_max", "net.core.wmem_max"]


def test_purge_removes_everything_except_keys_and_logs(system):
    system.run_command("mpdgram", "keygen", "/var/lib/mpdgram/robot.key")
    system.run_command("python3", "-c", "import mpdgram")
    system.run_command("dpkg", "--purge", "gstreamer1.0-mpdgram", "mpdgram")
    remaining_paths = system.run_command("find", "/etc", "/usr", "/var/lib", "-path", "*mpdgram*")
    assert remaining_paths.split() == ["/var/lib/mpdgram", "/var/lib/mpdgram/robot.key"]
