"""Keeps the test names in tests/conformance.md current."""

import re


def test_cited_tests_exist(repository_root):
    sources = "".join(path.read_text() for path in repository_root.glob("tests/*/*_test.cpp"))
    defined_tests = set(re.findall(r"^\w*TEST\w*\((\w+),\s+(\w+)", sources, re.MULTILINE))
    page = (repository_root / "tests" / "conformance.md").read_text()
    cited_tests = set(re.findall(r"`([A-Z]\w+)\.(\w+)`", page))
    assert cited_tests
    assert cited_tests - defined_tests == set()
