# One line per fuzzer. Its optional seed inputs are in corpus/<name>/.
