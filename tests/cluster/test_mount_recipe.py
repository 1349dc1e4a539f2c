"""The manual's recipe for a backup from a view, run as a script."""

import re

from evaluator import EVALUATOR
from harness.lab import ROOT, UNDERSTUDY
from viewing import needs_fuse


@needs_fuse
def test_the_recipe_waits_for_its_mount(start_lab, data, tmp_path):
    (data / "report").write_text("saved")
    lab = start_lab(EVALUATOR, data=[data])
    (tmp_path / "view").mkdir()
    page = (ROOT / "docs/backups.md").read_text()
    script = re.search(r"```sh\n(understudy mount .*?)```", page, re.S)[1]
    for theirs, ours in {"understudy mount": f"{UNDERSTUDY} mount --config {lab.config}",
                         "/mnt/share1": tmp_path / "view", "/srv/share": data,
                         "/backup/share": tmp_path / "backup"}.items():
        script = script.replace(theirs, str(ours))
    lab.run("sh", "-c", script, on="router")
    assert (tmp_path / "backup/report").read_text() == "saved"
