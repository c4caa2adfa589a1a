"""Plays a fleet scenario through the shipped daemons, with operators, on several hosts.

See docs/internals/fleet-runs.md.
"""
