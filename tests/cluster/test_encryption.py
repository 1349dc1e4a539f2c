"""What `doctor` says of dm-crypt, and the recipe of docs/encryption.md in a guest with a TPM."""

import subprocess

import pytest
from evaluator import EVALUATOR
from harness.lab import BUILD, ROOT
from scratch_host import recipe
from test_operations_recipes import as_root

REAL_KERNEL = ROOT / "tests/old_kernel/real-kernel"

# A folder over a loop device's in /sys makes it pass for dm-crypt. Detaching waits for the unmount.
ENCRYPT_EACH_AND_THEN_BOTH = """
cd "$1"; shift; mkdir disk; truncate -s 300M one two
one=$(losetup --find --show one); trap 'losetup --detach $one $two' EXIT
two=$(losetup --find --show two)
mkfs.btrfs -q $one $two >/dev/null; mount -o device=$two $one disk
for encrypted in $one $two "$one $two"; do
    folders=$(echo $encrypted | sed s,/dev/,/sys/block/,g)
    for folder in $folders; do
        mount -t tmpfs none $folder; mkdir $folder/dm; echo CRYPT-LUKS2-0 >$folder/dm/uuid
    done
    "$@" --state disk | grep -o 'is .*on dm-crypt'
    umount $folders
done
"""


@as_root
def test_a_btrfs_is_encrypted_only_if_all_its_devices_are(start_lab, tmp_path):
    lab = start_lab(EVALUATOR)
    said = lab.run("unshare", "--mount", "sh", "-ec", ENCRYPT_EACH_AND_THEN_BOTH, "sh",
                   tmp_path, lab.program, "doctor", "--config", lab.config, "--name", "a", on="a",
                   timeout=300).stdout
    assert said.splitlines() == 2 * ["is not on dm-crypt"] + ["is on dm-crypt"]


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
