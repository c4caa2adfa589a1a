"""Compares a page of `mpdgram console` in Chromium with a native operator, over one last hop."""
