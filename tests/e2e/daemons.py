"""Runs mpdgram daemons and UDP applications on loopback. conftest.py has the fixtures."""

import json
import socket
import struct
from collections import namedtuple

from process_group import TIMEOUT_S  # noqa: F401 (the tests import it from this module)
from process_group import Process, ProcessGroup, read_path_arguments, wait_until

Key = namedtuple("Key", "name path public_key")
Record = namedtuple("Record", "type channel count epoch sequence age_us remaining_us name payload")

HEADER = struct.Struct(">BBBBIQQII")
RECORD_TYPES = ["datagram", "gap", "connected", "reset", "unreachable", "reachable", "refused"]


def format_address(address):
    host, port = address[:2]
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


def parse_record(data):
    """Parses a UDP datagram from a channel with header=true."""
    version, type_index, channel, name_size, *fields = HEADER.unpack_from(data)
    assert version == 1
    name, payload = data[HEADER.size:][:name_size], data[HEADER.size + name_size:]
    return Record(RECORD_TYPES[type_index], channel, *fields, name.decode(), payload)


class UdpApplication:
    """A UDP socket that knows nothing about mpdgram."""

    def __init__(self, host="127.0.0.1", port=0):
        family = socket.AF_INET6 if ":" in host else socket.AF_INET
        self.socket = socket.socket(family, socket.SOCK_DGRAM)
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
        self.socket.bind((host, port))
        self.address = format_address(self.socket.getsockname())
        self.history = []  # Every payload received so far.

    def send_datagram(self, payload, address):
        host, port = address.rsplit(":", 1)
        self.socket.sendto(payload, (host.strip("[]"), int(port)))

    def receive_datagram(self, timeout_s=0):
        """Returns (payload, "HOST:PORT" of the source), or None after `timeout_s`."""
        self.socket.settimeout(timeout_s)
        try:
            payload, source = self.socket.recvfrom(65536)
        except (TimeoutError, BlockingIOError):
            return None
        self.history.append(payload)
        return payload, format_address(source)

    def receive_payloads(self, timeout_s=0):
        """Returns the payloads that arrive until none has for `timeout_s`."""
        return [payload for payload, _ in iter(lambda: self.receive_datagram(timeout_s), None)]


def send_until_received(sender, address, receiver, payload):
    """Repeats `payload`, since any datagram may be lost, and returns the source at `receiver`."""

    def send_once():
        sender.send_datagram(payload, address)
        while datagram := receiver.receive_datagram(0.05):
            if datagram[0] == payload:
                return datagram[1]
        return None

    return wait_until(send_once, f"{payload[:40]!r} arrives at {receiver.address}")


def check_lossless(sender, address, receiver, payloads):
    """Sends each of `payloads` once, and expects exactly those, in order.

    The channel must have carried a datagram, and needs lifetime_ms=2000 on a busy machine.
    """
    stale_payloads = set(receiver.history)  # send_until_received may have left copies in flight.
    assert stale_payloads.isdisjoint(payloads)
    for payload in payloads:
        sender.send_datagram(payload, address)
    received = []
    while len(received) < len(payloads) and (datagram := receiver.receive_datagram(5)):
        if datagram[0] not in stale_payloads:
            received.append(datagram[0])
    assert received == payloads


def wait_for_record(receiver, record_type, repeat_action=lambda: None):
    """Returns the next record of `record_type` at `receiver`, calling `repeat_action` meanwhile."""

    def receive_record():
        repeat_action()
        records = (parse_record(data) for data, _ in iter(receiver.receive_datagram, None))
        return next((record for record in records if record.type == record_type), None)

    return wait_until(receive_record, f"a {record_type} record arrives at {receiver.address}")


