"""Runs nodes as on Linux 6.1 on AMD; see tests/old_kernel."""

import pytest
from harness.lab import BUILD, UNDERSTUDY

# Stands in for `understudy`: run it, or give it to start_lab() or Lab.start() as `program`.
ON_OLD_KERNEL = BUILD / "tests/understudy-on-old-kernel"

# Runs a test twice, with its argument `program` as each of the two.
on_both_kernels = pytest.mark.parametrize("program", [UNDERSTUDY, ON_OLD_KERNEL],
                                          ids=["this-kernel", "old-kernel"])
