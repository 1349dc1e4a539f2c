"""Runs the system-call cases on Linux and under the runtime, and compares what they saw.

Under the runtime they run twice, through `understudy check`, the second time across many
checkpoints. So this also shows that each call is deterministic and that its state is saved.
"""

import argparse
import difflib
import json
import os
import re
import subprocess
import sys
import tempfile
from pathlib import Path

from stand_ins import StandIns


def cases_in(output):
    parts = re.split(r"^case (.*)\n", output, flags=re.MULTILINE)
    return {name: text.splitlines() for name, text in zip(parts[1::2], parts[2::2])}


def new_folder(parent, name):
    folder = parent / name
    folder.mkdir()
    return folder


def run_native(command, scratch):
    output = scratch / "native.log"
    with output.open("ab") as log:
        subprocess.run(command, cwd=new_folder(scratch, "native"), stdin=subprocess.DEVNULL,
                       stdout=log, stderr=log, check=True)
    return cases_in(output.read_text(errors="replace"))


def configuration(command, data, settings):
    replicas = ", ".join(f'{{name = "r{n}", address = "127.0.0.1:{n}"}}' for n in (1, 2, 3))
    environment = ", ".join(f'{name} = "{value}"' for name, value in os.environ.items()
                            if name.startswith("SUITE_"))
    return "\n".join([
        f'key_file = "{data.parent}/key"', 'gateway = [{name = "g", address = "127.0.0.1:4"}]',
        "[[group]]", 'name = "suite"', 'virtual_address = "198.18.0.1"', f"replicas = [{replicas}]",
        f"command = {json.dumps(list(map(str, command)))}", f'data = ["{data}"]',
        f'directory = "{data}"', f"environment = {{{environment}}}", *settings])


def run_hosted(command, scratch, arguments, stand_ins):
    os.environ.update(stand_ins.hosted())
    os.environ["SUITE_IS_HOSTED"] = "1"
    file = scratch / "understudy.toml"
    file.write_text(configuration(command, new_folder(scratch, "hosted"), arguments.set))
    check = subprocess.run(
        [arguments.build / "understudy", "check", "--until-exit", "--seconds=600",
         f"--restores={arguments.restores}", "--keep", scratch / "state", "--config", file,
         "--group=suite", *stand_ins.options()])
    output = scratch / "state/first/logs/output.log"
    cases = cases_in(output.read_text(errors="replace")) if output.exists() else {}
    return check.returncode == 0, cases


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("prefix", nargs="?", default="", help="of the cases to run, as in Pipe.")
    parser.add_argument("--build", type=Path, default=Path(__file__).resolve().parents[2] / "build")
    parser.add_argument("--restores", type=int, default=200)
    parser.add_argument("--set", action="append", default=[], metavar="SETTING",
                        help="a line for the group's configuration")
    parser.add_argument("--seeds", nargs=2, metavar=("FIRST", "COUNT"),
                        help="for the RandomMappings cases")
    arguments = parser.parse_args()
    if arguments.seeds:
        os.environ["SUITE_FIRST_SEED"], os.environ["SUITE_SEEDS"] = arguments.seeds
    command = [arguments.build.resolve() / "tests/syscalls_test", arguments.prefix]

    with tempfile.TemporaryDirectory(prefix="syscalls-") as name:
        scratch = Path(name)
        scratch.chmod(0o755)
        stand_ins = StandIns()
        os.environ.update(stand_ins.native())
        native = run_native(command, scratch)
        replayed, hosted = run_hosted(command, scratch, arguments, stand_ins)

    wrong = [name for name, seen in native.items()
             if seen != hosted.get(name) or seen[-1:] != ["passed"]]
    for name in wrong:
        difference = list(difflib.unified_diff(native[name], hosted.get(name, []), "Linux",
                                               "runtime", n=1, lineterm=""))
        print(f"\n{name}", *(difference or ["fails on both:", *native[name]]), sep="\n  ")
    lines = sum(map(len, native.values()))
    print(f"\n{len(native) - len(wrong)} of {len(native)} cases agree, in {lines} observations")
    return 0 if native and replayed and not wrong else 1


if __name__ == "__main__":
    sys.exit(main())
