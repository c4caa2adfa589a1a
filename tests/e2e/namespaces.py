"""A robot, its modems and a gateway in network namespaces, joined by veth pairs.

    robot [wwanN] --- [lan] modem N, with NAT [wan] --- [carrierN] gateway

Like most USB modems, every modem gives the robot the same subnet, router and address.
"""

import contextlib
import ctypes
import subprocess

CLONE_NEWNET = 0x40000000
GATEWAY_IPV4 = "192.0.2.1"
GATEWAY_SECOND_IPV4 = "192.0.2.2"
GATEWAY_IPV6 = "2001:db8::1"


def find_missing_support():
    """Returns why this host cannot run the namespaces, or None."""
    script = (
        "ip link add name left type veth peer name right && nft 'add table inet probe; "
        "add chain inet probe nat { type nat hook postrouting priority 100; masquerade; }'"
    )
    result = subprocess.run(
        ["unshare", "--net", "--mount", "sh", "-c", script], capture_output=True, text=True
    )
    return result.stderr.strip() if result.returncode != 0 else None


def join_network_namespace(namespace_file):
    assert ctypes.CDLL(None).setns(namespace_file.fileno(), CLONE_NEWNET) == 0


class Host:
    """An unnamed network and mount namespace, which cannot outlive the test process."""

    def __init__(self):
        self.holder = subprocess.Popen(
            ["unshare", "--net", "--mount", "sh", "-c", "echo; exec cat"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )
        self.holder.stdout.readline()
        self.prefix = ["nsenter", f"--target={self.holder.pid}", "--net", "--mount"]
        self.run_script(
            "ip link set lo up", "echo 0 > /proc/sys/net/ipv6/conf/default/accept_dad"
        )

    def run_script(self, *commands):
        """Returns the output of the shell commands, each of which must succeed."""
        return subprocess.check_output([*self.prefix, "sh", "-ec", "\n".join(commands)], text=True)

    def set_name_servers(self, path, *addresses):
        """Replaces the host's /etc/resolv.conf with a new file at `path`."""
        path.write_text("".join(f"nameserver {address}\n" for address in addresses))
        self.run_script(f"mount --bind {path} /etc/resolv.conf")

    @contextlib.contextmanager
    def enter_network(self):
        """Makes the sockets that are created in this context belong to the host."""
        with open("/proc/thread-self/ns/net") as original:
            with open(f"/proc/{self.holder.pid}/ns/net") as target:
                join_network_namespace(target)
            try:
                yield
            finally:
                join_network_namespace(original)

    def close(self):
        self.holder.communicate()


class Modem(Host):
    def __init__(self, index, robot, gateway):
        super().__init__()
        self.index = index
        self.robot = robot
        self.run_script(
            "echo 1 > /proc/sys/net/ipv4/ip_forward",
            "echo 1 > /proc/sys/net/ipv6/conf/all/forwarding",
            f"ip link add name wan up type veth peer name carrier{index} "
            f"netns {gateway.holder.pid}",
            f"ip address add 2001:db8:c{index}::2/64 nodad dev wan",
            f"ip route add default via 2001:db8:c{index}::1",
            "nft 'add table inet modem; add chain inet modem translation "
            "{ type nat hook postrouting priority 100; oifname wan masquerade random; }; "
            "add chain inet modem faults { type filter hook forward priority 0; }'",
        )
        self.set_public_address(2)
        gateway.run_script(
            f"ip link set carrier{index} up",
            f"ip address add 100.64.{index}.1/24 dev carrier{index}",
            f"ip address add 2001:db8:c{index}::1/64 nodad dev carrier{index}",
        )

    def set_public_address(self, host_number):
        """Returns the new address. The kernel drops the NAT mappings of the previous one."""
        address = f"100.64.{self.index}.{host_number}"
        self.run_script(
            "ip -4 address flush dev wan",
            f"ip address add {address}/24 dev wan",
            f"ip route add default via 100.64.{self.index}.1",
        )
        return address

    def attach_device(self, device=None, address="192.168.8.100/24", has_route=True):
        """Creates the robot's interface to this modem."""
        self.device = device or f"wwan{self.index}"
        self.router = "fd00:8::1" if ":" in address else "192.168.8.1"
        self.run_script(
            f"ip link add name lan up type veth peer name {self.device} "
            f"netns {self.robot.holder.pid}",
            "ip address add 192.168.8.1/24 dev lan",
            "ip address add fd00:8::1/64 nodad dev lan",
        )
        self.robot.run_script(
            f"ip link set {self.device} up", f"ip address add {address} dev {self.device}"
        )
        if has_route:
            self.add_route()

    def detach_device(self):
        self.run_script("ip link delete lan")

    def add_route(self):
        self.robot.run_script(
            f"ip route add default via {self.router} dev {self.device} metric {100 + self.index}"
        )

    def drop_packets(self, condition):
        """Drops the forwarded packets that match the nftables expression, without ICMP."""
        self.run_script(f"nft 'add rule inet modem faults {condition} drop'")


class Network:
    """The hosts. No modem is attached at first."""

    def __init__(self):
        self.robot = Host()
        self.gateway = Host()
        self.robot.run_script("echo 2 > /proc/sys/net/ipv4/conf/all/rp_filter")
        for address in (GATEWAY_IPV4, GATEWAY_SECOND_IPV4, GATEWAY_IPV6):
            self.gateway.run_script(f"ip address add {address} dev lo")
        self.modems = [Modem(index, self.robot, self.gateway) for index in range(2)]

    def attach_modems(self):
        for modem in self.modems:
            modem.attach_device()

    def close(self):
        for host in (self.robot, self.gateway, *self.modems):
            host.close()
