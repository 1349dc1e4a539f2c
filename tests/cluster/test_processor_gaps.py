"""What a server can still do with the processor that the runtime cannot follow."""

import os
import subprocess

import pytest
from harness.lab import UNDERSTUDY
from misbehaving import misbehaving_server, needs_rdrand
from test_check import check


class Gap(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=Gap, reason="journal/bugs/busy-loop-freezes-the-server.md")
def test_a_loop_in_generated_code_holds_nobody_up(tmp_path):
    _, output = check("--", *misbehaving_server(tmp_path, "spin-in-generated-code"))
    if "without a system call" in output:
        raise Gap(output)


def test_a_thread_may_wait_for_another_in_a_loop_that_counts(tmp_path):
    code, output = check("--", *misbehaving_server(tmp_path, "spin"))
    assert code == 0, output


@needs_rdrand
@pytest.mark.xfail(strict=True, raises=Gap, reason="journal/bugs/rdrand-in-generated-code.md")
def test_rdrand_that_has_run_as_an_operand_too_is_the_same_in_every_run(tmp_path):
    code, output = check("--", *misbehaving_server(tmp_path, "send-rdrand"))
    if "a second run differs" in output:
        raise Gap(output)
    assert code == 0, output


# mov $0x7b, %eax; lsl %eax, %eax; ret
ASKS_FOR_ITS_CORE = """
import ctypes, mmap
page = mmap.mmap(-1, 4096, mmap.MAP_PRIVATE, 7)
page.write(bytes.fromhex("b87b0000000f03c0c3"))
print("core", ctypes.CFUNCTYPE(ctypes.c_int)(ctypes.addressof(ctypes.c_char.from_buffer(page)))())
"""


@pytest.mark.skipif(os.sched_getaffinity(0) == {0}, reason="needs another core than the first")
@pytest.mark.xfail(strict=True, raises=Gap,
                   reason="journal/bugs/untrapped-instructions-give-the-hosts-answer.md")
def test_generated_code_sees_only_core_zero():
    output = subprocess.check_output(
        ["taskset", "-c", str(max(os.sched_getaffinity(0))), UNDERSTUDY, "check", "--output",
         "--restores=0", "--until-exit", "--", "/usr/bin/python3", "-c", ASKS_FOR_ITS_CORE])
    if b"core 0" not in output:
        raise Gap(output)
