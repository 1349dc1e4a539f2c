"""The host keeps appending to files while the server reads them."""

import subprocess
import time
from pathlib import Path

from evaluator import EVALUATOR, evaluate
from ordeal import Load

SIZE = 2 << 20


def test_late_answers_to_one_try_do_not_spoil_the_next(start_lab, tmp_path):
    library = tmp_path / "faulty.so"
    subprocess.run(["gcc", "-shared", "-fPIC", "-o", library,
                    Path(__file__).with_name("faulty_host.c")], check=True)
    files = [tmp_path / f"feed{number}" for number in range(4)]
    for file in files:
        file.write_bytes(bytes(SIZE))
        file.with_suffix(".late").touch()
    lab = start_lab(EVALUATOR)
    lab.start(*lab.stop("a", "b", "c"), env=[f"LD_PRELOAD={library}", f"FAULTS={tmp_path}"])
    lab.wait_ready(600)

    def append():
        time.sleep(0.001)
        for file in files:
            with open(file, "ab") as feed:
                feed.write(b"x")

    with lab.connect(7000, timeout=600) as session, Load([append]):
        for file in files:
            assert evaluate(session, f"os.system('cmp -sn {SIZE} {file} /dev/zero')") == "0"
