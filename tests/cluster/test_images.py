"""Nothing in an image is dropped in silence, by `init` or by an export."""

import os
import re
from pathlib import Path

from evaluator import EVALUATOR
from operating import editing


def texts_in(tree):
    return {path.read_text() for path in tree.rglob("*") if path.is_file()}


def test_a_rescued_image_is_accounted_for(start_lab, data, tmp_path):
    other = tmp_path / "other"
    other.mkdir()
    (other / "file").write_text("other")
    letters = {f"letter-{number}" for number in range(1000)}
    for letter in letters:
        (data / f"name-of-{letter}").write_text(letter)
    lab = start_lab(EVALUATOR, data=[data, other])
    lab.stop("a", "b", "c")
    state, image = lab.machine("a").state_folder, tmp_path / "image"
    with open(Path(state, "volume/files"), "r+b") as file:
        os.pwrite(file.fileno(), b"N", file.read().index(b"name-of-letter-500"))
    rescue = lab.understudy("export", image, "--image", "--state", state, "--checkpoint-only",
                            "--skip-damaged", check=False)
    assert "/lost+found has" in rescue.stderr

    assert "is not whole" in lab.understudy("export", tmp_path / "all", "--state", image).stderr
    assert texts_in(tmp_path / "all") == {*letters, "other",
                                          (image / "export-losses.txt").read_text()}

    lab.wipe("a", "b", "c")
    lab.crash("g1")
    with editing(lab) as config:
        config["group"][0]["data"] = [str(data)]
    lab.start()
    said = lab.understudy("init", "--image", image).stderr
    for words in ("/lost+found has rescued files", f"also has {other},", "is not whole"):
        assert words in said
    lab.understudy("export", tmp_path / "restored")
    assert texts_in(tmp_path / "restored") == letters


def test_a_snapshot_is_rescued_without_the_list_of_data_folders(start_lab, data, tmp_path):
    (data / "file").write_text("precious")
    lab = start_lab(EVALUATOR, data=[data])
    lab.understudy("exec", "--", "touch", "/tmp/scratch")
    snapshot = re.search(r"@GMT[-\d.]*\d", lab.understudy("snapshot take").stdout)[0]
    lab.understudy("export", tmp_path / "for-a-checkpoint", "--from", "a")
    lab.crash("a", "b", "c")
    stored = lab.machine("a").state_folder / "volume/files"
    with open(stored, "r+b") as file:
        for copy in re.finditer(rb"understudy\.data", file.read()):
            os.pwrite(file.fileno(), b"U", copy.start())
    lab.understudy("export", tmp_path / "out", "--state", stored.parents[1], "--checkpoint-only",
                   "--skip-damaged", "--snapshot", snapshot, check=False)
    assert (tmp_path / "out" / data.relative_to("/") / "file").read_text() == "precious"
