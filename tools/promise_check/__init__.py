"""Checks mpdgram's guarantees from outside, sharing no code with the lab.

See docs/internals/testing.md.
"""
