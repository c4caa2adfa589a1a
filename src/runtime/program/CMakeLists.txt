mpdgram_add_module(program)
