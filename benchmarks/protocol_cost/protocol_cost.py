"""Counts the instructions and cache misses per datagram of the protocol's core, with callgrind.

The counts leave out the AEAD library, and do not depend on the host's load. callgrind ignores
prefetches, so a miss is a line that the core touches and a 256 KiB cache does not hold. The last
column is the time of a run without callgrind, with the AEAD. See journal/protocol-cost.md.

Example: protocol_cost.py build/benchmarks/protocol_cost/protocol_cost loopback cellular
"""

import argparse
import collections
import json
import re
import subprocess
import tempfile
from pathlib import Path

CELLULAR = "--delay-ms 15,35 --jitter-ms 4 --loss 0.001"
WORKLOADS = {
    "loopback": "--robots 250 --duration 0.5",
    "cellular": f"--robots 250 --duration 0.5 {CELLULAR}",
    "queued": "--robots 250 --warmup 12 --duration 0.5 --delay-ms 15,35 --queue-ms 16",
    "parked": "--robots 3000 --rate 5 --warmup 9 --duration 1",
    "busy": f"--robots 3000 --size 400 --duration 0.2 {CELLULAR}",
    "robot": f"--robots 1 --measure-robot --duration 20 {CELLULAR}",
    "video": f"--robots 1 --measure-robot --rate 3000 --duration 2 {CELLULAR}",
}
CALLGRIND = (
    "valgrind --quiet --tool=callgrind --instr-atstart=no --collect-atstart=no --cache-sim=yes "
    "--I1=32768,8,64 --D1=32768,8,64 --LL=262144,8,64 --compress-strings=no"
)
AEAD_LIBRARY = re.compile("libIPSec_MB|libcrypto")

Costs = collections.defaultdict[str, collections.Counter[str]]


def read_costs(profile: Path) -> Costs:
    """Returns the events of each function outside AEAD_LIBRARY, without those of its callees."""
    costs: Costs = collections.defaultdict(collections.Counter)
    fields: dict[str, str] = {}
    event_names: list[str] = []
    follows_call = False
    for line in profile.read_text().splitlines():
        if line.startswith("events:"):
            event_names = line.split()[1:]
        elif line.startswith(("ob=", "fn=")):
            fields[line[:2]] = line[3:]
        elif re.match(r"[0-9+*-]", line) and not (
            follows_call or AEAD_LIBRARY.search(fields["ob"])
        ):
            costs[fields["fn"]].update(dict(zip(event_names, map(int, line.split()[1:]))))
        follows_call = line.startswith("calls=")
    return costs


def format_cost(events: collections.Counter[str], datagram_count: int) -> str:
    data_misses = events["DLmr"] + events["DLmw"]
    return (
        f"{events['Ir'] / datagram_count:7.0f} instructions, "
        f"{data_misses / datagram_count:6.1f} data and "
        f"{events['ILmr'] / datagram_count:5.1f} code misses"
    )


def measure_workload(program: str, name: str, function_count: int, directory: Path) -> None:
    trace, profile = directory / "trace", directory / "profile"
    subprocess.run([program, "record", str(trace), *WORKLOADS[name].split()], check=True)
    replay = [program, "replay", str(trace)]
    counts = json.loads(subprocess.check_output(replay))
    subprocess.check_output([*CALLGRIND.split(), f"--callgrind-out-file={profile}", *replay])
    costs = read_costs(profile)
    datagram_count = counts["datagrams"]
    total: collections.Counter[str] = sum(costs.values(), collections.Counter())
    print(
        f"{name:9}{format_cost(total, datagram_count)}; {datagram_count} datagrams, each with "
        f"{counts['received'] / datagram_count:.2f} packets received and "
        f"{counts['sent'] / datagram_count:.2f} sent; {counts['ns'] / datagram_count:.0f} ns",
        flush=True,
    )
    for function in sorted(costs, key=lambda key: -costs[key]["Ir"])[:function_count]:
        short_name = re.sub(r"mpdgram::|\(anonymous namespace\)::", "", function).split("(")[0]
        print(f"{'':9}{format_cost(costs[function], datagram_count)}  {short_name[:100]}")


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("program", help="the protocol_cost executable")
    parser.add_argument("workloads", nargs="+", choices=list(WORKLOADS))
    parser.add_argument("--functions", type=int, default=0, help="list this many, costliest first")
    arguments = parser.parse_args()
    for name in arguments.workloads:
        with tempfile.TemporaryDirectory() as directory:
            measure_workload(arguments.program, name, arguments.functions, Path(directory))


if __name__ == "__main__":
    main()
