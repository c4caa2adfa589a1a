"""The transports that benchmarks/video_damage.py compares. Each runs through the emulator."""

import abc
import contextlib
import select
import signal
import socket
import time
from pathlib import Path

from process_group import TIMEOUT_S, BenchmarkGroup, Process, read_path_arguments

TELEMETRY_SIZE = 200
COMMAND_SIZE = 40
MAX_CAMERA_COUNT = 6
RECEIVE_BUFFER_SIZE = 1 << 21


class Transport(BenchmarkGroup):
    emulator: Process

    def start_emulator(self, scenario: Path, seed: int, *options: str) -> list[str]:
        """Return the robot's --path arguments."""
        self.emulator, path_arguments = self.launch_emulator(scenario, seed, *options)
        return path_arguments

    def launch_emulator(self, scenario: Path, seed: int,
                        *options: str) -> tuple[Process, list[str]]:
        """Return an emulator, and the --path arguments that lead to the ports 7000 and 7001."""
        emulator = self.start_mpdgram(
            "emulator", str(scenario), f"--seed={seed}", "--wait-for-signal", *options,
            f"--gateway={self.host}:7000", f"--gateway={self.host}:7001")
        return emulator, read_path_arguments(emulator)[0]

    def open_socket(self, port: int = 0) -> socket.socket:
        udp_socket = self.enter_context(socket.socket(type=socket.SOCK_DGRAM))
        udp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, RECEIVE_BUFFER_SIZE)
        udp_socket.bind((self.host, port))
        return udp_socket

    @abc.abstractmethod
    def connect(self, scenario: Path, seed: int) -> None:
        """Start everything between the pipelines."""

    @abc.abstractmethod
    def get_elements(self, camera_index: int) -> tuple[str, str]:
        """Return the end of the sending pipeline and the start of the receiving one."""

    @abc.abstractmethod
    def send_control_traffic(self, has_telemetry: bool, has_command: bool) -> None:
        """Send what competes with the video."""

    @abc.abstractmethod
    def run_until(self, end_time: float) -> None:
        """Move datagrams until `end_time`."""


class Mpdgram(Transport):
    """A robot on both paths, two gateways and an operator."""

    operator_delay_ms = 0

    def start_operator_link(self, seed: int) -> list[str]:
        """Return the operator's --path arguments."""
        if self.operator_delay_ms == 0:
            return []
        scenario = self.directory / "operator.toml"
        scenario.write_text('duration_s = 3600\ngateways = 2\n[[path]]\nname = "office"\n'
                            f"delay_ms = {self.operator_delay_ms}\nrate_mbps = 100\n")
        return self.launch_emulator(scenario, seed)[1]

    def connect(self, scenario: Path, seed: int) -> None:
        import mpdgram  # The caller first selects the library.

        for name in ("robot", "operator"):
            (self.directory / f"{name}s").write_text(f"{name} {self.generate_key(name + '.key')}\n")
        self.gateways = {}
        contacts = []
        for port in (7000, 7001):
            address = f"{self.host}:{port}"
            contacts.append(f"--gateway={self.generate_key(f'{port}.key')}@{address}")
            self.gateways[address] = self.start_mpdgram(
                "gateway", f"--key={port}.key", f"--state-dir={port}", f"--listen={address}",
                "--robots=robots", "--operators=operators")
        self.start_mpdgram("robot", "--key=robot.key", "--state-dir=robot", *contacts,
                           *self.start_emulator(scenario, seed, "--report-queues=robot"))
        self.operator_process = self.start_mpdgram(
            "operator", "robot", "--key=operator.key", "--state-dir=operator",
            f"--timeout-s={TIMEOUT_S}", *contacts, *self.start_operator_link(seed))
        self.operator_process.wait_for_log("acquired the lease")
        self.ignore_refusal = contextlib.suppress(mpdgram.RefusedError)
        self.robot, self.operator = (
            self.enter_context(mpdgram.open_client(mpdgram.ClientConfig(
                socket_path=self.directory / name, channels=[0], reply_timeout=0)))
            for name in ("robot", "operator"))

    def get_elements(self, camera_index: int) -> tuple[str, str]:
        channel = f"channel={camera_index + 1}"
        return (f'mpdgramsink socket="{self.directory}/robot" {channel}',
                f'mpdgramsrc socket="{self.directory}/operator" {channel}')

    def send_control_traffic(self, has_telemetry: bool, has_command: bool) -> None:
        for client, size, is_due in ((self.robot, TELEMETRY_SIZE, has_telemetry),
                                     (self.operator, COMMAND_SIZE, has_command)):
            with self.ignore_refusal:
                if is_due:
                    client.send(bytes(size))

    def run_until(self, end_time: float) -> None:
        time.sleep(max(0, end_time - time.monotonic()))
        for client in (self.robot, self.operator):
            client.process()
            while client.receive() or client.poll_event():
                pass

    def kill_gateway(self) -> None:
        self.gateways[self.robot.get_peer(0).name].send_signal(signal.SIGKILL)


class MpdgramSlices(Mpdgram):
    """The same with the settings for driving, which conceal a lost slice."""

    def get_elements(self, camera_index: int) -> tuple[str, str]:
        sink, source = super().get_elements(camera_index)
        return f"{sink} send-slices=true", f"{source} conceal=true"


