"""The server keeps the host name under which its files were used."""

import socket

from evaluator import EVALUATOR


def test_the_name_comes_from_the_first_host_and_then_goes_with_the_files(start_lab, data, tmp_path):
    def name_in(lab):
        return lab.understudy("exec", "--", "uname", "-n", input="").stdout.strip()

    named = start_lab(EVALUATOR, data=[data], set=['host_name = "fileserver"'])
    assert name_in(named) == "fileserver"
    named.understudy("export", tmp_path / "image", "--image")
    named.down()

    lab = start_lab(EVALUATOR, data=[data])
    assert name_in(lab) == socket.gethostname()
    lab.wipe("a", "b", "c")
    lab.start()
    lab.understudy("init", "--image", tmp_path / "image")
    assert name_in(lab) == "fileserver"
