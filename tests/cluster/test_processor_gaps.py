"""What a server can still do with the processor that the runtime cannot follow."""

import pytest
from misbehaving import misbehaving_server, needs_rdrand
from test_check import check


class Gap(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=Gap, reason="journal/bugs/busy-loop-freezes-the-server.md")
def test_a_thread_may_wait_for_another_in_a_loop_that_counts(tmp_path):
    code, output = check("--", *misbehaving_server(tmp_path, "spin"))
    if "without a system call" in output:
        raise Gap(output)
    assert code == 0, output


@needs_rdrand
@pytest.mark.xfail(strict=True, raises=Gap, reason="journal/bugs/rdrand-in-generated-code.md")
def test_rdrand_that_has_run_as_an_operand_too_is_the_same_in_every_run(tmp_path):
    code, output = check("--", *misbehaving_server(tmp_path, "send-rdrand"))
    if "a second run differs" in output:
        raise Gap(output)
    assert code == 0, output
