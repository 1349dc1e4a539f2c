"""An export that looks finished is on its target's disk."""

from evaluator import EVALUATOR
from harness.lab import UNDERSTUDY

# Linux passes no syncfs() on to such a file system.
PASS_FOR_FUSE = "inject=fstatfs:poke_exit=@arg2=4655736500000000"


def test_each_file_is_synced_on_a_fuse_target(start_lab, data, tmp_path):
    sizes = {"small": 1, "large": 5 << 20}
    for name, size in sizes.items():
        (data / name).write_bytes(b"x" * size)
    lab = start_lab(EVALUATOR, data=data)
    calls = lab.run("strace", "-fy", "-e", "fstatfs,fsync", "-e", PASS_FOR_FUSE, UNDERSTUDY,
                    "export", "--config", lab.config, tmp_path / "out", on="router",
                    timeout=300).stderr.splitlines()
    for name in sizes:
        assert any("fsync(" in call and f"{data}/{name}>" in call for call in calls)
