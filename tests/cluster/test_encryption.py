"""The recipe of docs/encryption.md, with the package and its units, in a guest that has a TPM."""

import subprocess

import pytest
from harness.lab import BUILD, ROOT
from scratch_host import recipe

REAL_KERNEL = ROOT / "tests/old_kernel/real-kernel"


@pytest.mark.slow
def test_a_group_moves_to_an_encrypted_disk_that_unlocks_itself(tmp_path):
    subprocess.run(["cpack", "--config", BUILD / "CPackConfig.cmake", "-B", tmp_path], check=True)
    [package] = tmp_path.glob("*.deb")
    [commands] = recipe("encryption.md", "A disk that unlocks itself")
    done = subprocess.run([REAL_KERNEL, "--systemd", "--tpm", "--share", tmp_path,
                           REAL_KERNEL.with_name("packaged-encryption"), package, commands],
                          cwd=ROOT, text=True, capture_output=True)
    assert done.returncode == 0, (done.stdout + done.stderr)[-10_000:]
    assert "the disk unlocked itself" in done.stdout
