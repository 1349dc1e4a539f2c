"""What a server can still do with the processor that the runtime cannot follow."""

import subprocess
from pathlib import Path

import pytest
from misbehaving import misbehaving_server, needs_rdrand
from test_check import check


class Gap(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=Gap, reason="journal/bugs/busy-loop-freezes-the-server.md")
def test_a_thread_may_wait_for_another_in_a_bare_loop(tmp_path):
    code, output = check("--", *misbehaving_server(tmp_path, "spin"))
    if "without a system call" in output:
        raise Gap(output)
    assert code == 0, output


@needs_rdrand
@pytest.mark.xfail(strict=True, raises=Gap, reason="journal/bugs/rdrand-in-generated-code.md")
def test_rdrand_in_code_that_stays_writable_is_the_same_in_every_run(tmp_path):
    code, output = check("--", *misbehaving_server(tmp_path, "send-rdrand"))
    if "a second run differs" in output:
        raise Gap(output)
    assert code == 0, output


@pytest.mark.skipif("AuthenticAMD" not in Path("/proc/cpuinfo").read_text(),
                    reason="only AMD's processors forget it")
@pytest.mark.xfail(strict=True, raises=Gap, reason="journal/bugs/x87-instruction-pointer.md")
def test_the_x87_instruction_pointer_is_the_same_in_every_run(tmp_path, data):
    source = Path(__file__).with_name("servers") / "x87_pointer.cc"
    subprocess.run(["g++", "-O1", "-o", tmp_path / "server", source], check=True)
    _, output = check("--data", data, "--restores", 20, "--", tmp_path / "server")
    if "a second run differs" in output:
        raise Gap(output)
    assert "same memory" in output, output
