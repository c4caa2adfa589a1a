"""Known issues of membership. tests/membership/known_issues_test.cpp has the others."""

import subprocess

from expected_failure import check_promise, known_issue


@known_issue("A revocation discards the revoked gateway's reorder buffer")
def test_revocation_loses_no_datagram_that_has_arrived(mpdgram_binary):
    result = subprocess.run(
        [mpdgram_binary, "search", "--operators", "--seed=8101146", "--count=1"],
        capture_output=True, text=True)
    assert result.returncode == 0 or "under 99% on time" in result.stderr, result.stderr
    check_promise(result.returncode == 0, result.stderr)
