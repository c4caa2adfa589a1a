"""The entry point of the relay and application processes: child KIND NODE LAUNCH_ID."""

import pickle
import sys
from pathlib import Path

from .channel_application import ChannelApplication
from .client_application import ClientApplication
from .library_application import LibraryApplication
from .page_application import PageApplication
from .plan import NODES
from .relay import Relay
from .station_application import StationApplication

PROGRAMS: dict[str, type[ChannelApplication | LibraryApplication | PageApplication | Relay]] = {
    "channel": ChannelApplication, "client": ClientApplication, "library": LibraryApplication,
    "page": PageApplication, "relay": Relay, "station": StationApplication}

if __name__ == "__main__":
    kind, node_name, launch_id = sys.argv[1:]
    plan = pickle.loads(Path("plan.pickle").read_bytes())
    program = PROGRAMS[kind](plan, NODES[node_name], int(launch_id))
    print("ready", flush=True)
    program.run_loop()
