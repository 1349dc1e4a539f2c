"""A machine gets the group's files before it replaces another."""

import os
import re

from evaluator import EVALUATOR, evaluate
from operating import editing, hang_up
from test_recovery_last_copy import spoil

SIZE = 48 << 20


def test_a_prefilled_replica_copies_only_what_has_changed(start_lab, data):
    (data / "large").write_bytes(os.urandom(SIZE))
    lab = start_lab(EVALUATOR, spares=1, data=[data])
    new = lab.machine("spare1")

    def prefill():
        return lab.understudy("prefill", "--state", new.state_folder, check=False, timeout=600)

    with lab.connect(7000, timeout=120) as client:
        assert prefill().returncode == 0
        assert evaluate(client, f"open('{data}/later', 'w').write('news')") == "4"
        lab.wipe("c")
        with editing(lab) as config:
            config["group"][0]["replicas"][2].update(name=new.name, address=f"{new.address}:7400")
        hang_up(lab)
        lab.start(new.name)
        lab.wait_ready(300)
        fetched, whole = re.search(r"(\d+) of its (\d+) bytes", new.log.read_text()).groups()
        assert int(fetched) <= int(whole) - SIZE

    copy = lab.folder / "copy"
    lab.understudy("export", "--from", new.name, copy, timeout=600)
    assert (copy / data.relative_to("/") / "later").read_text() == "news"
    assert (copy / data.relative_to("/") / "large").read_bytes() == (data / "large").read_bytes()
    lab.stop(new.name)
    assert "a replica has run in" in prefill().stderr


def test_a_block_that_is_bad_at_the_source_is_borrowed(start_lab, data, tmp_path):
    content = os.urandom(50_000)
    (data / "report").write_bytes(content)
    lab = start_lab(EVALUATOR, data=[data])
    for name in lab.backups():
        spoil(lab.machine(name).state_folder / "volume/files", content[:64])
    assert "every replica" not in lab.understudy("prefill", "--state", tmp_path / "new").stderr
    lab.understudy("export", tmp_path / "out", "--state", tmp_path / "new", "--checkpoint-only")
    assert (tmp_path / f"out{data}/report").read_bytes() == content
