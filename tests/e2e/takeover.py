"""A robot, its gateways and its operators."""

import time

from daemons import TIMEOUT_S, send_until_received


class Takeover:
    """A Link, the operators alice and bob, and the supervisors sue and sam."""

    def __init__(self, fleet, gateway_count, gateway_arguments=(), robot_arguments=(),
                 robot_fields=""):
        self.fleet = fleet
        self.keys = {name: fleet.authorize_operator(name) for name in ("alice", "bob")}
        with open(fleet.operators_path, "a") as operators_file:
            for name in ("sue", "sam"):
                self.keys[name] = fleet.create_key(name)
                operators_file.write(f"{name} {self.keys[name].public_key} supervisor\n")
        self.link = fleet.start_link(gateway_count, gateway_arguments, robot_arguments,
                                     robot_fields=robot_fields)
        self.link.announce_client()

    def start_operator(self, name, *arguments, robot_name="r1", fields=""):
        """Starts an operator with the application `console`, which sends to `command_address`."""
        console, address = self.fleet.open_application(), self.fleet.allocate_address()
        channel = f"--channel=id=1,listen={address},forward={console.address}{fields}"
        operator = self.fleet.start_operator(
            self.keys[name], robot_name, self.link.gateways, channel,
            *(arguments or ["--timeout-s=30"])
        )
        operator.console, operator.command_address = console, address
        return operator

    def start_other_robot(self, key, gateways, is_connection_expected=True):
        """Starts a robot whose `application` sends to `uplink_address` and receives commands."""
        application, address = self.fleet.open_application(), self.fleet.allocate_address()
        channel = f"--channel=id=1,listen={address},forward={application.address}"
        robot = self.fleet.start_robot(key, gateways, channel,
                                       is_connection_expected=is_connection_expected)
        robot.application, robot.uplink_address = application, address
        return robot

    def start_operator_link(self, settings):
        """Returns an emulator and the --path arguments of a path with the scenario `settings`."""
        scenario = f'gateways = {len(self.link.gateways)}\n[[path]]\nname = "home"\n{settings}'
        return self.fleet.start_emulator(scenario, self.link.gateways)


def send_command(operator, link, payload):
    send_until_received(operator.console, operator.command_address, link.client, payload)


def send_until(is_done, description, *streams):
    """Repeats each (application, address, payload) of `streams`, whose applications also read."""
    deadline = time.monotonic() + TIMEOUT_S
    while not is_done():
        assert time.monotonic() < deadline, f"timeout after {TIMEOUT_S} s: {description}"
        for application, address, payload in streams:
            application.send_datagram(payload, address)
            application.receive_payloads()
        time.sleep(0.01)


def has_cause(daemon, *texts):
    """Returns true if the status has a peer that is not `ok`, with a cause that has all `texts`."""
    return any(
        peer["health"] != "ok" and all(text in cause for text in texts)
        for peer in daemon.get_status()["peers"] for cause in peer["causes"]
    )