class Link(namedtuple("Link", "client robot_address robot gateways server")):
    """The robot r1, with `client` on its channel 1 and `server` behind all of its gateways."""

    @property
    def gateway(self):
        """The gateway of the robot's latest connection."""
        log = self.robot.read_log()
        return max(self.gateways, key=lambda gateway: log.rfind(f"{gateway.address}: connected"))

    def send_uplink(self, payload):
        """Returns the address for replies once `payload` has arrived."""
        return send_until_received(self.client, self.robot_address, self.server, payload)

    def announce_client(self):
        """Tells a new robot process where `client` is. A copy from an earlier call cannot count."""
        self.send_uplink(b"announcement to process %d" % self.robot.popen.pid)

    def send_downlink(self, reply_address, payload):
        send_until_received(self.server, reply_address, self.client, payload)


class Daemon(Process):
    """A gateway, a robot or an operator. A gateway also has `address` and `contact`."""

    def __init__(self, fleet, command, key, state_directory):
        self.fleet = fleet
        self.key = key
        self.state_directory = state_directory
        super().__init__(command, state_directory.with_suffix(".log"))

    def run_status(self, *arguments):
        """Returns the output of `mpdgram status`."""
        result = self.fleet.run_command("status", self.state_directory, *arguments)
        assert result.returncode == 0, result.stderr
        return result.stdout

    def get_status(self):
        return json.loads(self.run_status("--json"))

    def wait_for_status(self, predicate, description):
        """Returns the first status that satisfies `predicate`."""
        return wait_until(lambda: predicate(status := self.get_status()) and status, description)

    def wait_for_peer(self, predicate, description):
        """Returns the first entry of the status's "peers" that satisfies `predicate`."""
        return wait_until(
            lambda: next(filter(predicate, self.get_status()["peers"]), None), description
        )