class SinglePath(Transport):
    """Tunnels UDP flows through the first path, since the emulator relays one socket per path.

    A flow has an ingress port at each end. What enters at one end leaves at the other, towards the
    latest sender to that end's ingress port or, before there is one, to the flow's egress port.
    """

    CONTROL_FLOW = 2 * MAX_CAMERA_COUNT
    FLOW_COUNT = CONTROL_FLOW + 1

    @staticmethod
    def get_port(flow: int, is_robot_end: bool, is_ingress: bool = True) -> int:
        return 7100 + 4 * flow + 2 * is_robot_end + is_ingress

    def connect(self, scenario: Path, seed: int) -> None:
        relay = self.start_emulator(scenario, seed)[1].split("via=")[1].rstrip(",")
        relay_host, relay_port = relay.split(":")
        self.tunnels = {True: self.open_socket(), False: self.open_socket(7000)}
        self.flows = {(flow, end): self.open_socket(self.get_port(flow, end))
                      for flow in range(self.FLOW_COUNT) for end in self.tunnels}
        self.destinations = {flow_socket: (self.host, self.get_port(*key, is_ingress=False))
                             for key, flow_socket in self.flows.items()}
        self.destinations[self.tunnels[True]] = (relay_host, int(relay_port))

    def send_datagram(self, udp_socket: socket.socket, payload: bytes) -> None:
        if udp_socket in self.destinations:
            udp_socket.sendto(payload, self.destinations[udp_socket])

    def send_control_traffic(self, has_telemetry: bool, has_command: bool) -> None:
        if has_telemetry:
            self.send_datagram(self.tunnels[True], bytes([self.CONTROL_FLOW]) * TELEMETRY_SIZE)
        if has_command:
            self.send_datagram(self.tunnels[False], bytes([self.CONTROL_FLOW]) * COMMAND_SIZE)

    def run_until(self, end_time: float) -> None:
        flow_keys = {flow_socket: key for key, flow_socket in self.flows.items()}
        sockets = [*self.tunnels.values(), *flow_keys]
        while ready := select.select(sockets, [], [], max(0, end_time - time.monotonic()))[0]:
            for udp_socket in ready:
                payload, self.destinations[udp_socket] = udp_socket.recvfrom(2048)
                if udp_socket in flow_keys:
                    flow, is_robot_end = flow_keys[udp_socket]
                    self.send_datagram(self.tunnels[is_robot_end], bytes([flow]) + payload)
                else:
                    is_robot_end = udp_socket is self.tunnels[True]
                    self.send_datagram(self.flows[payload[0], is_robot_end], payload[1:])


PAYLOADER = "rtph264pay mtu=1200"
RTP_CAPS = "application/x-rtp,media=video,encoding-name=H264,clock-rate=90000,payload=96"


class Srt(SinglePath):
    """RTP packets in SRT's live mode, with its default latency of 120 ms for retransmissions."""

    def get_elements(self, camera_index: int) -> tuple[str, str]:
        caller = f"srt://{self.host}:{self.get_port(camera_index, True)}"
        listener = f"srt://{self.host}:{self.get_port(camera_index, False, False)}?mode=listener"
        return (f"{PAYLOADER} ! srtsink uri={caller} latency=120 sync=false "
                "wait-for-connection=false",
                f"srtsrc uri={listener} latency=120 keep-listening=true ! {RTP_CAPS} "
                "! rtph264depay")


class Rtp(SinglePath):
    """rtpbin with the AVPF profile, and retransmissions within SRT's 120 ms. After a loss that
    remains, the receiver requests a keyframe over RTCP.
    """

    def get_elements(self, camera_index: int) -> tuple[str, str]:
        def make_sink(flow: int, is_robot_end: bool) -> str:
            port = self.get_port(flow, is_robot_end)
            return f"udpsink host={self.host} port={port} sync=false async=false"

        def make_source(flow: int, is_robot_end: bool) -> str:
            port = self.get_port(flow, is_robot_end, False)
            return f"udpsrc address={self.host} port={port} buffer-size={RECEIVE_BUFFER_SIZE}"

        media_flow, feedback_flow = 2 * camera_index, 2 * camera_index + 1
        return (f"{PAYLOADER} ! rtprtxqueue max-size-packets=1000 ! rtp.send_rtp_sink_0 "
                "rtpbin name=rtp rtp-profile=avpf "
                f"rtp.send_rtp_src_0 ! {make_sink(media_flow, True)} "
                f"{make_source(feedback_flow, True)} ! rtp.recv_rtcp_sink_0",
                "rtpbin name=rtp rtp-profile=avpf latency=120 do-lost=true do-retransmission=true "
                f"{make_source(media_flow, False)} "
                f"caps={RTP_CAPS},rtcp-fb-nack=true,rtcp-fb-nack-pli=true "
                f"! rtp.recv_rtp_sink_0 rtp.send_rtcp_src_0 ! {make_sink(feedback_flow, False)} "
                "rtp. ! rtph264depay request-keyframe=true")


TRANSPORTS: dict[str, type[Transport]] = {
    "mpdgram": Mpdgram, "mpdgram-slices": MpdgramSlices, "srt": Srt, "rtp": Rtp}
