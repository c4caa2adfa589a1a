"""Plays a fleet scenario through the shipped daemons, with operators, on several hosts.

It needs Python 3.11 and a scenario without bottlenecks. The roles of the hosts are robot, gateway
and operator, and each `driven` robot gets an operator.

    export PYTHONPATH=benchmarks
    python3 -m daemon_fleet run SCENARIO --hosts FILE --host-index 3 --output-dir OUT --state-dir S
    python3 -m daemon_fleet check SCENARIO --hosts FILE --output-dir COLLECTED

The traffic starts 15 s after the command on host 0, and all hosts must start 6 s before that.
Inject the gateway events yourself, and collect the directories host-INDEX. `check` verifies the
datagrams, but no outcomes or logs, and prints the losses around each event.

`local` does all of that on this machine, and adds the daemons' CPU time. Its `--binary` may be of
any release:

    python3 -m daemon_fleet local scenarios/fleet/one-machine.toml --output-dir OUT
"""
