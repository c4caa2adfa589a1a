# A Theora viewer died on a subset of the stream's headers

**Found by** a model that ran the process tests under host stalls. At 10% loss, 18 of 24 viewers that were attached before the sender ended with a decoder error.

**Cause.** The sink sent theoraenc's three header buffers as frames, although the caps have them too. theoradec fails if it gets only some.

**Fix.** The sink drops those buffers. Headers of other formats stay, because demuxers ignore `streamheader`.

**Test.** `test_theora_headers_travel_only_in_the_caps`.