class Fleet(ProcessGroup):
    """Creates keys, processes and sockets under `directory`, and ends them all in `close`.

    `prefix` is a command that runs a daemon, such as ["ip", "netns", "exec", "robot"].
    """

    def __init__(self, binary, directory):
        super().__init__(binary, directory)
        self.robots_path = directory / "robots.txt"
        self.operators_path = directory / "operators.txt"
        self.authorities = []
        self.robots_path.write_text("# NAME PUBLIC_KEY\n")
        self.operators_path.write_text("# NAME PUBLIC_KEY\n")

    def start_process(self, name, *command):
        return self.add_process(Process(command, self.directory / f"{name}.log"))

    def open_application(self, host="127.0.0.1", port=0):
        """The default port is reserved, because other tests send to closed ephemeral ports."""
        application = UdpApplication(host, port or self.allocate_port())
        self.enter_context(application.socket)
        return application

    def allocate_address(self, socket_type=socket.SOCK_DGRAM, port_count=1):
        return f"127.0.0.1:{self.allocate_port(socket_type, port_count)}"

    def create_key(self, name):
        return Key(name, self.directory / f"{name}.key", self.generate_key(f"{name}.key"))

    def create_authority(self, name="authority"):
        """Returns a new key that signs gateway lists. Daemons that start later accept it."""
        path = self.directory / f"{name}.key"
        result = self.run_command("keygen", "--authority", path)
        assert result.returncode == 0, result.stderr
        self.authorities.append(Key(name, path, result.stdout.strip()))
        return self.authorities[-1]

    def write_gateway_list(self, path, text, authority=None):
        """Replaces `path` atomically with `text`, signed by `authority` or by the first one."""
        unsigned_path = path.with_suffix(".unsigned")
        unsigned_path.write_text(text, encoding="utf-8", newline="")
        key_path = (authority or self.authorities[0]).path
        result = self.run_command("sign", "--key", key_path, unsigned_path)
        assert result.returncode == 0, result.stderr
        return unsigned_path.replace(path)

    def authorize_robot(self, name):
        """Returns a new key, which is appended to the gateways' robots file."""
        return self._authorize_key(name, self.robots_path)

    def authorize_operator(self, name):
        return self._authorize_key(name, self.operators_path)

    def start_gateway(self, *arguments, name="gateway", listen=None, prefix=()):
        """Returns a gateway that is listening. `listen` defaults to a free loopback port."""
        listen = listen or self.allocate_address()
        files = ["--robots", self.robots_path, "--operators", self.operators_path]
        gateway = self.start_daemon(
            ["gateway", "--listen", listen, *files, *arguments], self.create_key(name), prefix
        )
        gateway.address = listen
        gateway.contact = f"{gateway.key.public_key}@{listen}"
        return gateway

    def start_robot(self, key, gateways, *arguments, is_connection_expected=True, prefix=()):
        """Returns a robot that is connected. Without --path in `arguments` it gets one path."""
        paths = [] if "--path" in arguments else ["--path", "name=loopback"]
        robot = self.start_daemon(
            ["robot", *self._list_gateways(gateways), *paths, *arguments], key, prefix
        )
        if is_connection_expected:
            robot.wait_for_log(": connected")
        return robot

    def start_operator(self, key, robot_name, gateways, *arguments):
        """Returns an operator that requests the lease of `robot_name`, unless that is None."""
        return self.start_daemon(
            ["operator", *filter(None, [robot_name]), *self._list_gateways(gateways), *arguments],
            key,
        )

    def start_emulator(self, scenario_text, gateways):
        """Returns an emulator, whose events start on SIGUSR1, and its robot's --path arguments."""
        emulator, paths = self.start_fleet_emulator("emulator", scenario_text, gateways, 1)
        return emulator, paths[0]

    def start_fleet_emulator(self, name, scenario_text, gateways, robot_count):
        """Like start_emulator, but returns a list with the --path arguments of each robot."""
        path = self.directory / f"{name}.toml"
        path.write_text(f'name = "test"\nduration_s = 600\nrobots = {robot_count}\n{scenario_text}')
        addresses = [f"--gateway={gateway.address}" for gateway in gateways]
        emulator = self.start_process(
            name, self.binary, "emulator", path, "--wait-for-signal", *addresses
        )
        return emulator, read_path_arguments(emulator, robot_count)

    def start_link(self, gateway_count=1, gateway_arguments=(), robot_arguments=(),
                   gateway_fields="", robot_fields=""):
        """Returns a connected Link. The `*_fields` are appended to the daemons' channel."""
        key = self.authorize_robot("r1")
        server, address = self.open_application(), self.allocate_address()
        channel = f"--channel=id=1,forward={server.address}{gateway_fields}"
        gateways = [
            self.start_gateway(channel, *gateway_arguments, name=f"gateway-{index}")
            for index in range(gateway_count)
        ]
        channel = f"--channel=id=1,listen={address}{robot_fields}"
        robot = self.start_robot(key, gateways, channel, *robot_arguments)
        return Link(self.open_application(), address, robot, gateways, server)

    def start_daemon(self, arguments, key, prefix=()):
        state_directory = self.directory / f"{key.name}.state"
        identity = ["--key", key.path, "--state-dir", state_directory]
        identity += [f"--authority={authority.public_key}" for authority in self.authorities]
        daemon = Daemon(self, [*prefix, self.binary, *arguments, *identity], key, state_directory)
        self.add_process(daemon)
        daemon.wait_for_log("started with public key")
        return daemon

    def close(self):
        """Kills the processes and prints their logs, which pytest shows after a failure."""
        super().close()
        logs = self.read_logs()
        for name, log in logs.items():
            print(f"--- {name}\n{log[-8000:]}")
        assert not [name for name, log in logs.items() if "Sanitizer" in log]

    def _authorize_key(self, name, list_path):
        key = self.create_key(name)
        with open(list_path, "a") as list_file:
            list_file.write(f"{name} {key.public_key}\n")
        return key

    @staticmethod
    def _list_gateways(gateways):
        return [f"--gateway={gateway.contact}" for gateway in gateways]
